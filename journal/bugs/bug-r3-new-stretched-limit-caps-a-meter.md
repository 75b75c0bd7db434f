# A stretched limit capped an on-demand meter for a minute

**Found by** a later check of the core. A meter with a max of 400 was shown at 450, and then rose to 700. A sum of 900 went on being "not over 750", and the meter was not read.

**Cause.** A sensor that is out of range stands at its limits, stretched to its last reading. A periodic one reports each further step by itself. An on-demand one does not, and nothing asked it, since the stretched limit settled the question.

**Fix.** A false limit bounds nothing between reads, just as a false rate does. So such a sensor is read each period until it is back, by the same code. The test is `TestSensorOutsideItsLimitsIsFollowedUntilItIsBack`.

**Cost.** One read a period for as long as it is out of range and replies.

## The meter also moved between its reads

A tester's record of the core had 12 replies that missed such a meter's live value by about 0.2. The limit was stretched to the read, but an on-demand sensor's truth is its live value.

The stretch now goes further on the side that was passed, by the rate over the read's age, two periods and the 5 s for which a rate may stand in for silence. After that it stays, like any unreachable sensor's.
We thought of widening it at each instant. But the stand-ins for lost partitions and the log know only limits, so each would have needed the same rule.

`TestLiveValueOutsideItsLimitsStaysInsideEveryReply` failed before. The cost is that such a refusal is wider, and that its bound is no longer the reading itself.
