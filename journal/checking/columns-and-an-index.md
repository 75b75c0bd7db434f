# Columns and an index

## The problem

A count over 48,000 sensors with a threshold that had not been asked before took 2 ms, and a sum with a new selector 13 ms.
A flat scan of that many intervals takes about 0.1 ms. All times here are from four cores of a busy virtual machine, where the same run can differ by half.

We first profiled replays of a 100,000-sensor grid, with nothing but new questions.

| planner's time for one question, ms | new count, 500 a second | new sum, 20 a second |
| --- | --- | --- |
| the first read of all parts | 1.07 | 2.6 |
| reading parts again as vouches and replies come | 0.29 | 1.4 |
| finding candidates for probes | 0.15 | 7.4 |
| all | 1.67 | 13.5 |

So the two had different causes. What rounds remembered of a count was kept for each question, so a new threshold began from nothing.
A sum judged all 48,000 sensors, at several cache lines each, in order to probe a few hundred.

## Counts

| option | for 48,000 sensors | outcome |
| --- | --- | --- |
| Two columns of floats, scanned | 137 µs, in a separate program | Too near the target by itself. |
| 1,024 buckets by value, moved by each frame | 24 µs, and 0.125 µs for each move, in that program | Not built. |
| One word for each sensor, scanned | 33 µs for the words, and about 100 µs with the checks of each part | Chosen. |

Buckets lost on argument, and not in a trial. An interval depends on the instant: each station's sample ends at its own time, and its sensors then widen by their rates
although no frame has come. So each sensor would move twice a second, on every server, whether or not anyone asks. Rounds also speak of different instants at once.
Each part would still need its check for a changed station, and for a need of vouches that the gateways have not heard of. Buckets could therefore save only the 33 µs.

The index (`planner/index.go`) has both ends of an interval in 31 bits each, so one addition compares both with a threshold. A part is drawn again by the first count that finds it changed.
It replaced the memory of each count, and the store's second counter of changes, which only that had used.

Three things were less obvious.

- Bands often end exactly on a threshold, because the policy puts them there. So the ends are rounded outward to a grid that holds round numbers, and equality is exact on it.
- A count also tells the gateways how often each station must vouch, which depends on how near its sensors are to the threshold. The keys are widened by the distance within which that would be news.
- Our first index left out a sensor whose latest sample was later than the round's. The benchmark never showed that. A real server that is behind speaks of instants 200 ms old,
  and lost part of its index just when it needed it. Reading the older cell took it from 21% to 32% answered at 3,000 counts a second.

With the index in place, a fifth of a count went on looking through all parts for unreachable sensors. Each set now keeps a list of its troubled parts.

## Sums

`planner/bargains.go` ranks the sensors by cost over width, from two small columns, and judges them cheapest first until the plan has half as much again as it needs.
The risk of a late reply can only raise a price, so no cheaper sensor is missed. That took the finding of candidates from 7.4 to 4.6 ms in the replay, of which 2 ms was waiting for cells. Those are now prefetched.

## What we meant to delete, and kept

We expected the caches and the prefetching to be needless. Each row is the planner's CPU time in a 45 s replay of `day`.

| build | seconds |
| --- | --- |
| before | 11.5 to 14.3 |
| before, without prefetching | 13.3, against 11.5 at the same time |
| before, without any memory of earlier rounds | 26.6, against the same |
| with the index and the ranking | 8.1 |

So prefetching stays, and so does the memory of recurring sums. The sketches stay too: they are the flat column from which keys are drawn.
Selectors are still lists. A sum through a bitmap took 87 µs against 34 µs for a plain column, and nearly all the time of a real one goes elsewhere.

## Replay did change

We had hoped for identical reports. But the old memory of counts was not neutral: it outlasted frames that a fresh read takes in. Switching all memory off in the old build moved `day`'s field cost from 7,144 to 7,221.
The new build gives 7,202. On a seed that we had not used, with 20,000 sensors for 70 s, all runs were valid:

| workload | field cost before | after | p99 of 200 ms counts, mins and sums before | after |
| --- | --- | --- | --- | --- |
| `day` | 1,828 | 1,820 | 100, 106, 101 | 96, 105, 100 |
| `adhoc` | 8,448 | 8,449 | 121, 107, 97 | 121, 104, 98 |
| `storm` | 1,428 | 1,432 | 87 | 83 |
| `tail` | 6,594 | 6,588 | 172 | 172 |
| `failover` | 2,681 | 2,540 | 193 | 193 |

Two tests stand in for identical reports. A slow twin asks the store about each sensor in turn, and must give the same tally and the same needs for vouches, on random fields with stopped clocks, jumps, breaches and deadbands.
And the simulation checks every short cut against the store.

The twin was at first looser than the test that it replaced. It did not compare the size of the terms, which bounds the rounding, and did not check that any short cut had been taken. It now does both.
The reader may date its oldest sample up to 100 ms later than the twin does, and up to 500 ms earlier, where the old test allowed 500 ms each way. An earlier date only overstates an age.
After a station's clock has stood still, which the old test never tried, it may be earlier by that stop and 100 ms. We tried 100 ms both ways, and some counts were up to 200 ms earlier. We did not trace why.
Of 300 seeds, one still fails that bound, and we left the bound as it is: with `-twins 300`, seed 201 dates a sample 777 ms early.

## Where the time goes now

These are milliseconds in `BenchmarkNewQuestion`, from three runs of each build in turn. [The manual](../../docs/performance.md#new-questions) has those of a quieter machine.

| question and sensors | before | after |
| --- | --- | --- |
| count, 48,000 | 1.00 to 1.26 | 0.17 to 0.24 |
| the same with probes | 1.18 to 1.51 | 0.41 to 0.64 |
| sum, 48,000 | 2.3 to 3.5 | 1.9 to 2.0 |
| the same with probes | 7.8 to 10.0 | 4.7 to 5.8 |
| max, 48,000 | 2.2 to 3.9 | 1.9 to 2.8 |
| count, 480,000 | 10 to 14 | 4.1 to 4.3 |
| sum, 480,000 | 29 to 45 | 19 to 27 |

The targets were 0.15 ms for a count, 1 ms for a sum, and 3,000 new counts a second on a real server. All are missed: it is valid at 1,000 a second, and answers fewer than that when it is asked 3,000.

- A count that needs no probe spends two fifths of its time in the index, and most of the rest on the parts that have changed or await a vouch.
- One that needs probes spends about 40% on reading awaited parts again. Any probe of a station, by any round, has the whole part read. Reading only its unsettled members is the next thing to try.
- A sum spends a third on the 7% or so of parts that await a vouch, since each of their sensors is judged. Nearly a third is waiting for cells, and a seventh is laying out the new set.
  A round that is already narrow enough does not need those judgements, but the policy's notes use them.
- On a real lone server that shared four cores with its field, frames and the pricing of 18,000 pushes a second took a sixth of the engine. Sorting the waiting lanes took a tenth.
  Parts near a boundary between samples were a large share of the reads. Those have no index, and a busy machine's clock check leaves more doubt.
