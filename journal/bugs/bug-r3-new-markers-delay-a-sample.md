# Markers made a jittery unit miss its periods

**Found by** the check of the polled connectors (`slow-exception-four-blinds-a-meter`).

**How it showed.** A unit whose replies take 150 to 350 ms, and which refuses markers by exception 4, had 11 queries of 56 refused.

**Cause.** A slow exception 4 may be a gateway's timeout, so only a quick one ends a debt. That took four markers on average, and often seven. All were sent after the next period had begun, although the line had been idle before it.

**Fix.** The markers that the next read would need are sent while it is not yet due, one in each turn (`line/tidy.go`). What a reply proves has not changed.

**Test.** `TestUnitThatIsSlowToRefuseMarkersIsReadOnTime` has 929 samples of 1,000 in the first half of their period, and had 634. The case now answers 77 queries of 77.

| what failed | why |
| --- | --- |
| Believe an exception 4 that comes before a second timeout (argued) | It assumes that a gateway always makes the same number of tries. |

**Left.** Such a unit still needs about a second of its line for each sample. A shorter period needs `retries=0`.

**A regression.** A run of all the older cases showed `two-periods-in-a-sum` failing. A marker that a unit answers also reads the value, which is thrown away. So between samples, an exact sum used a value that was not the last one that the meter had given.
Only markers that the unit refuses are now sent early (`TestMeterIsNotReadBetweenItsSamples`). My first guess, that the middle of three replies was dated as the last, was wrong.
