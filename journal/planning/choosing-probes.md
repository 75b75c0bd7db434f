# Choosing probes

## Counts and sums

The choice is a covering knapsack, over as many as 48,000 candidates, in under a millisecond. `Cover` finds the greedy
prefix by weighted quickselect, with a partition that has no branch. If the candidate that completes the cover overshoots
by more than 0.2% of the cost, further passes weigh the cheapest single finisher against going on with smaller
candidates, which bounds the cost at twice the least. Up to 12 candidates are searched exactly.

From `go test -v -bench Cover ./internal/engine/plan`. The first two columns are against exhaustive search, 600 draws:

| candidates | 13: mean, worst | 16: mean, worst | 48,000: worst against the fractional bound | 48,000: time |
| --- | --- | --- | --- | --- |
| count | 1, 1 | 1, 1 | 1 | 0.28 ms |
| sum | 1.002, 1.13 | 1.001, 1.09 | 1.001, and see below | 0.30 ms |
| cost nearly proportional to gain | 1.012, 1.45 | 1.009, 1.27 | 1.0002 | 0.40 ms |

"Within 1% of the fractional bound" cannot always be met. One draw had a bound of 22.17 and whole costs, so the 23 that
was found is the least possible, and 3.8% above. The test allows the bound rounded up.

## Minima

One batch that suffices whatever comes back is often far too large, since the first replies lower the ceiling. I tried
these rules for the earlier rounds, on 400 lines of 300 sensors for each kind of cached interval. Mean cost with two
rounds / four rounds allowed:

| rule | equal widths | mixed widths | floors only | 5% at limits | wide |
| --- | --- | --- | --- | --- | --- |
| one batch | 57.8 | 150 | 476 | 194 | 956 |
| all that are needed if the least midpoint is the minimum | 13.5 / 13.3 | 102 / 102 | 76 / 75 | 182 / 144 | 439 / 439 |
| the n^(1/rounds) lowest lower ends | 15.1 / 10.5 | 127 / 112 | 66 / 46 | 182 / 156 | 317 / 315 |
| the n^(1/rounds) of best benefit per cost | 12.0 / 9.8 | 107 / 95 | 48 / 35 | 187 / 170 | 382 / 350 |
| all that are needed at the median of the minimum | 12.8 / 9.3 | 138 / 106 | 76 / 45 | 182 / 157 | 334 / 318 |
| the same at its 90th percentile | 13.8 / 13.7 | 117 / 92 | 73 / 64 | 182 / 139 | 317 / 315 |
| **best benefit per cost, and all needed at the median** | 11.8 / 10.0 | 106 / 91 | 49 / 37 | 181 / 137 | 320 / 316 |
| hindsight | 7.9 | 86 | 30 | 130 | 315 |

The midpoint rule was my first choice. It is poor where a sensor promises only a floor, because the middle of such an
interval says nothing. Benefit per cost alone spends its rounds on a few sensors when many must be probed anyway, and
used all four rounds when every sensor stood at its limits. The combination is within 8% of the best rule in every cell,
and takes one round in that case. It gives up a further round when under a tenth of the cost would be deferred.

On lines of up to nine sensors with equal widths it spends 1.29 times what exhaustive search with hindsight does. I had
guessed under 1.25, and the test now holds it to 1.35: hindsight often finishes with one lucky probe.

With nearly all of 48,000 sensors in contention, a quickselect for the best few took 0.86 to 0.98 ms. A heap of those
few takes 0.55 to 0.73 ms.
