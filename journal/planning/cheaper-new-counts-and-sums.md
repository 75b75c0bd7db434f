# Cheaper new counts and sums

## The problem

A lone server was offered 3,000 new counts a second over 48,000 sensors, each to within 100. It answered 53%. A profile had three things that the planner's own benchmark lacks or hides.

## The changes

These are single runs on four cores of a shared machine. **Its speed moved by a third and more from minute to minute,** so only large differences count.

| change | what it gave |
| --- | --- |
| **A query that waited at the gate speaks of its arrival.** The gate had undone the rule that a planner which is behind finds its evidence there. | With the next, 97% of the counts were answered. New sums rose from 554 to 944 a second. |
| **The index is compared with the cut 1,024 keys at a time,** by SSE2. A loop over each part's ten keys ended where the processor could not foresee. | Alone, the benchmark's count fell from 0.166 to 0.138 ms. |
| **A large count allows for the worst recent check of the clock.** Each low guess had hundreds of rounds read again, and took the index back and forth. | Two runs in a row on a busier machine answered 55% without it, and 95% with a first form of it. |
| **Large sums share the tallies of parts that await a vouch.** For a flood's first 6 s, stations have no standing order, and a sixth of the parts are such. | In those seconds the sums rose from about 300 a second to 700. |

**No run of 3,000 counts a second was valid.** The best answered 97%, and the last, on the busiest machine, 62%.
In the planner's benchmark, three alternating pairs gave a new sum 1.06 to 1.17 ms, against 1.53 to 2.39 for d92c87f0. That is 0.49 to 0.69 of the time, where the target is 0.53.

## The roofline

A count's keys are 384 kB and its parts 300 kB, which one core's cache gives in about 20 µs. The pass takes about 60.
The rest of its 300 µs on a real server is some 120 parts that straddle the threshold and await something, at 1 to 2 µs each.
A sum reads three cache lines for each of 4,800 parts, which would take 0.1 ms. Laying out its set takes 0.2 alone.

## The curves

The check of offered load ran three times on 32 quiet cores, with five sites side by side. **That was before the last row above, and with the first mistake below.** Cells give answers a second.

| | d92c87f0's best | a base rate | 2 times that | 5 | 10 |
| --- | --- | --- | --- | --- | --- |
| counts | 1,921 to 2,500 | 6,000 | 2,811 to 3,110 | 3,220 to 3,772 | 2,575 to 2,969 |
| counts, divided | 141 to 1,478 | 3,500 | 1,232 to 1,785 | 1,098 to 1,414 | 899 to 1,526 |
| sums | 40 to 42 | 1,100 | 527 to 692 | 563 to 684 | 543 to 624 |
| sums, divided | 40 to 41 | 800 | 525 to 631 | 552 to 676 | 486 to 625 |

The base rates were set for a quicker machine, and are 1.2 to 2.5 times the best. The others had 99.1% or more, and no reply was late or untrue.
Sums kept 90%, 90% and 75% of their best in all six curves. **Counts did so in none:** their worst levels kept 62 to 89%, in no fixed order.
The check also wants 90% at the two levels below, so it passed only one curve of twelve. The final code has had no quiet run.

Before any of these changes, one pass on a quiet machine gave divided counts 2,460, 2,435, 2,630 and 2,574 at 1, 2, 4 and 10 times their best.
So I believe that the scatter is the machine's and the field's, and is no fall with load. That is not shown.

## New sums that came to need probes

After about 22 s, a divided site's loose new sums fell from 600 a second to 80. It was no regression, since d92c87f0 answers 40 at best. Nor was it the division: an undivided site fell from 870 to 240.

The bands had widened until they filled the accuracy. From then on every sum made a plan, which takes three to eight times as long as a reading. Three things kept it so.

1. Each sum had another set, and so was a demand that would not come again. None put a price on width.
2. With no price, a band reaches from one threshold of the counts to the next. Those took 7 on average, where the tables say 1.5. A sum's lean can make up for a factor of 2.7 at most.
3. A price aims to leave the last of the width to probes. One probe is enough to make every sum in hand plan.

Large new sums that are alike now share a demand, once 16 have come with no gap of a second (`shaped/pool.go`). It always pays a little, and fills only four fifths of the usual width.

These are single runs on a busy machine, of `internal/lab/offered` with a longer flood and a narrower accuracy. The server has two cores and four partitions, and is offered 1,000 sums a second, each to within 4 a sensor.
Each row adds to the last.

| | answers a second at first | from 21 s on | probes for each answer then |
| --- | --- | --- | --- |
| before | 380 to 540 | 54 to 73 | 39 to 44 |
| one demand | 450 to 560 | 65 to 87 | 21 to 36 |
| a price, whatever the tables say | 310 to 430 | 50 to 61 | 1 to 8 |
| **room to spare**, on seed 9601 | 370 to 480 | 420 to 580 | 0 |

Undivided, the answers stayed between 650 and 920 for the 21 s that were watched. With an accuracy of 0.5, they were 440 to 630 from the sixth second on, against 33 to 52. That run was before the last change to the least price.
Replays of `selectors` and `site` at full size printed the same as before.

## Mistakes, and what is left

- I first kept every round from taking the index back to an earlier sample. In a divided site a flood is always behind the other callers, so each of its counts read those parts in full. Now only a second reading is kept from it.
- A flood of sums whose sets are not alike, or that have weights, still makes a plan for each once it needs probes.
- The tables mislead a recurring loose sum in the same way. In the second row above, which stands for one, it went on sending about 2,500 probes a second. Mending that moves every price, so it needs a study of its own.
- The flood of `internal/lab/offered` lasts 13 s, which is too short to show any of this.
