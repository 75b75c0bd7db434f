# An estimate took a null date for an export with no time in it

**Found by** the check of the operator's tools (`estimate-takes-a-null-date-for-no-time`). One row dated 1601 gave "the export has 0s" for ten minutes of readings.

**Cause.** `time.Sub` stops at 292 years, so every other time had the same distance from that row.

**Fix.** A time that is 145 years from the median is refused, with its line. Rows dated 1970 or 1899 still give starting values.

**Test.** `TestNullDateIsNamed`. The fix costs nothing.
