# The spread

## The problem

Planners ask for the imbalance of a transformer's phases, which is the highest current less the lowest. Subtracting a `min` reply from a `max` reply is wrong, since they speak of two instants.

## Where it fits

| option | why, or why not |
| --- | --- |
| A third kind of tally, with six numbers | This was the first design. But over a hundred places in the planner and the coordinator ask what kind a question is, and the partitions' reports would need a new form. Not built. |
| A max with two sets for each group, one of them negated | The groups of a round share an instant. But they are settled one by one, so a decision or a percentage could not be judged. Not built. |
| A question that ranks | Chosen. Its `Order` already sorts terms by what they wait for, joins across partitions, and is aimed at with windows. Neither the planner nor the coordinator changed, and no message did. |

Each class of an order keeps three lower ends and three upper ones. The others are moved outward to the second, so the order is still true at every rank. The aim is a window on the highest term and one on the lowest, which share the width.
For bands it is told as a min and a max, each with half the accuracy, so it shares them with plain ones.

**A dead sensor cannot be both ends.** With 40, 45 and 70, and one sensor anywhere in 0 to 100, the spread is at most 70, where the bounds of a max and a min give 100. So each class also keeps the term that begins lowest. If that is the hull of all, the second ends are used.

**Rounding.** 50.001 less 50 is off by 2 parts in 10¹² in floats, which is more than promise 1 allows. Bounds are rounded outward, and worked out in decimals when that alone would refuse them, as sums are.
We first did that with fractions. An exact spread of each station then held the planner for 130 ms at a time, at 480,000 sensors, and took 681 ms in all. With aligned digits it is 8 to 15 ms and 221 ms, where a max takes 7 and 100.
Scaled readings are refused, since their own rounding would not cancel.

## Cost

These are replays of the built-in grid at a tenth of its size, on seed 8701, which nothing was tuned on. Each question was asked once a second, and every run was valid. About 415 of each figure is vouches.

| field cost a second | the spread | a max and a min, with half the accuracy | the same two in four partitions |
| --- | --- | --- | --- |
| All loads, within 4 | 419 | 419 | 420 and 419 |
| Loads by feeder, within 10 | 436 | 442 | 433 and 446 |
| Voltages by line, within 1 | 521 | 510 | 525 and 520 |
| The last, while 12 stations are cut or slowed | 547 | 535 | 554 and 547 |

Under those faults it was refused as often as they were. An exact spread by feeder had 3 and 1 bad refusals in 58, whole and divided, beside 1 and 1 for a min and 10 and 8 for a quantile.

A recurring spread of 48,000 sensors takes 1.7 ms of the planner, and of 480,000, 29 ms. A max takes 0.6 and 11. It visits every term, which it need not for a part that lies between the ends. That was not tried.

## Checks

- 1,500 new seeds of ten kinds passed, with 384,000 replies. In those seeds, the unscaled questions that are not counts or sums are spreads. After the change to digits, 250 more did.
- Two wrong bounds that we put in by hand were caught within five seeds of a kind. An aim that gave one end the whole width was not, since probes mostly overshoot.
- The bounds equal those of all pairs on 20,000 random orders, and exact answers equal Prometheus's `max - min`.
- A new server beside two of d92c87f0 answered it on a small site.

The checker makes no allowance for skew between field machines in a spread, so it could convict a true one on separate machines. The second checker, in `audit`, cannot read it. No generated workload asks one.
