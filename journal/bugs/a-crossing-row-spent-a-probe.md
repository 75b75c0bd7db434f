# A crossing row spent a probe

**Found by** seed 109092008403 of the simulation, which the last round had left failing and untraced.

**How it showed.** A healed site refused a quantile with three quarters of its deadline left. One sound sensor stood at its limits.

**Cause.** Its probe asked for samples 23 and 24. A row with sample 24 alone came first, and counted as the reply. The sensor had then told all that it could, and nothing moved the round from sample 23.

**Fix.** A round moves on if such a sensor has no evidence of its instant, and has some of a later one. We did not make the probe wait for a second row, since the first may be all that the station has.

The seed had begun to pass after other changes, which only altered its run. So we traced it, and tried the fix, on the last release.

**Tests.** `TestRoundMovesOnToARowThatBeginsAfterItsInstant`. `TestHealedSiteAnswersDespiteACrossingRow` keeps the seed.
