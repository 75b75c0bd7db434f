# Bug 34: looks at waiting rounds starved other queries

**Found by** an outside run of `tail` (`-seed 6113`, 100 s) under `bracket bench --plain`, which was not valid.

**How it showed.** While 5% of the sensors took 2.5 s, large counts were refused as `overloaded` and never begun, even in 5 s. Other 5 s queries were `too_slow` with nothing probed.
A replay was valid, but `replay --servers 3 --plain --cpu-time 1` refused some of the very same queries. 8a76d5be does it too.

**Cause.** A plain caller asks all three servers when a reply is slow, so each had about 300 rounds waiting. Looks at those took two thirds of the engine, and it was behind in every tick until the fault ended.
A look moved ahead as its deadline came near, even if the last had been a moment ago. Other work stopped gaining once its slack was gone, and a large round's weight never wore off.
So a long query was served only near its end, too late for a slow probe, and a large one not at all.

**Fix.** Work gives way only for a set time. A look is due 40 ms after it is ready, or within half its time left, and moves ahead only by waiting. Slack ends after 300 ms, and a large round's weight wears off after that.
An engine that keeps up does the same work in each tick as before, in another order.

**Tests.** `TestLooksAtShortRoundsDoNotKeepALongOneFromItsProbes` and `TestLargeQueryGoesBeforeRoundsThatHaveJustBeenLookedAt`.

These real runs had 16 cores, and the first 50 s of `tail` or the first 40 s of `trip`. The two builds ran in turn.

| bad refusals | before | after |
| --- | --- | --- |
| `tail --plain` | 33, 94, 86; none valid | 12, 0, 8; all valid |
| `trip`, Go client | 6, 0, 2, 0, 0, 1, 0; all valid | 5, 1, 0, 0, 0, 2, 2; all but the first valid |

The host took 53 core-seconds from the third pair of runs after the fix, and about one at most from the others.
An earlier set of `tail` had 514, 44 and 3 at 8a76d5be, and 519, 8 and 21 before this fix. The first of each was starved.

**Not explained.** That one run of `trip` had 387 late replies, and some 9,600 `overloaded` ones from 16 to 24 s. Its pair of runs took 14 s longer than the others, which suggests a stall of the machine, but the host showed no wait.
It did not repeat. In replays of `trip` that are far short of CPU (`--cpu-time` 1.5 and 2.2), the fix answered 1% and 3% more in all. It had 19% more and 9% fewer bad refusals after the warm-up.

**What failed.** Letting a look wait for all the time that it had left. The last looks then came together, and on a slow machine about 300 short sums were refused from their fallbacks.
Keeping the haste of a look that was due still starved small queries there.

**Left, for lack of speed.** A few 200 ms sums of `tail` are still refused too widely. The few bad refusals of `trip` are nearly all 200 ms queries in the burst at 32 s, with the simulated field itself up to 50 ms behind.
With a slower engine both are true overloads, as those replays show.

**A lead.** Two 500 ms averages of that one run of `trip` were refused as `too_slow`, at least one of them after only 82 ms.
