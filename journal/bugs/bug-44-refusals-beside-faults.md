# Bug 44: answers that were owed were refused while the field was faulty

**Found by** the project's own replays. The second check of the core found the flood below.

**How it showed.** With 5% of the field slow or cut off, about one generated site in ten had a class with under 99% good replies, even in replay.
On `--case site --faults --seed 9113`, sums with a 5 s deadline were refused when a link slowed.
And a recurring 5 s sum over 1,000 real meters sent 26 times the bytes that it did with `hurry`. On a link of 4 kB/s, two queries in three were refused.

**One cause.** A recurring question [waited for later vouches](../planning/waiting-for-later-vouches.md) to save field cost. A link that slowed during the wait left no time to probe.
A station that sends rows lists only its last samples, so after the wait the round's own was missing, and nearly every sensor was probed.

**Fix.** That waiting is removed, with the policy's allowance for it and their tests. `TestRecurringQuestionDoesNotWaitForALaterVouch` takes their place.

**Cost.** 45 sites with faults, at a scale of 0.05 to 0.1, replayed once each:

| | field cost | bad refusals | runs not valid |
| --- | --- | --- | --- |
| before | 1 | 69 | 6 |
| no waiting for later vouches | 1.087 | 52 | 3 |
| nor for pushes, unless a fault is spreading | 1.088 | 48 | 4 |
| no waiting at all | 1.097 | 48 | 5 |

The last two gained nothing that stood out from the noise, so they were not kept.

On the nine published sites, with all other fixes in too, field cost rose by 13% at the median, and by 0 to 39%.
The six outside cases at a scale of 0.2 stayed valid and within 0.3% of their cost, since their short deadlines keep stations vouching anyway.

**Tried and failed.** Letting a round wait only one sample for a station that sends rows, as the report suggested. The flood stayed, at 21 times.

**A second cause.** Outside site 308 refused at once, 3 s after its slow sensors had recovered. Their periods were 4 and 5 s, and a delay is learned only from signals.
A blocker with rare signals that is far slower than declared is now probed once a second, and waited for as long as its declared delay, as an on-demand sensor already was.
That cost nothing that showed, and left 41 bad refusals and 2 runs not valid. `TestSlowedSensorWithRareSignalsIsTriedInCaseItHasRecovered` shows it.

## Tracing the rest

A throwaway build printed, for each bad refusal, its round's tallies over time and the state of each sensor in its way. We tuned on outside sites 600 to 700, at a scale of 0.1.

| cause | seen in | fix | test |
| --- | --- | --- | --- |
| The planner guessed that no answer was owed: beside a slow sensor, or while a fault spread or cleared. It then made no room for the blockers. | 9301 | The guess is removed. Others make up for blockers whenever that can give an answer. | `TestOthersMakeUpForAFaultThatMayStillBeSpreading`, `TestOthersMakeUpAsSoonAsEnoughSensorsHaveReturned` |
| A sum put its probes off for up to 2.5 s, for pushes that might come. | 9113 | Removed. `hurry` now forbids the one wait that is left, a min's scouts. | `TestSumDoesNotPutOffItsProbesForAPushThatMayCome`, `TestMinSendsScoutsFirstUnlessItIsHurried` |
| A station waited three quarters of the deadline for a signal that takes 4 ms. The server learnt of the cut when no probe could follow. | 319, 606, 621 | It waits only until the signal is overdue, and follows up sooner. | `TestVouchDoesNotWaitOutItsPatienceForAQuickSensor`, `TestSensorsThatHaveSlowedAreFollowedUpAlthoughOneIsStillMissing` |
| A round counted on a station that was down, or on a sensor that had missed its last signal. | 602, 621 | Both are planned around while a probe still fits, and still waited for. | `TestOthersMakeUpForAStationWhoseVouchIsOverdue`, `TestOthersMakeUpAtOnceForASensorThatMissedTheSignalBefore` |
| A late signal reached the station in time, but that was waiting for its next beat. The server asked only once. | 531, 666 | A station that is asked tells of it at once. The server asks again before it gives up. | `TestServerThatAsksHearsOfALateSignalWhileTheNextBeatIsAwaited`, `TestStationIsAskedAgainBeforeALateSignalIsGivenUp` |
| The others filled the accuracy while some sensors were overdue. Those came after all, with their bands. | 666 | Room is left for them. | `TestOthersLeaveRoomForTheBandOfASensorThatMayYetBeHeard` |
| A promise that does not push lapsed, and the probe that followed was too late. | 601, 603 | It is counted on only while a probe could follow. Slow sensors push for any question that has come again, counts included. | `TestPromiseThatMayLapseIsProbedWhileThereIsTime`, `TestSlowSensorPushesForARareCountDespiteItsRate` |
| A plan just reached the accuracy with probes of which one in ten is late. | 601, 606, 638 | It has a spare. | `TestPlanOfRiskyProbesCanDoWithoutOne` |

