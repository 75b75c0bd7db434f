# A lone server joined samples from both sides of its pause

**Found by** the last search of random faults, in seed 9044002240. The commit daa9e84c fails in the same way. It has not been tried on real processes.

**How it showed.** A refusal's bounds rested on two stations at instants 106 ms apart, after a stop of 156 ms.
A scene then gave a wrong answer. A sum was 0, 50 and then 60, and the reply was exactly 10.

**Cause.** A round that moves its instant [was spared a second check of the clock](bug-23-clocks-that-stand-still.md), since after a stop the new instant stands for an earlier true one.
That holds for stations on other machines. One on the server's own machine stands still with it, so for that one the instant comes after the stop. A question about both kinds had no common instant.

**Fix.** Such a round waits for a check from its new instant. A round with only one kind of station is spared, as before.

**Tests.** `TestRoundThatMovesJoinsNoSamplesFromBothSidesOfALoneServersStop` and `TestSharedMachineSeedThatOnceFailed` failed first. 600 new seeds with stops passed, and 150 with partitions too.

**Cost.** The second round trip may not fit the deadline. These are the refusals of 500 sums over one near and one far sensor, with periods of 1 s.

| round trip and deadline | exact, before | exact, after | within 10, before | within 10, after |
| --- | --- | --- | --- | --- |
| 60 of 200 ms | 0 | 0 | 0 | 0 |
| 120 of 200 ms | 2 | 54 | 0 | 1 |
| 360 of 500 ms | 0 | 156 | 0 | 20 |
| 760 of 1,000 ms | 0 | 315 | 0 | 39 |

No exact sum was refused at 120 of 360 ms, or at 360 of 1,000 ms. `TestKnownBugSecondCheckOfALoneServersClockMissesTheDeadline` shows the refusals.

**Left to try.** The check need only follow the start of the newest near sample, and a round could decline a move that leaves no time for it.
A station counts as near only while its link is up. A link that ends between a sample and the move could therefore still spare the check. No run has shown that.
