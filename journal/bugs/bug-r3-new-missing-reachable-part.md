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

**A divided site** could not apply that rule, since a partition knows only its own share. It went on naming sound sensors beside a dead meter, so an alarm could give no warning that the others said yes.
The coordinator now applies the same function to the joined total, once nothing more is on its way, and tells each partition in a new field of its target. That replaced the partition's guess from its own width.
It costs a refused question with fed sensors up to two more round trips between servers. It needs no level: an older replica does not say that it has such sensors, and so is not asked.

`TestDeadbandsThatWouldDoAreReachableOnADividedSite`, the divided forms of `TestRepeatedRefusalForADeadbandHasAReachablePart`, and the case `divided-site-blames-deadbands` failed first. The case also held beside a server of the last release.
We also put 240 random questions to whole and divided sites. Their blockers or reachable parts differed in 44 before the fix, and in 6 after it.

**Left.** Those 6 are ranks and extremes with no dead meter, which only deadbands keep from an answer. A divided site can then name one more sensor with a deadband than a whole one does, and a max can lack its reachable part.
