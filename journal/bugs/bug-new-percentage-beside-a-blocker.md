# A percentage beside a blocker was refused although an answer was owed

**Found by** the check of clients' records.

**How it showed.** Exact readings gave [2650, 3150] with one sensor out of service, which is within 20%. Every such query was refused with about [2423, 3385].

**Cause.** A percentage is of the end that is nearest zero. The planner took that from the present interval, where it was too small for the blocker, and so sought no answer. But tightening the rest raises that end.

**Fix.** If exact readings of the rest could give an answer, they are read. That holds for sums, averages, counts and extremes.

**Test.** `TestOthersMakeUpWhereOnlyThatRaisesAPercentageEnough`.

**Cost.** While the blockers take about all of a percentage, every other sensor is probed in each sample that is asked about.
