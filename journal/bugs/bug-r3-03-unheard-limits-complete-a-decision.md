# An unheard sensor's limits completed a decision

**Found by** the check of the core's fixes. One meter read 200. Another, declared to stay below 400, read 700 and had not been heard yet. "Is the sum over 650?" was answered `no`.

**Cause.** A verdict was withheld for an unheard sensor only if the limits of all the sensors settled it. Otherwise a periodic sensor was not awaited at all, and one on demand for only half the deadline.

**Fix.** Each group of a deciding round counts its unheard sensors, and a partition reports them. `Goal.RestsOn` withholds a verdict that some reading of theirs could overturn. That covers sums, averages, counts, extremes and quantiles.
The round goes on meanwhile, so a verdict that the other sensors prove leaves at once, and one that was withheld leaves as soon as its sensors are heard.

**What was replaced.** A first fix held decisions on sums back before their round. That left a quarter of the deadline for the probes, and could not serve a max, where the verdict decides which limits matter.

**Tests.** `TestUnheardLimitsCompleteNoDecision`, which failed first, and `TestUnheardMeterHoldsUpNoVerdictThatOthersProve`, each on a whole and a divided site. `TestVerdictRestsOnlyOnTheLimitsThatCouldOverturnIt` has the arithmetic.

**Cost.** After a start or an edit, a decision on a sum is unknown for up to 5 s if one of its sensors is dead. The first decision about a periodic sensor that has not been heard probes it once.
A silent partition counts as unheard until it is lost, unless the same question has lately found all its sensors heard.

**A regression.** The tester of this fix added a silent meter with a period of a minute, and a decision was unknown for 44 s. A sensor was given up 5 s after its latest probe, and each round sent another.
It is now 5 s after its first. The test is `TestSlowMeterThatIsNeverHeardHoldsUpAVerdictOnlyBriefly`.
