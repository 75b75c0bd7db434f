# The eighth release, measured

## The problem

[The manual's figures](figures-during-the-eighth-release.md) had come from many builds, and often from a busy machine. We measured them again on one build, a61f06aa, at seeds that nobody had used.
A figure that we did not take again left the manual. This entry has every run that the manual does not.

The machines were virtual, with 32 AMD EPYC cores. Four runs at a time had 8 cores each, unless a section says otherwise. Each build was judged by its own checker. **No reply was wrong, stale or backwards, or dropped a sensor.**
"Stolen" is the core-seconds that the host took from the whole machine during a run. Runs with several hundred say little about the product, and are listed all the same.

## `day` and `tail` against 2807d74

The builds took turns, in this order. Runs were of 100 s at full size, with seed 8811 for `day` and 8812 for `tail`. Cores and memory are the highest of any server.

| workload | build | stolen | result | answered, % | field cost | kB/s | p99 at 200 ms | p99 of all | cores | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | 2807d74 | 785 | 132 late, worst class 92.9% | 99.20 | 7,994 | 103 | 180.4 | 227.4 | 0.67 | 404 |
| | new | 679 | 1 late | 100 | 7,236 | 85 | 110.2 | 122.1 | 0.73 | 316 |
| | 2807d74 | 169 | valid | 100 | 7,578 | 91 | 105.8 | 109.1 | 0.68 | 389 |
| | new | 47 | valid | 100 | 7,191 | 85 | 106.2 | 113.6 | 0.65 | 307 |
| | 2807d74 | 6 | valid | 100 | 7,562 | 92 | 105.7 | 110.2 | 0.71 | 396 |
| | new | 3 | valid | 100 | 7,203 | 86 | 106.0 | 112.7 | 0.65 | 302 |
| `tail` | 2807d74 | 785 | 925 late, worst class 71.6% | 70.96 | 23,611 | 233 | 192.5 | 972.0 | 0.92 | 454 |
| | new | 679 | valid | 70.87 | 17,098 | 174 | 176.8 | 971.2 | 1.03 | 381 |
| | 2807d74 | 169 | valid | 71.13 | 22,349 | 213 | 175.5 | 970.3 | 0.89 | 442 |
| | new | 47 | valid | 71.02 | 16,970 | 172 | 175.6 | 970.4 | 0.98 | 375 |
| | 2807d74 | 6 | valid | 71.02 | 22,228 | 212 | 175.6 | 970.4 | 0.94 | 436 |
| | new | 3 | valid | 70.96 | 16,899 | 173 | 175.2 | 970.1 | 0.94 | 387 |

To replace the first pair, all four ran once more, side by side. That host took 1,021 core-seconds.

| workload | build | result | answered, % | field cost | kB/s | p99 at 200 ms | p99 of all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | 2807d74 | valid | 99.999 | 7,663 | 96 | 109.6 | 118.1 |
| | new | 3 late, in the first three seconds | 100 | 7,311 | 85 | 112.4 | 123.2 |
| `tail` | 2807d74 | valid | 71.10 | 23,448 | 223 | 177.6 | 971.6 |
| | new | valid | 70.87 | 17,224 | 173 | 177.1 | 971.4 |

In the two quiet pairs, field cost fell by 5% on `day` and by 24% on `tail`. On `day`, memory fell by over a fifth, the p99 at 200 ms rose by 0.3 and 0.4 ms, and that of all queries by 2.5 and 4.5 ms.
The new build answered slightly fewer of `tail`'s queries in all four pairs, by 0.06 to 0.24 in a hundred.

## `trip` against 2807d74

Each run had all 32 cores, and lasted 55 s. The seed was 8816, the first that we tried whose generator trips after the warm-up. **No run was valid.**

| build | partitions | stolen | late | bad refusals | worst class, % | answered, % | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2807d74 | 1 | 721 | 18,267 | 41,209 | 9.1 | 46.7 | 1.05 |
| new | 1 | 580 | 25,695 | 38,570 | 12.6 | 50.1 | 1.09 |
| 2807d74 | 1 | 537 | 13,563 | 29,164 | 13.1 | 62.2 | 1.06 |
| new | 1 | 603 | 15,501 | 35,639 | 17.9 | 53.9 | 1.14 |
| 2807d74 | 1 | 105 | 0 | 6,291 | 54.1 | 91.9 | 1.02 |
| new | 1 | 85 | 0 | 1,363 | 86.9 | 98.2 | 1.03 |
| new | 8 | 62 | 110 | 3,018 | 67.4 | 96.1 | 2.10 |
| new | 8 | 40 | 17 | 1,039 | 87.1 | 98.7 | 1.96 |

In the first four runs, even the sender fell behind. The third pair is the only one that says anything, and there the new build had under a quarter of the bad refusals.
We had expected eight partitions to be valid, as they were [once, on the seed that we tuned on](a-generator-trips.md#on-real-processes). These two runs do not show whether the seed or the host made the difference.

## `day` against the first whole version

These also took turns, with seed 8815, for 70 s.

| build | stolen | result | answered, % | field cost | kB/s | p99 at 200 ms | p99 of all | cores | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b6f4e94 | 45 | valid | 99.992 | 10,432 | 1,371 | 109.9 | 111.3 | 1.86 | 293 |
| new | 1 | valid | 100 | 7,276 | 89 | 104.8 | 112.1 | 0.60 | 310 |
| b6f4e94 | 1 | valid | 99.985 | 10,478 | 1,370 | 110.5 | 112.1 | 1.91 | 292 |
| new | 5 | valid | 100 | 7,275 | 89 | 105.6 | 115.1 | 0.77 | 325 |
| b6f4e94 | 760 | 30,447 late | 35.4 | 58,182 | 3,267 | 236.0 | 2,001 | 1.26 | 327 |
| new | 601 | 24 late, in the first two seconds | 99.992 | 7,328 | 89 | 125.9 | 149.0 | 0.77 | 329 |
| b6f4e94, side by side with the next | 688 | 917 late | 99.36 | 43,700 | 2,691 | 181.9 | 186.4 | 1.47 | 302 |
| new | 688 | valid | 100 | 7,373 | 88 | 112.4 | 127.8 | 0.76 | 328 |

In the quiet pairs, field cost fell by 31%, the bytes to a fifteenth, and the busiest server's CPU by about two thirds.

## The other stories

Each ran once with each caller, at full size for 100 s, with seed 8813. `day` and `tail` are the workloads above.

| workload | caller | stolen | result | worst class, % | field cost |
| --- | --- | --- | --- | --- | --- |
| `clouds` | Go | 785 | not valid, with none late | 97.09 | 164,205 |
| | `--plain` | 679 | 16 late | 100 | 156,788 |
| `evening` | Go | 679 | valid | 100 | 121,648 |
| | `--plain` | 785 | 5,823 late. The sender fell a second behind, and the field's totals were lost. | 95.17 | |
| `heatwave` | Go | 169 | valid | 100 | 39,224 |
| | `--plain` | 47 | valid | 100 | 39,236 |
| `market` | Go | 47 | valid | 99.30 | 104,198 |
| | `--plain` | 169 | 1 late, and 1,542 bad refusals | 94.80 | 111,356 |
| `storm` | Go | 6 | valid | 100 | 197,428 |
| | `--plain` | 3 | valid | 100 | 267,577 |
| `day` | `--plain` | 3 | valid | 99.98 | 7,940 |
| `tail` | `--plain` | 6 | **not valid**, with none late and 2,021 bad refusals | 90.05 | 17,772 |

The host cannot be blamed for the last row. The failing classes that we printed were counts, from 40 to 50 s. An earlier run with 10 to 16 cores had been valid, so 8 may be too few for the plain sender beside the servers. A repeat on 11 cores of a busy machine also failed, with a worst class of 83% and 43 late. Its first bad refusals were `overloaded`.
We did not trace it further, or run 2807d74 in that way.

## The manual's benches

The manual has the valid ones. These were not valid.

| run | stolen | result |
| --- | --- | --- |
| 2,000 and 3,000 new counts a second over 48,000 | 5 | They answered 47.6% and 29.8%, with none late. |
| 100 new counts a second over 480,000, on 16 cores | 760 | It answered 12%, with 19 late. The server used 5.4 cores and 3.5 GB. |
| Five faults of servers | 601 | There were 4 late replies in the first second, and 12 refusals at the kill. The two valid runs had 257 stolen. |
| A lost centre | 760 | It had 208 late, and a worst class of 33%. |
| The same | 257 | It had 1 late, and a class of 93.4%, both before the loss. |
| The same, with `--plain` | 601 | It had 1,758 late, and a worst class of 48%. |
| The same again | 688 | It had 1,178 late, and a worst class of 43%. The manual's valid run with the Go client was beside it. |

The valid run of the sensor link had 601 stolen. A trial of our script with 500 such devices, on three crowded cores, had not been valid, with a worst class of 91%.

Prometheus was also asked the 3,000 queries a second without their counts, in case those alone were its trouble. It answered 0.6% in time, with 257 stolen, and Bracket was valid. That mix still has maxes over whole regions.
[An earlier comparison](past-runs.md#against-a-time-series-database) found few of its values off. That one used another workload, and fed each sample in as it was taken, where this one scrapes once a second.

The three runs of a million sensors are from 652b4a56, a few commits earlier, at seed 916. They had 20, 2 and 132 stolen.

## Replays

All 126 replays of the nine sites were valid. With faults, 124 were, and the two others were baselines on `railway`.
Those without faults ran on 615abf6c, a few commits earlier. The default's nine were repeated on a61f06aa, and again on e60ffb1a after the later fixes, with the same field costs. No other figure was taken again after those fixes.
The saving against streaming looks larger than before, at 17 times the contacts where it was 10. **That is not a gain of the product's,** since the sites are different. Against the best published method, field cost is 1.4 times Bracket's on both sets.

## A station's bytes have risen

`BenchmarkStationBytes` with 1,000 points and a dozen questions took far more bytes than the manual had said. So we ran it beside 2807d74, three times.

| build | bytes a second | probes in the minute |
| --- | --- | --- |
| 2807d74 | 973, 956, 963 | 0, 0, 0 |
| new | 1,589, 1,624, 1,568 | 11, 19, 70 |

That is 65% more. Its other seven cases rose by 3% at most. The probes suggest that the station now spends some of its time on bands, where it used to keep to rows.
A bisection with `-bench 'StationBytes/^1000$/^dozen$'` gave 960 just before 56a3b58c, which brought in [the ledger of owed replies](../field/one-ledger-of-owed-replies.md), and 1,509 with it.
That commit reads a changed value twice, so samples may come later. We did not test that guess.

## The engine's targets

| measure | 2807d74, as studied | target | measured | what was tried, and where the time now goes |
| --- | --- | --- | --- | --- |
| A new count over 48,000 | 2.0 ms | 0.15 ms | **Missed:** 0.18 to 0.20, or 0.59 to 0.63 with probes. | [An index](columns-and-an-index.md#where-the-time-goes-now). Two fifths go on that, and most of the rest on parts that have changed or await a vouch. |
| A new sum | 13 ms | 1 ms | **Missed:** 1.7 to 2.1, or 5.5 to 7.3 with probes. | [Ranking the candidates](columns-and-an-index.md#sums). A third goes on [judging sensors that await a vouch](overload-that-fed-itself.md#new-sums), and a quarter on waiting for memory. |
| New counts a second, over 48,000 | 300 | 3,000 | **Missed:** 1,000 was valid, and 2,000 was not. | [Keeping counts in order](overload-that-fed-itself.md#new-counts). Nearly two thirds go on the parts that the index leaves open. |
| The same, over 480,000 | 0 | 100 | **Not shown.** The one run was starved, and answered 12%. | One count takes the planner 3.1 to 4.1 ms. |
| Recurring queries a second, on four cores | under 20,000 | 60,000 | Met, in one run. | [Overload that fed itself](overload-that-fed-itself.md) |
| The longest step at a million sensors | 930 ms | 5 ms | **Missed:** 6 to 22 ms in the planner's benchmark. The starved server reported 199 ms. | [Steps that pause](no-long-step.md#still-over-5-ms). An edit's copy and the status report still cannot. The benchmark's least has risen from 2 ms to 6, perhaps since [large rounds got more of each slice](a-generator-trips.md#seeing-a-burst-on-a-busy-machine). |
| Live bytes for each sensor | 1,700 | 700 | **Missed:** about 1,300, going by half the collector's goal on that overloaded server. | [Columns and rings](bytes-for-each-sensor.md) gave 1,190 in a heap profile. Promises, profiles and cells are what is left to shrink. |
| The six stories, by both callers | `trip` fails | valid three times in three | **Missed.** With one run each, four of the other five were valid by the Go client, and two by `--plain`. `trip` was never valid, and was not run with `--plain`. | [A generator trips](a-generator-trips.md). Frames take 31% of the engine, and pricing 30%. |
| `day`'s field cost | | no higher | Met: 5% lower. | |
| `day`'s p99 at 200 ms | | no higher | 0.3 and 0.4 ms higher. | [A calm day](../planning/a-calm-day-after-partitions.md). It has not been traced. |
| A search of the history | 40 minutes of it | 20 hours | Met: 0.4 to 0.8 s. | [An index of kinds](../callers/searching-the-record.md) |
| The Python client's CPU for a query | 1.2 ms | | Unchanged. It takes 0.75 ms on this machine. | [Three changes, none kept](../callers/timing-the-interfaces.md#python). The command was the larger gap. |

The study's 2.0 and 13 ms came from whole replays, and the benchmark is gentler: it gave the old code 1.0 to 1.5 ms for a count, and 2.3 to 10 ms for a sum.

The known cases about floods, cold starts, loose refusals and edits ran once more, on 11 cores of a busy machine. All four still fail, so they stay among the known issues.
