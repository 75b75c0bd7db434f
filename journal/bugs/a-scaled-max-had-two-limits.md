# A scaled max had two limits

**Found by** the check of the engine's arithmetic, against exact fractions.

**How it showed.** `max(load / rating) by (feeder) > limit` said yes for a reading of 2.1, a rating of 3 and a feeder's limit of 0.7. If only the feeders had that number, and not the sensors, the query was refused with `missing_number`. A min and a quantile did the same.

**Cause.** A term that is within rounding of the limit is moved to its true side. That step looked the limit up for itself, among the sensors' own numbers. The verdict then used the group's number, which was added later and found elsewhere.

**Fix.** `findGroupLimits` now runs first, and is the only look-up. Each sensor's term is rounded against the decision of its set.

**Cost.** Where the sets' limits differ, such a question holds 8 bytes for each sensor.

**Test.** `TestScaledTermOnItsGroupsLimitGetsTheExactVerdict`, on whole and divided sites.
