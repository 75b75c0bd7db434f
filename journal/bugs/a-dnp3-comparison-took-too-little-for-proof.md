# A DNP3 comparison took too little for proof

**Found by** the check of the connectors, on real processes, in two forms.

| how it showed | cause |
| --- | --- |
| An outstation had integers in hundreds of kW, and its source had `scale=100`. A load of 0.9 kW was answered as exactly 90. The release gave 0. | The float 0.9 agreed with the integer 0, as it would at any coarser scale. |
| One point had no float, so the outstation refused the read of floats. All its neighbours lost their fractions. | A float that was missing from a shared reply was taken not to exist. |

**Fix.** With a scale or offset, a float under 100 that has a fraction is neither evidence nor a reading, until larger ones have shown what the scale is of. Floats in hundreds give the same bytes at 90 kW, so no exact answer is safe there.
A point has no float only if it was refused alone, or given as an integer. The others are asked for by halves. An outstation that calls the object unknown, gives no float at all, and refuses its last point alone too, is spared that search.

**What it deleted.** The rules for noise that could meet a scaled integer: the steadiness of two floats, and the second integer that had to agree. Such a float is now simply not used. Scattered points take several requests, where all the points were asked for again.

**Cost.** A source with a scale and true floats that stay under 100 is unknown until it gets a `type`. The release misread it by a whole count. One with coarse integers is unknown while it idles under one unit, until its first load on that connection. An outstation with no floats takes one more request on each connection, or about two for each point if it reports a bad parameter.

## Is there a mechanism that cannot misread?

This was the fifth cure, so we looked for one. A reading can be exact, take one request, or need no edit of its source, but not all three.

| mechanism | what it gives up |
| --- | --- |
| Read the integer, and widen it by a count | It never misreads, and would delete all this code. But no sound integer is answered exactly, a sum of 1,000 points is 2,000 counts wide, and 0.97 is of no use. |
| Read both forms in every turn | It halves a slow line, which [blinded one](comparing-dnp3-floats-went-wrong-in-three-ways.md#a-slow-line-went-blind). It still cannot say what 0.9 beside 0 means. |
| Demand `type` | Every such source is unknown at the upgrade, although most were read rightly. |
| Decide each point once, and keep no range | One agreement at a small value, or where a shifted scale crosses its float, then misreads every larger value. |

So the comparison stays. The second row is what it does wherever it has no range yet, and there a reading is always within a count of an integer of that turn.

**Tests.** `TestSmallFloatIsNotScaledUntilALargeOneShowsWhatTheScaleIsOf` and one of points with no float, which a wider table has replaced. Both finds are cases in known/mended. The first demanded an answer of 0 at once, and now allows a refusal until the first load.
Both fixes were incomplete: see [the search](a-dnp3-point-was-judged-by-its-neighbours.md) and [the small float](a-dnp3-float-of-one-was-scaled.md).
