# Dry runs could fill the leader's memory

**Found by** reading the fixes of bug 29.

**How it showed.** Nothing limited how many dry runs of a patch ran at once, each with its own copy of the inventory. Nor did anything limit the files of up to 200 MiB that waited for their turn.

**Cause.** A dry run skips the lock that orders changes, and bodies were read before any limit.

**Fix.** Dry runs take turns. A large file holds part of the share that long responses use, so one token has about four in hand at a server, and the next gets 503 after 5 s.

**Tests.** `TestDryRunsTakeTurns` and `TestFewLargeFilesAreInHandAtOnce`.
