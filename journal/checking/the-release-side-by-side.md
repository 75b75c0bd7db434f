# The release, side by side with the last

Each run had 8 cores of a quiet 32-core machine, with three servers, the field and the Go client's sender. Four ran at a time, and df31a54 took turns with the new code.
Each commit is judged by its own rule, and that of df31a54 excuses the first second of a server's loss. No reply was wrong, stale or backwards, or dropped a sensor.

## Three runs each

The new code is 016edd1. Runs were of 70 s, and cells are ranges. * marks runs that were all not valid; the others were all valid.

| workload | field cost before | after | kB a second before | after | busiest server's cores before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `utility` 31 | 7,088 to 7,114 | 6,559 to 6,577 | 1,221 to 1,227 | 76 to 77 | 0.80 to 0.86 | 0.58 to 0.63 |
| our `site` 11 | 47,991 to 49,082 | 33,109 to 33,284 | 10,566 to 10,672 | 406 to 409 | 1.50 to 1.52 | 1.13 to 1.17 |
| `day` 61 | 7,289 to 7,316 | 6,898 to 6,918 | 1,334 to 1,350 | 81 | 0.77 to 0.85 | 0.56 to 0.61 |
| outside site 30 | 416,515 to 439,716* | 357,410 to 359,393 | 15,024 to 17,045 | 665 to 671 | 1.42 to 1.47 | 1.45 to 1.47 |

On `day` a server took at most 372 to 380 MB, and the p99 of 200 ms queries was 103 to 105 ms. The whole machine used a fifth more CPU than before, since every server now applies every frame.

## One run each, on seeds and sites that we had not run

The new code is 120f79c. All are at full size but `lone`, and the seed is 71. * marks a run that is not valid: 13 of 24 before, and 5 after. The new code had no late reply.

| workload | field cost before | after | worst class after, % |
| --- | --- | --- | --- |
| `day` | 7,196 | 6,728 | 99.98 |
| `storm` | 2,979 | 2,906 | 100 |
| `adhoc` | 44,809* | 44,371 | 99.69 |
| `lone` | 22,924 | 19,227 | 100 |
| `tail` | 11,293 | 10,194 | 99.94 |
| `failover` | 8,144 | 7,922 | 99.96 |
| the recordings | 11,934 | 11,253 | 99.96 |
| `clouds` | 127,449 | 110,048 | 100 |
| `evening` | 109,390 | 92,895 | 100 |
| `heatwave` | 51,312 | 47,438 | 100 |
| `market` | 84,551* | 74,077 | 100 |
| the story `storm` | 239,808 | 212,500 | 99.94 |
| `trip` | 64,337* | 37,373* | 24.45 |
| site 31 | 11,909 | 9,283 | 100 |
| site 32 | 13,499* | 10,121 | 100 |
| site 33 | 79,734* | 60,065 | 99.84 |
| site 34 | 207,349* | 164,585 | 99.69 |
| site 35 with faults | 52,105* | 46,257* | 91.58 |
| site 36 with faults | 11,562* | 8,707 | 99.92 |
| site 37 with faults | 52,136* | 25,474 | 99.38 |
| site 38 with faults | 18,120* | 13,578 | 99.57 |
| site 39 with faults | 115,488* | 82,572* | 77.34 |
| site 40 with faults | 115,129* | 83,516* | 98.97 |
| site 41 with faults | 53,937* | 23,933* | 98.69 |

The seven sites with faults had 1,974 bad refusals, against 422,566. Four are still not valid.

## The sites with faults again

Sites 39 and 41 failed because of [a rule that was then removed](../servers/faults-at-full-size.md#fewer-probes), which had also made their costs above too low. These runs took turns with 120f79c,
which again was valid only on sites 36 to 38. The code is edf9a34.

| site | valid runs | worst class, % | field cost |
| --- | --- | --- | --- |
| 35 | 0 of 2 | 88.81, 95.63 | 47,188, 47,298 |
| 36 | 1 of 1 | 99.92 | 8,732 |
| 37 | 1 of 1 | 99.83 | 26,309 |
| 38 | 1 of 1 | 99.72 | 14,152 |
| 39 | 0 of 2 | 98.80, 98.14 | 86,956, 86,803 |
| 40 | 0 of 2 | 94.69, 94.25 | 86,294, 84,608 |
| 41 | 3 of 3 | 99.04, 99.17, 99.25 | 40,659, 39,946, 40,000 |

The classes that we saw fail have deadlines of 200 to 500 ms. We did not trace them, but the same sites' servers are the busiest.
