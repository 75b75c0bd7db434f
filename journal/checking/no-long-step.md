# No long step

## The problem

One goroutine applies frames, sends beats and plans. At a million sensors one step of a round took up to 930 ms, and peers suspect a server after 40.
A server that was asked one large question therefore stopped answering all the small ones.

## Options

| option | for | against |
| --- | --- | --- |
| Plan on other goroutines, from published copies of the evidence | More cores. | Plans write probes into the store, and the simulation would no longer run the real order of events. Partitions already give more cores. Not built. |
| Make each round a state machine | No new mechanism. | A look reads, plans, sends and reads again, several calls deep, and each loop would need its own saved place. Not built. |
| Run a large step as a coroutine | The code stays as it is. One side runs at a time, so a seed still gives one run. | Each loop must expect the store to change under it. Chosen. |

Loops count their work in sensors. After each 2,048 the step looks at the stopwatch, and pauses if large rounds have had 1.5 ms of the tick.
A pause is sound for the reason that a later look is: what was read of a fixed instant stays true. A step is abandoned if the clock has stood still, the inventory has changed, or nobody waits for it any more.

A third of the simulation's seeds use pieces of one to four sensors, so that small sites pause wherever large ones can.

## What went wrong

- A reply's lists were read after its bounds, and would not have added up. They now come from the intervals that were tallied. We foresaw that one.
- The simulation found its twin, which we had missed. A sensor that was heard during a pause was neither in a refusal's reachable part nor among its blockers.
- It also found a crash, when a coordinator closed a round whose opening had paused.
- A new coroutine for each step cost 80 µs for each count, all of it in growing stacks. The last one is now used again.
- The longest pieces that were left were not loops of ours. They were `append`, copying lists of megabytes.

## Results

The planner's longest tick in CPU time, for one question over 480,000 of a million sensors, in `BenchmarkLongestTick`:

| question | before, ms | after, three runs at once |
| --- | --- | --- |
| an exact count | 43 | 4.5 to 5.4 |
| a sum that probes most sensors | 317 | 21 to 28 |
| an exact max | 114 | 1.9 to 2.1 |
| sums of 10,000 stations | 76 | 6.9 to 7.7 |
| a count with `list` | 195 | 2.0 to 5.1 |
| a sum with `explain` | 132 | 7.7 to 9.6 |

The sum took 2.3 and 2.5 ms with the garbage collector off, and 3.6 and 24 ms in two more runs with it on. So its long ticks are probably the collector making the goroutine help. We did not prove that.

We also ran a real lone server with a million sensors and 100 new counts a second beside 240 small questions. It shared four cores with its field, which lagged, so no run was valid.

| | before | after |
| --- | --- | --- |
| longest step under load, ms | 77 to 299 | 25 to 82 |
| queries answered in 70 s | about 2,000 | about 13,000 |

With eight partitions the longest step was still 33 to 84 ms, and up to 400 ms during the cold start. On so busy a machine the metric errs high, since a step that changes threads counts in full.
Timing each phase on its own thread, in one partition, gave at most 10 ms for planning, 18 ms for applying frames, 20 ms for sending orders and 6 ms for pricing.

## Still over 5 ms

The target of 5 ms for every step is missed. These are not in pieces, or their pieces are too large:

- Frames are now applied in bounded batches, but up to 4,096 reports' worth from each stream in one tick, which is about 4 ms for each server. [Smaller pieces cost answers](a-generator-trips.md#frames-must-come-first).
- An edit that changes a partition's layout still copies its evidence in one step. If no sensor has been added or removed, the new store could take over the old one's arrays.
- One step at the start took 160 ms. We did not find it in any phase of the tick, so it may be among the inputs, such as 40,000 stations asking for their sensors.
- The status report and the searches for lost stations each pass over all stations at once.
