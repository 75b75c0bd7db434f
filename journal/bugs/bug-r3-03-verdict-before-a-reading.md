# A decision was settled by limits before its sensor had been heard

**Found by** the check of the planner and the partitions. A meter that was declared to stay below 400 read 700, and "is it over 500?" was answered `no` within 9 ms.

**Causes.** The rule is that limits give no verdict until their sensor has been heard or given up. It was broken in four places, of which the check showed two.

- Groups with their own limits were all tested against the first group's.
- Two callers shared one survey of the unread sensors, although what it finds depends on whether limits settle the query that made it.
- The wait ended at half the deadline, and only an absent station then withheld the verdict. So a short deadline got `no` while the first read was on its way, and a second try that had spent half its deadline did not wait at all.
- A first read was awaited only if the limits of all the sensors settled the question. One unread sensor's limits could complete a decision together with the others' readings.

**Fix.** Each group is tested against its own limit, and each kind of query has its own survey. A verdict by limits is withheld for any sensor that is neither heard nor silent, which removed the special case for absent stations.
Every decision, min and max waits, for up to half its deadline, for the first read of each on-demand sensor. That read was being made anyway.

A later check of the core broke that fix. A station that has never timed a sensor's reply calls a slow one silent, and any silence ended the wait. It now ends only when the sensor is unreachable, as the manual says.
`TestFirstReadIsAwaitedAlthoughItsStationTakesItForSilent` shows that.

**Tests.** `TestVerdictByLimitsNeverComesBeforeTheFirstRead` and `TestLimitsOfAnUnreadSensorDoNotCompleteADecision` in `internal/engine/node`, and `TestEachGroupIsSettledByItsOwnLimit` in `internal/model/query`.

**Cost.** The first such decision about a slow sensor is refused if its read does not fit three quarters of the deadline.

**Not done.** A decision that needs both readings and the limits of a station that has yet to connect is still answered. Withholding those would blind every alarm over a large set for 5 s whenever a station is added, even one that another sensor proves.
