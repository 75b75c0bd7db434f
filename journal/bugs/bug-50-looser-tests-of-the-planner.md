# Tests of the planner had been loosened, or held on one seed

**Found by** the reading of the tests' history, and by running them on other seeds.

| test | what was wrong | now |
| --- | --- | --- |
| `TestOthersDoNotMakeUpForAFaultThatIsStillSpreading`, `TestOthersDoNotMakeUpForTheLastSensorsToReturn` | One had gone from 40 probes to a mean of 66. The other held on one seed. | The saving that they pinned [refused answers that were owed](bug-44-refusals-beside-faults.md), and is removed. Their successors require every answer, with at most one probe of each sensor, and hold on the four seeds tried. |
| `TestSumWithTimeToSpareDoesNotMakeUpForABlockerWhileMoreAreAboutToShow` | It measured a band in place of a fixed figure. | Removed with the wait that it pinned. |
| `TestRoundThatMovesKeepsItsTightestBounds` | It failed on seed 4, with a width of 31. | Unchanged. Since the fixes of bug 44 it holds on seeds 1 to 30. That one refusal was not traced. |
| `TestMissedSignalIsNotWaitedForUntilALongDeadline` | Its wait had gone from 1.2 to 2 s, to 2.4 to 2.75 s. | Kept. The first figures were wrong: a signal that is prompt for 3 s takes 1.2 s, and can take twice that. The range is narrower than it was. |
| A band of up to 2 + 1e-12, in the tests of the policy | It had been 2. | Kept. The ends are rounded, and this is within the allowance of promise 1. |

## Tests that went with their savings

A review found eight tests of bd47c2e gone, or with looser successors. Each demanded a saving that was removed for bug 44, so none can pass as it was.
Each now has a successor on its own scenario.

| old test, and what it demanded | why that contradicts a promise | successor, and what it pins |
| --- | --- | --- |
| `TestOthersDoNotMakeUpWhileAnAnswerRestsOnASlowSensor`: a refusal, with no probe | One probe gives an answer there. A refusal is allowed only if no answer is possible. | `TestOthersMakeUpEvenWhileAnAnswerRestsOnASlowSensor`: an answer, after exactly that probe. |
| `TestDelayThatIsKnownFromOneSignalMustBeFarTooLongToCountAsSlow`: two of three delays count as slow | Counting as slow served only to refuse as above. | `TestOthersMakeUpHoweverLongADelayIsAndHoweverItIsKnown`: the same three delays, each with an answer after exactly one probe. |
| `TestOthersDoNotMakeUpForAFaultThatIsStillSpreading`: at most 40 probes, later a mean of 66 on 16 seeds | Nothing tells whether a fault will spread. If it stops at 19 meters the answers are owed, and the last of them take over 80 probes. | `TestOthersMakeUpForASpreadingFaultOnlyWhileThatMayGiveAnAnswer`: the same 80 cuts and 16 seeds. On average at most 122 probes for the dearest query and 535 for all, and over 22 answers. Today those are 110, 505 and 23. |
| `TestOthersDoNotMakeUpForTheLastSensorsToReturn`: at most 40 probes | Once enough meters are back an answer is possible, and the first takes 140 to 320 probes. | `TestOnlyTheFirstAnswerMakesUpForTheLastSensorsToReturn`: the same cuts and seed. The limit of 40 stays for every query but that one, and none after it is refused. |
| `TestOnlyARecurringQuestionWithTimeToSpareWaitsForALaterVouch`: a wait of over 300 ms | A link that slowed during the wait left no time to probe, so owed answers were refused, as on site 9113. | `TestRecurringQuestionDoesNotWaitForALaterVouch`: the same four cases and a fifth, each answered within 5 ms after exactly one request for a vouch. |
| `TestRoundWaitsNoFurtherThanAPushReachesBack`: a vouch only once in several samples | The same wait. | `TestRoundDoesNotWaitForAPushThatWouldReachBackToIt`: a vouch for each sample, and an answer within 5 ms. |
| `TestRoundsThatWaitShareOneProbeOverTwoSamples`: one probe for two samples | The first query had to wait for the next sample. | `TestRoundsShareOneProbeForEachSampleAndDoNotWaitForTheNext`: exactly one probe for each sample, shared, and each answer within 25 ms. |
| `TestSumThatWaitsForLaterPushesHandsOutMoreThanItsAccuracy`: bands 15% wider than the accuracy | They fitted only after that wait. | `TestSumHandsOutJustItsAccuracyHoweverLongItCouldWait`: they add up to 40, which is the accuracy. |

The counts of the simulated scenes are bounds, since any change to a message's timing moves them.

`TestRoundOnABoundaryMovesBeforeItProbes` passed with `mustMove` switched off, since a new round has its own way past a boundary. Its first case fails without that way.
It now has a second, in which a late frame puts the boundary too far off for it, and which fails without `mustMove`.

## The independent check

It found most successors as strict, and the two of spreading faults looser with reason: their old limits demanded refusing what is owed. It mended four others.

- The simulation's stand-in for the handler hid most shed bounds from the checker. It now hides them only on a server whose clock has stood still.
- No test ran the seeds of the shed query's old limits, or its fix on real servers. Both `shed_test.go` files now do.
- `TestSumWithTimeToSpare…` had no successor on its own scenario, and has one in `cost_test.go`.
- The input of `TestRoundOnABoundaryMovesBeforeItProbes` had been eased in 095d373. The old one is a case again.
