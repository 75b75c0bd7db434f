# An estimate replayed readings that were yet to come

**Found by** the check of the operator's tools (`estimate-replays-readings-yet-to-come`). It gave 12% of streaming, where the same hour alone gave 152%.

**Cause.** A sensor's first reading stood in for all the time before it. Meters that began after the replayed hour so stood still in it, and counted fully towards streaming.

**Fix.** A first reading reaches back only for the warm-up, or ten of that sensor's usual gaps, and never from beyond the replay. Other sensors are left out, and counted in the output.
The usual gap keeps a quiet sensor in an export that has only changes.

**Test.** `TestSensorWhoseReadingsBeginLateIsLeftOut`. The fix costs nothing.
