# A refusal lacked its reachable part

**Found by** the check of the core, for a sum whose only blocker had a deadband. The form with a min was a known issue, found by reading.

**Causes and fixes.**

- Naming the deadbands of a refusal bypassed the code that adds the reachable part. If they are just the blockers, the refusal now takes the usual path. On a divided site the coordinator tells that.
- A meter that had just been read on demand counted as a blocker of a min, however narrow it was. It no longer does if it meets the accuracy.
- One that was too wide lowered the ceiling, so the others were not read. They now are, once no read can give an answer.

**Tests.** `TestSensorThatCannotBeNarrowLeavesAReachablePart` and `TestExtremeThatWasJustReadLeavesAReachablePart`, which both failed first.

**What failed.** Taking the usual path whenever no further deadband was named made a min's blockers depend on chance.

**A sum or an average lacked it from the third time that it was asked.** By then the sensor's band was as narrow as its deadband, so it was not probed, and not tallied as a blocker.
A round that is still too wide when it has nothing left to send now tallies such sensors as if they had been probed. Doing that always would make them blockers of loose sums too. `TestRepeatedRefusalForADeadbandHasAReachablePart` failed first.

**A rank lacked it for the same reason.** The same change had not helped, because a rank reads its parts as a min does, and so was left out with the extremes.
Our first fix had every refused rank tally such sensors as probed. A tester of that fix found that one dead meter then made blockers of all nine sound ones, whose median was surely over the limit. That already happened, in every release, whenever they had just been probed. It took away the alert that the reachable sensors say yes.

**One rule now decides for all such sensors,** whether they were probed or vouched for. A round that is about to refuse first counts them as reachable. They block only if the reachable part then misses some query's accuracy or verdict. That takes at most two more reads of a refused question that has fed sensors.
`TestDeadbandsThatWouldDoAreReachableBesideADeadMeter` fails without it, and `rank-blames-every-sensor-with-a-deadband` holds.

**Left.** A partition knows only its own share, so it cannot apply that rule, and a divided site does as it did before either fix. Its coordinator would have to tell each partition which way to count them, in a new field of the target. We did not try that.
`TestKnownBugDividedSiteBlamesDeadbandsBesideADeadMeter` and `TestKnownBugRepeatedRefusalForADeadbandLacksAReachablePart` show the two forms.
