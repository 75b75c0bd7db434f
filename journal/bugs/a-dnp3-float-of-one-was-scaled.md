# A DNP3 float of one was scaled

**Found by** a tester who read [the last fix](a-dnp3-comparison-took-too-little-for-proof.md), on real processes.

**How it showed.** An outstation had floats in kW and integers in hundreds, and its source had `scale=100` and no `type`. A load of exactly 1.0 kW was answered as 100, and then 0.9 as 90. The release gave 0.

**Cause.** The last fix distrusted only small floats with a fraction. But 1.0 agrees with the integer 0, since both can come from 0.99999999. And the range between two agreements was then used with its fractions.

**Fix.** Until a float of 100 or more has agreed, a scale or offset is applied to nothing but the integer itself. A small float counts only if it equals its integer, and a range of such floats covers only whole ones. So until then a reading is the release's, or unknown.

**Turned down.** Never to scale a float would be simpler. But 412.97 kW with `scale=1000` would again be answered as exactly 412,000 W.

**Cost.** With a scale, a small fraction between two whole values that agreed is now unknown too, as the manual already said.

**Tests.** `TestNoRunOfSmallValuesHasAScaleAppliedToAFloat` failed for each of its three scales and three roundings. The find is known/mended/dnp3-float-of-one-is-multiplied-by-the-integers-scale.case.
