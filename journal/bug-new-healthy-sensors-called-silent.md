# Healthy sensors with a long period were counted as unreachable

**Found by** the check of clients' records, just after the fixes of [bug 44](bug-44-refusals-beside-faults.md), which caused it.

**How it showed.** With no fault, a loose query of 200 ms, 7 s into a sample of 10 s, was answered with 5 of 10 sensors `unreachable`, and `explain` called them silent.

**Cause.** A round plans around a late vouch. It took one for late that nobody had asked for, and dated the silence from the start of the sample.

**Fix.** Only a vouch that is on its way can be late, and that doubt never counts towards being unreachable.

**Test.** `TestSensorThatNobodyHasAskedAboutIsNotSilentHoweverOldItsSample`.
