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

The host cannot be blamed for the last row. The failing classes that we printed were counts, from 40 to 50 s. An earlier run with 10 to 16 cores had been valid, so 8 may be too few for the plain sender beside the servers. We did not trace it.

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
