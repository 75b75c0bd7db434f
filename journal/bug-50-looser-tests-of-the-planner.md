# Tests of the planner had been loosened, or held on one seed

**Found by** the reading of the tests' history, and by running them on other seeds.

| test | what was wrong | now |
| --- | --- | --- |
| `TestOthersDoNotMakeUpForAFaultThatIsStillSpreading`, `TestOthersDoNotMakeUpForTheLastSensorsToReturn` | One had gone from 40 probes to a mean of 66. The other held on one seed. | The saving that they pinned [refused answers that were owed](bug-44-refusals-beside-faults.md), and is removed. Their successors require every answer, with at most one probe of each sensor, and hold on the four seeds tried. |
| `TestSumWithTimeToSpareDoesNotMakeUpForABlockerWhileMoreAreAboutToShow` | It measured a band in place of a fixed figure. | Removed with the wait that it pinned. |
| `TestRoundThatMovesKeepsItsTightestBounds` | It failed on seed 4, with a width of 31. | Unchanged. Since the fixes of bug 44 it holds on seeds 1 to 30. That one refusal was not traced. |
| `TestMissedSignalIsNotWaitedForUntilALongDeadline` | Its wait had gone from 1.2 to 2 s, to 2.4 to 2.75 s. | Kept. The first figures were wrong: a signal that is prompt for 3 s takes 1.2 s, and can take twice that. The range is narrower than it was. |
| A band of up to 2 + 1e-12, in the tests of the policy | It had been 2. | Kept. The ends are rounded, and this is within the allowance of promise 1. |
