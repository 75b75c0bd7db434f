# A leader with a slow clock hid its entries from `audit --since`

**Found by** a reading of the trail's code, and shown by a test with three clocks.

**How it showed.** With the leader's clock an hour slow, a change that had just been made was missing from `bracket audit --since 30m`. A follower that was started with `--since` never saved it.

**Causes.** One clock dated an entry, and another measured the search: the caller's for the command, and the asked server's for the API. A follower also kept its first cut-off for good.

| option | verdict |
| --- | --- |
| Date no entry before the one ahead of it | One fast leader would misdate all that follow, and a slow one on a quiet site is still missed. |
| Widen a search to the slowest clock | That fails once the clock is mended, or its server is gone. |
| Go by the median of the site's clocks, as tokens do | Chosen. |

**Fix.** `Peers.TrailClock` dates entries and searches. It is the server's own clock, unless the median differs by over a second. The command sends how far back to look, and no longer a time of day. Once it has reached an entry, it takes all that follow.
The clocks are asked only until most of the site's agree with the asker's, so a hung server does not hold up a revocation. That also shortens a sign-in beside one.

**A slip in the fix.** The check of edits paused a server for 2 s, and the command lost the oldest 2 s of its time, since the server counted back from the request's arrival.
The command now adds an allowance of 100 ms, and asks again with a greater one if the call took longer. So it can show an entry that is a little too old, and never misses one. `TestSearchThatIsHeldUpLosesNoEntry` failed before.

**Cost.** Each change and each page of a search takes one more round trip between servers. No message changes.

**Left.** With one clock against one, the leader's stands. So it does while an older release leads.

**Tests.** `TestEntriesAreDatedByTheSitesClocks` and `TestSearchGoesByTheServersClockAndThenByOrder`.
`TestOneWrongClockErasesNoEntry` had the other clocks a year behind from its start, and then let a year pass on all three. Its first entry was so truly a year old, and was kept only because it had the wrong date. The leader's clock now jumps after that entry, which is the fault that the test is for.
