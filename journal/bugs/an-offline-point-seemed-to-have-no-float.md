# An offline point seemed to have no float

**Found by** the check of the devices, on real processes. It came with [the fix for a busy outstation](a-busy-outstation-seemed-to-have-no-floats.md).

**How it showed.** A DNP3 concentrator gave a point that was offline only as a flagged integer. Once it was online, its 0.97 was answered as exactly 0.

**Cause.** That fix had an offline point sought like any other, so that it would stop spoiling its neighbours' floats. It was then judged by what it lacked while it had no value.

**Fix.** Such a point is left out of the shared read of floats, which is all that its neighbours need. Its search waits until it is online. [Reviews](a-verdict-on-a-dnp3-float-was-final.md) would have found its float too, but only after wrong readings.

**Cost.** Points with no float that were offline at the connection take their request each when they come back, and not before.

**Tests.** `TestPointThatIsOfflineSpoilsNoFloatAndIsJudgedOnceItIsOnline` failed before, as did known/mended/dnp3-point-that-was-offline-loses-its-fraction.case. It replaces a test that demanded the early verdict itself, and looks instead at whether a read of floats is spoiled.
