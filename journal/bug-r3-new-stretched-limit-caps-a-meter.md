# A stretched limit capped an on-demand meter for a minute

**Found by** a later check of the core. A meter with a max of 400 was shown at 450, and then rose to 700. A sum of 900 went on being "not over 750", and the meter was not read.

**Cause.** A sensor that is out of range stands at its limits, stretched to its last reading. A periodic one reports each further step by itself. An on-demand one does not, and nothing asked it, since the stretched limit settled the question.

**Fix.** A false limit bounds nothing between reads, just as a false rate does. So such a sensor is read each period until it is back, by the same code. The test is `TestSensorOutsideItsLimitsIsFollowedUntilItIsBack`.

**Cost.** One read a period for as long as it is out of range and replies.
