# Bug 34: between distant centres, a slowed sensor held up its neighbours

**Found by** a developer's replay of `tail` (`-scale 0.1 -qps 300 -seconds 60 -seed 78`), on five servers in three centres that are 20 ms apart.

**How it showed.** About a second after 5% of the sensors slowed, sums with a deadline of 200 ms were refused with whole stations at their limits. 8a76d5be gave the same output, so it was no regression.

**Cause.** A throwaway build printed each refused round's sensors. The sound ones were all awaiting a vouch, which their station was holding for the slowed one.
A [last call](../servers/losing-a-centre.md) ends such a wait. But none was made before 0.8 of the station's slowest lag, lest every vouch be split in two. One lag of 200 ms thus ruled it out.

**Fix.** That rule no longer applies if the slowest lag exceeds the station's patience, since the vouch is then split anyway.

**Tests.** `TestLastCallIsMadeBesideASensorThatNoVouchWouldWaitFor`, and `TestSlowedSensorsDoNotHoldUpTheirNeighboursBetweenDistantCentres`, which had 11 bad refusals and now has 1.

| seed of `tail` | bad refusals before | after | field cost before | after |
| --- | --- | --- | --- | --- |
| 78 | 13, not valid | 1 | 2,940 | 3,075 |
| 79 | 11, not valid | 1 | 3,043 | 2,954 |
| 80 | 18, not valid | 3 | 3,243 | 3,156 |

**Cost.** Station cost rose by 2 to 3% in those runs. The figures of `day` did not change, and servers in one centre make no last calls. The refusals that are left were not traced.

**Also tried.** Capping the slowest lag by the question's declared latencies did as well on two seeds. It was not kept, since it would drop the rule wherever an inventory understates them.
