# Healthy sensors with a long period were counted as unreachable

**Found by** the check of clients' records, just after the fixes of [bug 44](bug-44-refusals-beside-faults.md), which caused it.

**How it showed.** With no fault, a loose query of 200 ms, 7 s into a sample of 10 s, was answered with 5 of 10 sensors `unreachable`, and `explain` called them silent.

**Cause.** A round plans around a late vouch. It took one for late that nobody had asked for, and dated the silence from the start of the sample.

**Fix.** Only a vouch that is on its way can be late, and that doubt never counts towards being unreachable.

**Test.** `TestSensorThatNobodyHasAskedAboutIsNotSilentHoweverOldItsSample`.

**On real processes.** Ten simulated sensors with a period of 10 s were asked about loosely, 7 s into a sample, after four kinds of earlier demand. None was called silent or unreachable,
nor was any in a check of 6,000 requests with mixed periods and no fault. That holds for 551d680, which has the fix, and for later builds. But it also holds for the commit before the fix,
so these runs do not reach the bug, and only the test shows it.
