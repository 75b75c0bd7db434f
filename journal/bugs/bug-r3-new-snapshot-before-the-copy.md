# A server that restarted lost the last readings, if a snapshot came before its copy

**Found by** seed 7301299 of the [search of false limits](searching-false-limits.md). A silent meter's max had been narrowed past its last reading, which the log did not have yet. A server that restarted denied that reading for 0.2 s.

**Cause.** A copy is skipped for a station that is in step already, and its traces were skipped with it.

**Fix.** A copy's traces are always adopted for the sensors that have not been heard here.

**Test.** `TestLastReadingIsCopiedAlthoughASnapshotComesFirst`, which failed first.
