# A dead RTU's markers filled its line

**Found by** the check of the polled connectors.

**How it showed.** A gateway confirmed markers for a dead RTU with six points that have `ask=read`. Its sound neighbour was answered 7 times of 252.

**Cause.** Each point sent its own marker, waited 15 s for it, and rested alone, for a minute at most.

**Fix.** A marker that gets no reply counts against the whole RTU, which then rests as one, and gets the short wait.

**Test.** `TestDeadRTUWithManyPointsTakesLittleOfTheLine` has 30 points.
