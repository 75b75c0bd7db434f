# An aged answer went back on a fresh one

## The problem

One caller asked about a counter that only rises. It got 1506 to 1507, and 65 ms later, with `max_age_ms`, exactly 1505. Each was true at its own instant, but the second went back on the first.
An independent test on real processes found 5 such in 16,605 aged answers, with no fault.

A sensor that had only been vouched for since the instant was stretched to overlap its newest band. We took the newest for the strongest evidence. It is not, once a band slopes and is narrow only on its beat:

| sample | evidence |
| --- | --- |
| the instant | 257 |
| the next, on the beat, which a fresh query was shown | 258 to 260 |
| the newest, off the beat | 257 to 265 |

A pattern, which swaps between two values, does the same.

## The fix

The interval now overlaps the sensor's evidence of every sample since. The store has all of those, since it keeps more samples than the longest age.

| the rest of the kind | |
| --- | --- |
| A sensor that has reported since | Its interval holds the newest, and so a true value that is newer than any shown. |
| An instant that rests on a rate | That holds the true value of each sample in between. |
| The short cut of counts | It had the same gap, and now looks at the cells in between. |
| Parts that a lane keeps | Any vouch ends them. |
| Partitions | They read through the same view. |

## Why nothing saw it

The simulation's judge compared a term with the store's newest band, as the code did. So it shared the mistake.
It now remembers what each reply showed of each sensor, from any server, and holds later terms to that. The usual aged search then failed on the old code in one seed of 90, and 270 new seeds passed on the new.

Two scenes of rising counters were written to show it, and neither did. So the fixed tests are of the store, and a planted bug shows that the search still finds it.