With probes sent sooner, a lone server whose clock had lost time waited for a boundary 0.7 s away, where one frame would have ended its doubt. The round now asks for that frame.
`TestLoneServerWhoseClockLostTimeTakesNoOldSampleForTheCurrentOne` fails without it.

| sites with faults, replayed once each | bad refusals | not valid |
| --- | --- | --- |
| 60 before these fixes, 12 of them generated and 5 known to be hard | 54 | 5 |
| 2001 to 2060, which were not tuned on | 17 | 1 |
| the same after one more line, for slow sensors of rare questions | 17 | 0 |
| the same after [unasked sensors were no longer doubted](bug-new-healthy-sensors-called-silent.md) | 15 | 1 |

Neither change came from these sites, and the three runs differ mostly by chance: site 2030 failed in the first, and 2043, which was not traced, in the last. Expect about one site in sixty to fail.
Sites 319, 531, 308, 9301 and 9113 now have no bad refusal, and the six outside cases are valid at a scale of 0.2.

**Cost.** On 20 of the sites with faults, field cost rose by 25% and bytes by 23%, as geometric means. On the nine published sites, which have no faults,
field cost rose by 1 to 11% and bytes by 4 to 24%, with the day's other fixes in too.

**Tried and failed.**

- Probing everything while any blocker might yet be heard: 37% more field cost on twelve sites, and 16 bad refusals for 17.
- Leaving twice the room for blockers that had only just fallen silent: 30% more on ten sites, and 13 for 8.
- Telling of a missing signal early, alone. On a link that had slowed, the follow-up then came later than the first vouch used to.

## Late probes and late signals

Sites 2001 to 2180 then had 55 bad refusals, and only site 2043 was not valid. We traced those of twenty sites, and of twelve copies whose faults all slow the links to 98% of what is prompt.

| cause | seen in | fix | test |
| --- | --- | --- | --- |
| A probe that nothing could make up for was late. That was about half of them. | 2043, 2030, 2019 | It has a copy if under 1.7 round trips are left, and two under 1.4. The station passes on the copies in one order. | `TestQueryThatNeedsOneSlowProbeIsSeldomRefused`: none of 200, for 27. |
| A late probe or signal was given up 56 ms before other evidence is, or at once if one slow signal had made the link seem twice as slow. | 2095, 2107, 2043 | A small round waits for it to the last. | `TestProbeThatSeemsTooSlowIsWaitedForToTheLast`, `TestLateSignalIsWaitedForToTheLast` |
| A station told of a sensor's return, but left its late sample for the next beat's vouch. | 2043, 2056 | The sample comes with the news. | `TestNewsOfASensorsReturnBringsItsLateSample` |
| Nobody asked the station about a signal that was due in time, if the sensor seemed too slow for a probe. | 2070 | A small round asks. | `TestStationIsAskedAboutASignalThatIsDueInTimeAlthoughNoProbeWouldBe` |

| sites with faults, replayed once each | bad refusals | not valid | field cost |
| --- | --- | --- | --- |
| 2001 to 2180, before | 55 | 1 | 1 |
| the same with copies and the longer wait, as far as 2168 | 25 for 50 | 1 | 1.010 |
| the same with all four | 20 | 0 | 1.027 |
| the twelve hard copies, before | 34 | 2 | 1 |
| the same with all four | 8 | 0 | 1.038 |

Copies alone gained nothing on the hard sites. A copy counts as a double probe in a run's report, and changes the format between servers.
The last step, which also waits to the last for a probe that is overdue, came after these runs.

With it, sites 2201 to 2300 had 20 bad refusals, and 2270 was not valid, for a cause that needs no fault. The first frame of a station that has long been idle tells nothing of earlier instants.
A min met three such stations in turn, and did not move for the last, since under half its deadline was left. A round now moves while a probe still fits:
`TestRoundMovesPastTheLateFirstFrameOfAnIdleStationWhileAProbeFits`. Site 2270 is valid with that, and the bad refusals of 2201 to 2240 are as they were. Expect under one site in a hundred to fail.

**Probe storms.** 3,000 sums a second over one feeder of 300 meters, each with its own accuracy, were replayed with one meter cut off for good. Streaming the feeder costs 924 a second.

| accuracy, in the cut meter's limits | sensor cost a second, bd47c2e and now | probes a second | dearest second | bad refusals |
| --- | --- | --- | --- | --- |
| 1 to 2, with no cut | 288, 300 | 15, 22 | 412, 519 | 0, 0 |
| 1.5 to 2 | 460, 471 | 31, 29 | 1,085, 1,662 | 69, 0 |
| 1 to 2 | 880, 890 | 14, 16 | 1,631, 2,223 | 59, 16 |

So there is no storm: probes stay shared, and within seconds narrower promises take their place. Making up for a blocker costs at most about what streaming would.

## Slowed sensors, and servers that are being lost

Sites 3134, 3135 and 3201 were not valid. We traced those, and most sites with a bad refusal among 4001 to 4200.

