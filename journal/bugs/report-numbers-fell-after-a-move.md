# A sensor's report numbers fell when it moved

**The problem.** `explain` gives the incarnation of a sensor's station. A station's first incarnation rose only with its own roster, so the one that gained a sensor could be below the one that lost it.

| option | why not |
| --- | --- |
| Use the sum of all rosters. | A station that finds a new generation works out its own incarnation, and knows only its own roster. Replicas of a partition can also hold different sums. |
| Add an offset only in `explain`. | Old and new servers would disagree during an upgrade, and the sums differ as above. |
| Set a changed roster above all others. | A station takes a jump for a missed roster, and reads all its devices afresh. Its fed sensors would be unknown until their next values. |

**The fix** is the third, with the jump kept apart. A roster's low 32 bits still count its changes, and its high bits hold a lead. From level 2 the registry gives each roster that an edit changes enough lead to rank above all earlier ones.
That needs no search for the sensors that moved, and covers one that leaves the inventory and returns elsewhere. It adds no message and no stored field.

**Tests.** `TestSensorsFirstIncarnationRisesWhereverItGoesFromLevel2` failed at its fifth edit without the fix. `report-numbers-fall-after-a-move` held 3 runs of 3.
The simulation's editor gives no leads, so that its seeds stay as they are. With leads patched in, it ran 40 seeds each of the searches of edits, partitions and random faults.

## At level 1

There the registry must count as older releases do, so rosters have no leads. But an incarnation is whatever the welcoming server chooses, and the others learn it from the stream.
So a station whose sensors have changed is now welcomed above every station that its partition has ever had. That needs no level, and older servers take such a number as they would any other.

| option | why not |
| --- | --- |
| Begin at the inventory's version, which would cover all partitions. | An older server at level 2 would then welcome the next move lower, so an upgrade would bring the bug to sites that do not have it. |
| Find the highest anew for each welcome. | An edit of thousands of stations would climb by one step for each, and overtake the next lead. It is found once for each inventory. |

`TestStationThatGainsSensorsOutranksEveryFormerHome` fails without it, and also passes through an empty inventory. An apply refuses such an inventory anyway. `report-numbers-fall-after-a-move-at-level-1` now holds.

**What is left** is a move between partitions at level 1, since a partition knows nothing of another's incarnations. `TestKnownBugReportNumbersFallBetweenPartitionsAtLevel1` shows it, and raising the level ends it.
