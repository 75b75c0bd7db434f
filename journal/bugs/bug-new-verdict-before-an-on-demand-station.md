# Limits gave a verdict on on-demand sensors whose station had yet to connect

**Found by** a check of the core.

**How it showed.** A meter with limits of 0 to 100 read 150. In the seconds before its station connected, `max(load) > 120` was answered `no` if the meter was read on demand, and refused if it was read each period.

**Cause.** The rule that withholds such a verdict passed over on-demand sensors. Their own wait, for a read, ends at half the deadline.
For either kind, a station that connected after that half also ended the withholding, before anything had been read.

**Fix.** The rule covers every sensor of a station that has yet to connect. A query that has met one keeps waiting until the sensors are heard, and is refused if they are not.

**Test.** `TestLimitsGiveNoVerdictUntilAStationHasConnectedAndHadTimeToRead`.

**Cost.** Such decisions are refused for up to 5 s after a start, as those on periodic sensors were.
