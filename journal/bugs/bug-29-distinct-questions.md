# Distinct questions filled every server's memory

Found by the check of the guards: 3,000 decisions a second, each of 3.9 KB with a new limit, took all three servers past 1 GB in 29 s.

The accounts that share out pushes and vouches kept each text, and its resolved question, for 40 s on every server. The open segment's tally kept each text too.

The accounts, and what waits to be added to them, now have 32 MiB each. A question that finds no room is charged no share, and those that have an account keep it.
An account holds its question only while a block is charged, so the catalog's own bound covers that. Each list of a tally has 8 MiB.

Tests: `TestEndlessQuestionsTakeBoundedRoomAndCrowdNoneOut` and `TestEndlessNamesTakeBoundedRoomAndTheReportSaysSo`.

Cost: one look in the catalog's cache for each account, every 2 s.
