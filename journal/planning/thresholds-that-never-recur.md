# Thresholds that never recur

## The problem

A divided site answered only 730 to 1,120 [new counts a second](one-queue-for-a-divided-site.md), and two fifths of its time went on the field.
The policy kept up to 4,096 thresholds, and sent each contact those near the sensor, up to 120. They had to be priced, coded and weighed, although none would be asked again.
It also priced width as if every new threshold would probe every sensor that straddled it. These counts had slack, and hardly probed, so 48,000 sensors pushed 20,000 times a second for nothing.

## What was built

**Strangers** (`shaped/strangers.go`). After 128 scattered thresholds that do not return, new ones go in a small hash table, and become marks only if they are asked again.
The price on width is scaled by how often they have needed probes. Thresholds that recur, or that creep, end that state.

This replays 100,000 sensors in four partitions, with 500 new counts a second to within 500. The figures are from 20 s after the flood began. All were answered.

| | field cost a second | kB a second | p99 of counts, ms |
| --- | --- | --- | --- |
| before | 68,949 | 1,462 | 12 |
| no marks, and width at the full price | 64,921 | 565 | 12 |
| no marks, and at least 0.3 of the price | 37,002 | 350 | 12 |
| priced by the share that probes | 17,913 | 256 | 101 |
| by 4, 12 and 40 times that share | 19,248, 20,129, 22,275 | 287, 307, 346 | 91, 88, 86 |
| by 32 times | 21,371 | 332 | 83 |
| **and remembered for five samples** | 23,304 | 339 | 61 |

So a few counts now wait for a probe. Counts that must probe anyway cost 4 to 7% less, and their bytes fall by two fifths or more. That was tried at accuracies of 0, 60 and 100.
The output of small `day` and `adhoc` is unchanged, since their thresholds recur.

## Real servers

A lone server had two cores and four partitions. The field and the callers shared two more, where the case asks for four. The machine was busy, and **runs of one level differ by up to a factor of two**.

| new counts offered a second | answered, before | now |
| --- | --- | --- |
| 2,150 | 799, 650 | 1,031, 1,319, 1,058 |
| 4,300 | 915, 1,099 | 1,429, 1,371, 1,386 |
| 10,750 | 801 | 1,182, 889, 994 |
| 21,500 | 907 | 1,358, 732, 1,252 |

The others had 99.9% or more now, and none was late. The medians keep 100%, 72% and 90% of the best. **That does not show the targets of 90%, 90% and 75% to be met.** It needs quiet cores.

The 2,150 a second that was once measured for d92c87f0 did not repeat on these cores. Offered 538, 752, 968 and 2,150, it answered 535, 773, 650 and 79. From 752 on, its other callers lost over a tenth of their answers.

## Wrong guesses

- **The cheapest price for the field is not the cheapest for the server.** With it, offers and second looks took the time that the marks had taken. One real run each gave 1,002, 1,048, 1,147 and 1,294 answers at 1, 4, 12 and 40 times the share.
- **A threshold that creeps never recurs either,** but its marks tell where it goes next. The first version dropped them, which an old test caught.
- **A memory of 512 counts** is half a second in a flood, and bands take samples to follow. The longer one lowered the replay's p99. Real runs could not tell them apart.

## New sums and counts in the planner

Large sums now share each part's subtotal (`planner/subtotals.go`), with identical results. Over 48,000 sensors, three runs on a busy machine took 1.20, 1.65 and 1.45 ms, against 1.53, 1.50 and 1.84 for d92c87f0.
Two earlier pairs gave 1.99 and 1.94, against 2.39 and 2.38 without subtotals. That is about 0.8 of the time, and **the target of 0.53 is missed**.
Of what is left, over a third reads the parts that await a vouch, sensor by sensor, and a seventh lays out the set. Three cache lines for each of 4,800 parts, at 10 GB/s, would take 0.1 ms.

A new count takes 0.16 to 0.18 ms, as it did at d92c87f0. Half is the pass over the index, and half the parts that straddle. The index is about 700 kB, which is 0.07 ms at that rate.
So the reader would allow over 5,000 a second, and what limits a real server is its probes and the field. **3,000 real counts a second, to within 100, were not shown.**

## No running tallies

In profiles of five million sensors on nine servers, all the reading of new rounds was 12 to 13% of a server's time. The count's index, its upkeep and the sides of sensors were about 4%, or 0.13 cores.
A running tally could save only part of that, since every part changes with each sample. It was not built.
The wait for memory in `leads.stoodSince` is 2%, and would be cheaper to remove.
