# A refusal lacked its reachable part

**Found by** the check of the core, for a sum whose only blocker had a deadband. The form with a min was a known issue, found by reading.

**Causes and fixes.**

- Naming the deadbands of a refusal bypassed the code that adds the reachable part. If they are just the blockers, the refusal now takes the usual path. On a divided site the coordinator tells that.
- A meter that had just been read on demand counted as a blocker of a min, however narrow it was. It no longer does if it meets the accuracy.
- One that was too wide lowered the ceiling, so the others were not read. They now are, once no read can give an answer.

**Tests.** `TestSensorThatCannotBeNarrowLeavesAReachablePart` and `TestExtremeThatWasJustReadLeavesAReachablePart`, which both failed first.

**What failed.** Taking the usual path whenever no further deadband was named made a min's blockers depend on chance.

**Left.** A rank question does not probe a sensor that is already as narrow as its deadband. It is then named, but not tallied as a blocker, so there is no reachable part.
A sum or average can still lack it too, from about the third time that it is asked. The cause is probably the same. The first test found that form, which is now in `TestKnownBugRepeatedRefusalForADeadbandLacksAReachablePart`.
The fix to try is to tally such a sensor as spent.
