# Each sensor's own numbers

Overload is relative to a nameplate, and `count(load > 1.2 * rating)` could not be asked. Users kept one question for each class of rating.

## Where a number is kept

| option | for | against |
| --- | --- | --- |
| a new kind of column, of floats | 8 bytes a sensor, and no parsing | a new stored format, and new cases in patches, digests, diffs, splits, backups and the check of edits |
| a label named `number:rating`, with one spelling for each value | all of those work unchanged, and no stored label can have a colon | each distinct value is parsed once for each inventory |

The second won. Its codes also turned out to be what the planner wanted: a real fleet has a dozen ratings, so a question's thresholds are a dozen entries found by code.

## Exact verdicts with no exact arithmetic in the loop

In floats, 1.1 × 47 is 51.7, but 1.1 × 50 is 55.00000000000001, and a count must not depend on that.

- **A count** is solved for the reading once, when the question is resolved. Each sensor gets the highest float whose decimal is on the low side of the exact threshold.
  Products of up to 15 digits need only float arithmetic. The loop then compares floats, as it always did.
- **A min or a max** was first meant to round each term outward. That makes an exact reading a term with width, which the planner would probe for ever and `accuracy: 0` would refuse.
  So terms round to nearest, and only the reply rounds outward. Under a decision, a term within a few floats of the limit is put on its exact side. Such a question's key includes its limit.
- **A sum** falls back on fractions near its limit, as before. With thousands of different divisors the common denominator has no useful bound, so those beyond 64 are divided out to 80 places, outward.
- **A quantile** between two scaled terms cannot be made exact from the terms alone. Within rounding of its limit, it is refused.

## Bands

A demand is kept in the question's own terms, so `1.2 * rating` is one threshold at 1.2, with one rate and one history. It is turned into a sensor's units only when that is contacted.
The alternative, one threshold for each rating, would have told each sensor of the other ratings' thresholds, and overflowed the 4,096 that a set remembers.

`internal/lab/bench/rated.sh` makes the same physical workload in both forms, so any difference is the price of the numbers. [The manual](../../docs/performance.md#each-sensors-own-numbers) has the figures.

Nothing was tuned. On the full grid the two cost 6,879 and 6,899 a second. A `topk(10)` alone cost 3,123 and 3,122, and a quantile 3,143 both ways.
Counts alone cost 11% more, all of it in vouches. The likely cause is that a station's vouches are spaced by its smallest margin over its largest step, which now belong to sensors of different sizes.
That was not tried. Three pairs of whole replays took 45 and 53 s, 54 and 61 s, and 91 and 89 s of a busy machine's processor, which includes reading longer numbers.

## Speed

Each row is for a count with a new factor, over 48,000 sensors.

| step | first way | second way | a plain count |
| --- | --- | --- | --- |
| the pass over the index | 0.80 ms, copying each member's cut beside its key | 0.19 ms, looking the cut up by the sensor's code | 0.21 ms |
| resolving the text | 0.77 ms, visiting every member for the limits | 0.009 ms, visiting one of each kind | 0.005 ms |

The copy was expected to win, since it keeps the loop to two streams. But a question that is asked once pays for the whole copy, and the table of a dozen cuts never leaves the cache.

## What went wrong

- The first `avg(load * share)` divided by two more than its sensors. Weighted sums had passed their allowance for rounding as a larger count, which was harmless while only sums had weights.
  Nearly every seed of the simulation showed it, and no unit test had.
- A demand kept its first members through an edit of labels, but took the new question's weights. A recurring `2 * sum(load{feeder="1"})` then read outside those weights
  once the feeder's first sensor had moved, and panicked. A sensor that joined a feeder was never priced either. A demand whose members have changed is now left to fade, and a new one begins.
- A decision that its blockers keep open sent no probes, so the verdict of its reachable sensors was `unknown` whenever their bands straddled the limit.
  They are now probed for their own verdict, once no blocker may yet be heard. On three replays of decisions under faults, that changed nothing in two.
  On `railway` the field cost rose from 1,843 to 1,858, and five more queries were answered.
- Two of 2,400 seeds gave a group a reachable part that was made of its own named blocker. A silent partition's sensor had the factor 0 and so was not named,
  and the refusal fell back on naming the sensors that were only unprobed. Such a group now has no reachable part.
