# Bug 44: answers that were owed were refused while the field was faulty

**Found by** the project's own replays. The second check of the core found the flood below.

**How it showed.** With 5% of the field slow or cut off, about one generated site in ten had a class with under 99% good replies, even in replay.
On `--case site --faults --seed 9113`, sums with a 5 s deadline were refused when a link slowed.
And a recurring 5 s sum over 1,000 real meters sent 26 times the bytes that it did with `hurry`. On a link of 4 kB/s, two queries in three were refused.

**One cause.** A recurring question [waited for later vouches](waiting-for-later-vouches.md) to save field cost. A link that slowed during the wait left no time to probe.
A station that sends rows lists only its last samples, so after the wait the round's own was missing, and nearly every sensor was probed.

**Fix.** That waiting is removed, with the policy's allowance for it and their tests. `TestRecurringQuestionDoesNotWaitForALaterVouch` takes their place.

**Cost.** 45 sites with faults, at a scale of 0.05 to 0.1, replayed once each:

| | field cost | bad refusals | runs not valid |
| --- | --- | --- | --- |
| before | 1 | 69 | 6 |
| no waiting for later vouches | 1.087 | 52 | 3 |
| nor for pushes, unless a fault is spreading | 1.088 | 48 | 4 |
| no waiting at all | 1.097 | 48 | 5 |

The last two gained nothing that stood out from the noise, so they were not kept.

On the nine published sites, with all other fixes in too, field cost rose by 13% at the median, and by 0 to 39%.
The six outside cases at a scale of 0.2 stayed valid and within 0.3% of their cost, since their short deadlines keep stations vouching anyway.

**Tried and failed.** Letting a round wait only one sample for a station that sends rows, as the report suggested. The flood stayed, at 21 times.

**A second cause.** Outside site 308 refused at once, 3 s after its slow sensors had recovered. Their periods were 4 and 5 s, and a delay is learned only from signals.
A blocker with rare signals that is far slower than declared is now probed once a second, and waited for as long as its declared delay, as an on-demand sensor already was.
That cost nothing that showed, and left 41 bad refusals and 2 runs not valid. `TestSlowedSensorWithRareSignalsIsTriedInCaseItHasRecovered` shows it.

**Still open.** Site 319 is refused by a little in the first 2 s of a cut, and site 531 beside stations whose round trip is over half the deadline. Neither has been traced.
