# An age overloaded the planner

**Found by** the measurement of what the work on speed had cost. With an age of 5 s, `tail` had 217 bad refusals and was not valid, while fresh `tail` had two. Nearly all were large counts, refused as `overloaded`.

## Causes

We played `tail` at full size on three simulated servers whose work has its usual price, and summed the counted work of each kind of round. A replay with free work was valid, so the stages themselves were sound. Work is in millions of units a second, for the large questions of all three servers.

**Looking back was dearer than what it spared.** Once a fault has taken the stations from the stills, evidence comes with every sample, and a fresh count uses the index. A count that looks back reads every part that has a sensor in trouble again, in every round. With 5% of sensors cut off, that took 15, where fresh counts took 3. The rest between searches did not cover it, since the lane went on trying its last instant.

**The rest made each still worse.** A resting lane tried only the instant that had last answered. When that expired, it tried nothing, and sent every query on to a round at the still, which read all 48,000 sensors. And the rest was reckoned from the planner's total work, which includes other rounds' while a step is paused. So a busy planner rested longer, and became busier. One server stayed full for three seconds with no probe to send.

**A search at a still threw away what the lane had kept.** It read the old still, the new one and the last vouch in turn, and then the best of them again. The lane keeps one instant's parts, so each was a full read, in the 300 ms in which all the vouches come.

## Fixes

| change | gain |
| --- | --- |
| Large questions whose next stage is fresh look back for a sixteenth of the time in all, and not while the planner is behind. | From 15 to about 5 beside faults. |
| A count's rounds at one still share the parts that are settled, and a rest counts only its own round's work. | From 3 to 11 in a bad second to about 0.5. It is still 2 to 4 when renewals spoil a still. |
| Between stills a large question reads one instant in each round, and changes it only when that fails a query. | From 3.9 to 2.9 in the second of a still. |

These are bad refusals from 10 s to 56 s, with work at 1.6 times its usual price, on one seed. Fresh queries had one.

| build | before the faults, at 30 s | after |
| --- | --- | --- |
| before | 525 in all | |
| the first two changes, still looking back while behind | 145 | 44 |
| and not while behind | 145 | 2 |
| and one instant between stills | 26 | not run |

## On real processes

Pairs ran at the same moment on 16 cores each, on new seeds, with an age of 5 s unless it says otherwise. No reply was wrong. The first column is how long the cores waited for their host.

| waited, s | workload | build | valid | bad refusals | worst class | field cost |
| --- | --- | --- | --- | --- | --- | --- |
| 34 | `tail` 77201 | before | no | 362 | 90.80% | 14,535 |
| | | now | yes | 4 | 99.96% | 13,796 |
| 337 | `tail` 77202 | now | yes | 28 | 99.68% | 13,457 |
| | | now, fresh | yes | 25 | 99.69% | 14,440 |
| 755 | `day` 77301 | before | no | 150 | 99.00% | 8,737 |
| | | now | **no** | 109, and one late | 98.34% | 8,356 |
| 31 | `trip` 77401 | before | yes | 28 | 99.59% | 15,014 |
| | | now | yes | 8 | 99.81% | 14,234 |
| 2 | `day` 77302 | now | yes | 4 | 99.90% | 3,345 |
| | `trip` 77402 | now | yes | 0 | 100% | 17,297 |

In the invalid pair the host took over a third of all the cores' time. Both builds lost the saving there.

**It costs** some quick replies: beside fresh queries, most large counts now wait for their vouches as fresh ones do.

**Tests.** `TestLookingBackBesideFaultsTakesLittleOfThePlannersTime` counts 6,900 units for each query, where there were 39,500. `TestCountsThatWaitForOneStillShareTheirReads` counts 17,800, where there were 47,300. The slow twin also checks the shared parts.

## What is left

A still is a burst, since every station vouches at once and each large question must then read all its sensors two or three times. With work at 2.5 times its price, each still refuses about 40 counts with 200 ms, down from about 70 to 100.
A few tight counts with 200 ms are also refused as `too_slow` when they come just after a still. The old one no longer meets them, and the new one's slowest vouches and probes do not fit. Vouching over a longer lead would cure both, at the price of more stills. We did not try that.

We first blamed the stills for the dear seconds of a run's first half minute. They are the policy's renewals, which fresh runs have too.
