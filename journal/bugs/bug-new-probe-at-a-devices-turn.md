# A probe that came just before its device's turn was never over

**Found by** the simulation, in seeds 4004014862 and 5000010330.

**How it showed.** A healthy site refused a query after 2 s, and blamed a device that had been replying all along.

**Cause.** A station answers a probe with the sample before while the device waits for its turn, and the frame says that the new one is unread.
If the device was read before that frame left, it said no such thing. The server then waited for a second reply, which was not coming.

**Fix.** Any reply of the sample before ends a real device's probe, so a round that needs the next asks again. What counts as evidence is unchanged.

**Test.** `TestProbeThatGotTheSampleBeforeIsSentAgain`.

**Left.** Exact sums over [several moving meters on one line](bug-new-real-device-on-a-slow-link.md) are another matter, which `exact-sum-on-a-busy-line` shows: about 30% are refused.
A reply speaks of one instant of the server's clock. Where the doubt about the station's clock is longer than a read, no such instant near the reads has one known sample for each meter.
Choosing the instant on the station's clock might cure it for a question about one station. That changes what evidence means, and was not tried.
