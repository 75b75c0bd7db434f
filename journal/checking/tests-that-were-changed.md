# Tests that were changed

A reader who wrote none of them went through the tests and judges that changed between 4bac3aca and 66368408. Where an old form still builds, it was run on the new code.

## Made strict again

| test | what was wrong | now |
| --- | --- | --- |
| `TestDividingANearlyFullSiteCostsFewAnswers` | It replaced a known bug, but the gain is the lab's alone. See below. | It stays, beside a test of real devices, which has since been mended. |
| `TestPromisesHoldWhenNodesTurnInPulses` | `PulseSeeds` equalled `WhenAskedSeeds`, so no trial had a pulse. A panic in the pulse's path went unnoticed. | It has its own number. 200 trials pass. |
| `TestTerseLinkThatIsPartedIsLeftAfterItsNextFrame` | Its warm-up went from 15 to 22 s, after a vouch came 635 ms late. Of warm-ups from 5 to 30 s, only 15 failed. We guessed at a slow move, but that vouch had arrived before the cut, and was sent again. The test had told such frames by their age. | It has 15 s again, and tells them by their numbers. It fails if receipts are ignored. |
| the search of bursts | It watched for 15 s after a burst, not 25. | 25 s. Twelve bursts pass. |

A station keeps its promises through a move only if none of its sensors has a source. These are the shares answered in each 5 s after a division, on seed 1:

| sensors | a report takes | before | now |
| --- | --- | --- | --- |
| simulated | 4 ms | none for 25 s | 99%, then all |
| real devices | 0.5 ms | 57%, then all | 59%, then all |
| real devices | 4 ms | none for 25 s | 8%, none for 25 s, 19%, then all |

That is no regression, but users gain nothing. Reading every device takes 8 s, and the same site recovers from a restart in 10 s. Why a division took 35 was [traced and mended later](../bugs/a-call-doubled-the-queue.md).

## Sound

| test or judge | why the old form fails | verdict |
| --- | --- | --- |
| the scenes of budgets, 3 s later | First promises push, so one more sum is answered almost for nothing. Costs stayed within the savings: 34 of 35, and 64 of 65. | As strict. |
| `TestManySmallQuestionsShapeNoMoreThanOneBudgetPaysFor`, counted from 10 s later | It counted those first pushes, which no caller causes: 29 against 105. | As strict. |
| `TestPolicyWorksBesideThePlannerWhileTheNodeIsBehind`, 2 s later | No tick sent a probe, so its own guard says that it tried nothing. | As strict. |
| `TestKnownBugRefusedRankNamesASoundSensor`, 5 s later | The seed misses the bug. | The bug is still shown. |
| `TestManyLinksCarryLittleMoreThanOneMessageForEachVouch`, over 18 s, not 6 | Terse links cost 1.058 times as much, and 1.05 is allowed. On three seeds, 6 s gave 0.99 to 1.06 (1.00 to 1.05 before), and 18 s gave 1.005 to 1.025 (1.02 to 1.03 before). | It was noise. But the usual links' own cost over 18 s rose by 1 to 4%, which this test does not judge. |
| `TestHeavyClientIsShedAndOthersAreNot`, with an engine that takes 8 ms | Work that takes no time is no longer shed. | Fair, since admission now measures time. |
| `TestOnlyAClearedMarginEndsAnAlarmUnderAnyFaults`, which allows `unknown` inside a margin | Four seeds end `unknown`, where they had said `no`. | Looser, for a price that is a known issue. It still catches its three planted bugs, and `TestOneFaultAtATimeLeavesNoDoubtInsideTheMargin` allows no such doubt. |
| the tests of span's pacer and coldness, evidence's congestion, the wait for a hold, and collecting in lulls | Their code is gone. These were only read. | The successors exist, except for coldness and lulls, which need none. The span tests that stayed are stricter. |
| the two known bugs of a burst and a restart | They are fixed. | True inversions, with the same scenes and limits. |
| the checker, and the simulation's judges | | A window opens earlier only for an answer to a query with `max_age_ms`, and by no more than that. The other changes add checks. |
| the plain sender, which was only read | | It is honest: one HTTP/1.1 request at a time on a connection, the same hedging, and the clock read after `Ask` returns. It has 16 threads, not 8, and at most 28,000 connections. So it stands for many scripts on idle machines, and its figures compare only with its own. |

## The two cases of lateness

Each ran five times on each build, alternately, on four cores of a busy machine.

| case | 4bac3aca | e3f0140e |
| --- | --- | --- |
| `late-in-a-flood` | failed 5 times, with 23 to 27% late | failed 5 times, with 22 to 32% late |
| `late-in-a-cold-start` | failed 5 times, with 5 to 31 late of about 6,300 | failed once, with 6 late |
