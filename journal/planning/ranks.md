# Ranks: topk, bottomk and quantile

## The problem

An operator who hears that 130 transformers are hot asks for the hottest ten. The only way was `max(temperature) by (id)`, which probed 4,178 of 4,800 sensors, and failed above 10,000.
The aims were that a recurring `topk(10)` costs at most three times a `max`, and a quantile at most twice a count at its value that is as exact.

## One rule for what is enough

The value at a rank does not change if every interval is cut off at the edges of a window that holds it. So it is known to within a width once no interval has more than that width inside the window.
A min is the case of rank 0, where this is TRAPP's rule. It needs no sensor but the one being judged, so a coordinator only has to send the window.

For a `topk`, the window runs from the far end to the k-th best of the near ends. The same test then covers all three claims of an answer: the listed widths, the bounds, and that nobody left out is better by more than the accuracy.
No other choice of k sensors could pass where that one fails.

The first version used a quantile's bounds as its window. But an interpolated quantile is made of two values, which both lie outside those. The first simulations refused four hurried queries for that.
A seeded test now draws any hidden values, sends one batch, and demands an answer or a good refusal.

## A tally that joins

| option | why not, or how |
| --- | --- |
| Send every interval. | It would be 15 MB for each report of 480,000 sensors. Not built. |
| Ask for counts at trial thresholds. | Each step of the search costs a hop between servers. Not built. |
| Sorted ends, rounded outward, in detail only within a focus. | Chosen. Each list has at most 258 steps, so any report gives true bounds. One more hop sharpens it about 85 times, and a recurring question keeps its focus. Ends are exact before a refusal. |

A lone planner makes the same order and calls the same functions as a coordinator, so the logic exists once. Parts are still tallied as for a min, which supplies all the waiting, moving and blaming unchanged.

## What a quantile costs, and why

All figures are field cost against that of the count, with one query a second, a deadline of 1 s, and an accuracy of 2% of the range that holds nine values in ten.
The count may miss as many sensors as lie within that accuracy. The four hardest of eight tuning sites were used, and each figure is the geometric mean and the worst of them, for the median.

| terms | mean | worst |
| --- | --- | --- |
| A min to the sensors above the level, and a max to those below (commit 4df4d517) | 2.74 | 4.44 |
| Both bars as thresholds | 2.34 | 3.19 |
| The planner tries 41 places for its bars, and not 17; bars at 0.48 of the accuracy; the min and the max count as rarer | 2.10 | 2.66 |
| The level jumps 0.15 of the accuracy ahead when it moves | 1.96 | 2.46 |
| Sensors of cost up to 3 pay a bar's full price; among many sensors, spares replace the window | 1.93 | 2.30 |

**Wrong guess: a band as narrow as the accuracy is free.** That is so only if all bands are. Among one-sided bands, a narrow one that straddles a bar helps neither side. The same 240 sensors were probed in every round, and each took the same band again.

**Wrong guess: a quantile has a count's slack.** Of n sensors, n − r need floors above the lower bar, and r + 1 need ceilings under the upper. That is n + 1 duties. Each sensor that does neither must be paid for by one that fits between the bars.
A count that may miss 300 sensors leaves its 300 noisiest alone, and a quantile cannot. So it costs about what an exact count does, and more for following the value as that drifts.

**The planner must be able to find the policy's bars.** With coarse steps it chose bars a little inside the place where hundreds of bands ended, and probed those bands for ever.

These did not help:

| change | result |
| --- | --- |
| No min or max at all, with weak thresholds further out | 1.80 at a deadline of 1 s. But far bands then reach right up to the bars, and at 200 ms it was 4.15 against 2.70. To try it, leave quantiles out of `claims.extremes`. |
| Every sensor pays a bar's full price | 2.18 against 1.93 |
| Aiming at 0.7 of the accuracy to leave room for late sensors | On one site at 200 ms, 22 times the count against 13 with similar terms. No band ends at such bars. |
| Jumps of 0.22, or moving the level sooner | 2.07 and 2.00 against 1.93 |

`topk(10)` needed no tuning: it cost 1.00 to 1.13 times a max on those sites, where vouches are most of both.

## Sensors that move together

On the first run of twelve further sites, one whose commonest quantity is frequency had 10 bad refusals in 178 queries. When the grid's frequency moves, every guess is wrong in the same way.
The round found itself one sensor short, probed two, and did so again for 700 ms, by when its slow sensors were out of reach. After six batches a round now stops trusting its guesses with the sensors that cannot wait.
That left one bad refusal, as an exact count has there. So that site and one other, which checked the cost, are no longer unseen for this rule.

That site still misses both aims, at 3.6 times a max and 3.1 times a count. I guessed that its many ties all took narrow bands, and capped those. It changed nothing; most of the cost is pushes.

## Speed

Planner time for a question over 48,000 sensors, on a busy machine:

| change | new quantile | recurring quantile | recurring `topk` |
| --- | --- | --- | --- |
| first version, with guesses kept between looks | 12.6 ms | 3.5 ms | 4.3 ms |
| no guesses until there is a focus | 5.9 ms | | |
| recurring rounds recall parts, with their sifting and guesses | | 2.6 ms | 2.2 ms |

A max took 2.3 to 2.9 ms when new, and 0.9 ms when recurring. What remains is mostly the sensors that await a vouch, which an order visits at every look, and the copying of recalled terms.

## What remains

- A quantile that blockers refuse must tighten both of its ends in every round, and no band is shaped for those. At 200 ms, on sites where 4% to 20% of sensors are too slow, it cost 3.4 to 5 times the count.
- A count lets rates stand in for vouches far from its threshold. A rank, like a min, asks every station each sample. Where stations are small, that alone can double the cost of a high quantile.
- Reading ahead for a quantile keeps every slow on-demand sensor within the accuracy, and not only those near its value.