| cause | seen in | fix | test |
| --- | --- | --- | --- |
| A sensor that had just slowed was waited for, although its band would not do. By the time of its signal no probe fitted. | 4004, 4017, 4024 | A small round probes it at once, even if it seems somewhat too slow. | `TestSlowedSensorIsProbedAtOnceOnlyIfItsBandWouldNotDo`, `TestSensorThatOnlySeemsTooSlowIsProbed` |
| Other rounds would then count on that probe, although the sensor may be cut off. | | They plan around it if no probe could follow. | `TestOthersMakeUpForASensorWithAnOverdueSignalAlthoughItIsBeingProbed` |
| A large round gave up at once on a prompt sensor whose delay was measured too long. | 3135, 4130 | It waits for one that may be prompt. | `TestLargeRoundWaitsForASignalThatIsDueInTimeFromASensorThatMayBePrompt`, `TestLargeRoundWaitsForAProbeThatOnlySeemsTooLate` |
| A quick probe got no reply, and none could follow it. | 4075 | Beside blockers such a plan has a spare. | `TestPlanBesideABlockerCanDoWithoutAProbeThatNoneCouldFollow` |
| A max among equal readings sent over 20 batches of scouts, until its 5 s were gone. | 4131 | After three batches and half the deadline it probes the rest. | `TestMinAmongEqualsStopsScoutingWhileALateReplyStillFits` |
| An isolated server blamed the field for up to 0.4 s. Its caller took that as final. | 4012, 4106, 4118 | After 0.1 s the reason is `no_quorum`. | `TestServerThatIsLosingTouchDoesNotBlameTheField` |
| A server was paused after its interim refusal. The next one's, with only the limits, replaced that in the client. | 3134, 4035, 4066 | The Go client keeps the tighter. | `TestInterimRefusalIsNotReplacedByAnotherServersLooserOne` |

**Wrong guess.** That 3134's fallback was out of date. The first server's rounds were tight in time.

Part of that last kind was the simulation's own. Its stand-in for the handler shed late second tries that a real server begins in overtime, and sent an interim refusal where a real one sends none.
It now follows the real one, which is why 3134 became valid. Replay's caller still keeps the latest interim refusal, so it is harsher than the client. That seems to cause 5 of the 29 below.

| sites 4001 to 4200, which were tuned on | bad refusals | not valid | field cost | bytes |
| --- | --- | --- | --- | --- |
| before | 39 | 3 | 1 | 1 |
| after | 29 | 1 | 1.04, and at most 1.31 | 1.02 |

Any change draws other delays, so single refusals come and go by chance. The six outside cases at a scale of 0.1 are valid, and cost at most 0.5% more.
Site 4086 is not valid, for one signal that took over 2.4 times as long as usual. Site 3201 now is, but its cause remains: the sensor that a min had counted on as its ceiling was cut, and that showed too late to probe the others.

**Tried and not kept.**

- Counting on no promise without its vouch once a probe could no longer follow. That makes `refusals-beside-a-faulty-field` hold, but is close to streaming, with or without a fault:
  92% more field cost on `storm`, and 42% on four sites, whose bad refusals stayed as they were. It does not cover a round that begins after the others have been vouched for.
- Copies and spares from 2 round trips, in place of 1.7. On 24 sites the late probes remained.

**A test was replaced.** `TestOnlyTheFirstAnswerMakesUpForTheLastSensorsToReturn` took overlapping queries to end in the order in which they were sent, and failed on 2 of 8 other seeds before these changes.
It now goes by when replies came, with the same bounds on probes.

## What is left

**Where the rule asks what no server can know.** On site 677, sensors were cut at 102.872 s. `sum(solar{feeder="6"})` was asked at 103.185 s, within 200 in 500 ms.
Their station's sample began at 103.061 s, and signals there take about 150 ms, so none was overdue before about 103.4 s. Until then the run looked the same as one with no cut,
in which the bands came to 111 and no probe was needed. With the cut sensors at their limits, the others had to be nearly exact, and a probe of those takes 300 ms.
The rule calls them prompt, since one round trip fits the deadline. But finding the cut and then probing takes more than one and a half.
Only a server that read every such sensor exactly at every sample, cut or no cut, could be sure of this answer. That is streaming.

**Where a signal is just late.** One in some thousands takes 2.5 times as long as usual, and no system could use it in time.
A min can also find, too late to probe a slow sensor, that the reading which it had counted on as its ceiling has risen.
Most such refusals come singly, and it takes two to fail a class of under 200 queries.

**A query that is sent just before a cut ends** is still refused at once. No answer is owed within 3 s of a cut, and waiting would hold every refusal until its deadline.
On-demand sensors on slow lines were not measured again. The band of 1e-15 that was never probed no longer causes a refusal, which `TestBandBelowTheLastDigitOfASumKeepsNoExactSumFromBeingAnswered` now pins.
