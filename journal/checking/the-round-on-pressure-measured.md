# The round on pressure, measured

## The problem

Most figures on [the manual's page](../../docs/performance.md) were from before this round. We took them again on unseen seeds, by that page's commands.
The machines were virtual, with 32 AMD EPYC cores, and ran nothing else. Several runs shared one, each on its own cores.
**Waited** is the seconds that all 32 cores waited for their host during such a group of runs. **No reply was wrong, stale or backwards, or dropped a sensor.**

## The final code against d92c87f0

The builds took turns, and each was judged by its own checker. `day` (seed 9816, 60 s) ran beside `tail` (seed 9817, 120 s), each on 16 cores, and `trip --plain` followed `day` on the same 16.
`trip` (45 s) then had all 32. Its seed, 9820, was the first that we looked at, and its generator trips at 31 s. The final code is 94aed56b.
Each cell lists three runs in order. Those of d92c87f0 waited 1.0, 3.4 and 1.0 s, and the final code's 4.7, 0.9 and 1.4. Cores are the sum of three servers.

| workload | build | valid | bad refusals | late | answered, % | field cost | kB/s | p99, ms | p99 at 200 ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | d92c87f0 | all | 0 | 0 | 100 | 7,171; 7,189; 7,199 | 86 | 118; 127; 118 | 106 | 1.80; 2.04; 1.80 |
| | final | all | 0 | 0 | 100 | 7,049; 7,054; 7,030 | 83; 83; 82 | 124; 118; 116 | 106 | 1.96; 1.77; 1.64 |
| `tail` | d92c87f0 | all | 0; 0; 1 | 0 | 70.1; 70.0; 70.0 | 16,468; 16,453; 16,378 | 167; 167; 168 | over 900 | 175 | 2.53; 2.74; 2.47 |
| | final | all | 9; 2; 1 | 0 | 70.2; 70.3; 70.2 | 14,313; 14,273; 14,374 | 152; 153; 153 | over 900 | 175 | 2.60; 2.49; 2.44 |
| `trip` | d92c87f0 | the second | 127; 55; 198 | 0 | 99.7; 99.9; 99.6 | 59,229; 59,241; 58,250 | 1,193; 1,187; 1,170 | 282; 275; 266 | 159; 147; 160 | 2.60; 2.61; 2.35 |
| | final | all | 0 | 0 | 100 | 53,313; 53,250; 53,705 | 1,065; 1,056; 1,076 | 190; 185; 178 | 105; 104; 100 | 2.17; 1.98; 1.93 |
| `trip --plain` | d92c87f0 | none | 218; 1,148; 580 | 818; 1,587; 960 | 99.6; 97.7; 98.8 | 63,117; 65,502; 64,719 | 1,248; 1,261; 1,252 | 395; 415; 409 | 165; 194; 169 | 3.66; 3.98; 3.81 |
| | final | all | 0 | 0 | 100 | 56,520; 55,768; 56,824 | 1,126; 1,104; 1,137 | 282; 267; 292 | 101; about 99; 106 | 2.54; 2.52; 2.62 |

`day` costs 2% less, and its times and cores are within the scatter. `tail` costs 13% less, but **misses its target of 14,000 by 2%**. Its worst class fell to between 99.15 and 99.72% good, where 99 is needed and d92c87f0 had 99.98 or more.
In d92c87f0's plain runs, its own sender could not keep up. Our filter of the output lost each p99 whose first digit was 9, which is why some are inexact.

## The final code against the first whole version

The workloads and the method are the same, but the final code is e0255bf1, which adds one fix of the gate. The runs of b6f4e94 waited 37, 4.6 and 5.7 s, and the final code's 1.1, 59 and 1.9. No run of the final code had a late reply.

| workload | build | valid | bad refusals | answered, % | field cost | kB/s | p99, ms | p99 at 200 ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | b6f4e94 | all | 17; 8; 3 | 99.98; 99.99; 100 | 10,423; 10,382; 10,389 | 1,350; 1,364; 1,362 | 115; 109; 109 | 111; 108; 107 | 4.38; 4.20; 4.42 |
| | final | all | 0; 1; 0 | 100 | 7,073; 7,059; 7,025 | 83; 82; 83 | 116; 132; 117 | 105; 107; 105 | 1.72; 2.07; 1.73 |
| `tail` | b6f4e94 | none | 1,923; 179; 727 | 69.5; 69.3; 69.4 | 46,108; 36,146; 38,841 | 2,855; 2,535; 2,659 | 968; 963; 966 | 176; 169; 173 | 4.62; 4.53; 4.60 |
| | final | all | 5; 2; 2 | 70.2; 70.1; 70.3 | 14,179; 14,199; 14,204 | 153; 152; 152 | 970; 971; 970 | 175; 176; 175 | 2.44; 2.66; 2.38 |
| `trip` | b6f4e94 | none | 4,143; 2,214; 3,692 | 91.8; 95.6; 92.7 | 90,283; 88,150; 90,469 | 13,688; 13,519; 13,760 | 394; 458; 495 | 229; 197; 222 | 3.32; 3.43; 3.55 |
| | final | all | 0 | 100 | 53,222; 53,638; 53,417 | 1,057; 1,065; 1,070 | 183; 192; 177 | 102; 105; 104 | 2.03; 2.10; 1.92 |

On `trip`, b6f4e94 had 7,914, 7,377 and 8,954 late replies, and its sender could not keep up. On `day`, the final code costs a third less and sends a sixteenth of the bytes, but its median is 5 ms higher, and its p99 about 8.

## Recurring questions have got worse

The manual said that one server of four cores answers 60,000 a second. It no longer does so reliably. We first blamed the host, until the quietest run was the worst. Then we ran d92c87f0 in turn with the new code, on seed 9813.

| build | offered | waited | result | answered, % | late | p99 at 200 ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 105e4338 | 60,000 | 1,106 | not valid | 40 | 1,501 | 146 | 2.55 |
| 105e4338 | 60,000 | 349 | not valid | 64 | 958 | 123 | 2.71 |
| 105e4338 | 60,000 | 9 | not valid | 18 | 4,295 | 154 | 3.17 |
| d92c87f0 | 60,000 | 1.5 | not valid | 99.99 | 954 | 110 | 2.67 |
| dd59ceee | 60,000 | 4.5 | not valid | 58 | 0 | 124 | 2.77 |
| d92c87f0 | 45,000 | 0.5 | valid | 99.99 | 0 | 110 | 2.58 |
| dd59ceee | 45,000 | 0.3 | valid | 100 | 0 | 106 | 2.21 |
| d92c87f0 | 30,000 | 0.1 | valid | 100 | 0 | 109 | 1.77 |
| dd59ceee | 30,000 | 0.3 | valid | 100 | 0 | 108 | 1.97 |

The last six rows give the share and the p99 of the first of four senders. In their pair at 60,000, the senders had too little time to load and began 2 s late. All of that sender's late replies from d92c87f0 came in the first 5 s.
The new code's refusals were `overloaded`. The one that we printed took 3 ms and had open bounds, while over a core was idle.
Cold starts show the same: in its first 15 s, that sender had 43,796 refusals at 45,000 a second, where d92c87f0 gave it 4,281. At 30,000, it had 3,659 against 217.

One cause was the gate, which turned over all 400 callers' names for each query that it let in. That was fixed in 33be95e7, and 60,000 ran again after each of the final code's three rounds above.
**One run of three was valid.** They answered 99.999, 98.5 and 92.2%, with none late, on 2.2 to 2.4 cores. The worst had a quiet host, so part of the loss remains untraced.

We then alternated ef417b63 with d92c87f0 on seed 9961, with time for the senders to load. d92c87f0 was valid three times in three, and ef417b63 once. The host was unfair to it, but the quiet run shows the slower start.

| build | waited | valid | answered, % | one sender's refusals in the first 30 s | cores |
| --- | --- | --- | --- | --- | --- |
| d92c87f0 | 0.4; 9; 0.3 | all | 99.99 | 6,483; 9,710; 8,426 | 2.70; 2.89; 2.64 |
| ef417b63 | 1,208; 98; 1 | the third | 92.2; 66.7; 100 | 114,722; 197,686; 73,896 | 2.65; 2.55; 2.44 |

## Older instants on real processes

Each of those three rounds of ef417b63 went on to `day` (seed 9960, 55 s), fresh and at an age of 5 s, side by side on 16 cores each. The waits above include these runs.

| queries | valid | worst class, % | field cost | kB/s | median and p99, ms |
| --- | --- | --- | --- | --- | --- |
| fresh | the last two | 91.7; 100; 100 | 8,774; 6,920; 6,947 | 113; 80; 81 | 93, 400; 58, 131; 57, 119 |
| aged | the third | 70.9; 94.4; 99.6 | 15,689; 4,396; 4,143 | 226; 80; 73 | 32, 469; 6.5, 117; 5.8, 57 |

The one valid pair gives 0.60 of the cost, against 0.47 in replay. **Aged queries bear stolen time worse than fresh ones:** in the worst round they cost nearly twice as much.

## Answers against offered load

These ran at 86634e4c on seed 9810, and waited 2 s in each round. The target was 90%, 90% and 75% of the best rate at 2, 5 and 10 times.

| questions | the ramp's best | answers a second at 0.5, 1, 2, 5 and 10 times | the last three, as % of the ramp's best | as % of the best of all six |
| --- | --- | --- | --- | --- |
| Counts | 2,812 | 1,396; 2,525; 3,053; 3,362; 2,845 | 109, 120, 101 (met) | 91, 100, 85 (met) |
| | 2,483 | 1,238; 2,412; 2,998; 2,636; 2,968 | 121, 106, 120 (met) | 100, 88, 99 |
| | 2,962 | 1,472; 2,784; 2,779; 3,148; 2,969 | 94, 106, 100 (met) | 88, 100, 94 |
| Counts, four partitions | 1,053 | 525; 898; 992; 1,277; 1,293 | 94, 121, 123 (met) | 77, 99, 100 |
| | 1,179 | 589; 1,100; 1,108; 1,017; 997 | 94, 86, 85 | 94, 86, 85 |
| | 1,444 | 711; 1,031; 1,105; 1,081; 1,293 | 77, 75, 90 | 77, 75, 90 |
| Sums | 987 | 494; 719; 887; 768; 825 | 90, 78, 84 | 90, 78, 84 |
| | 932 | 467; 753; 781; 825; 919 | 84, 89, 99 | 84, 89, 99 |
| | 929 | 463; 812; 869; 723; 863 | 94, 78, 93 | 94, 78, 93 |
| Sums, four partitions | 518 | 259; 518; 696; 744; 789 | 134, 144, 152 (met) | 88, 94, 100 |
| | 583 | 291; 577; 682; 645; 715 | 117, 111, 123 (met) | 95, 90, 100 (met) |
| | 620 | 310; 623; 740; 574; 729 | 119, 93, 118 (met) | 100, 78, 99 |

**The target is missed.** Seven curves of twelve meet it against the ramp, and two against the best rate seen. All meet it at ten times. None collapses, and the dips are as likely at twice the rate as at five times, so they look like scatter between servers.
Other callers had 99.2% or more answered, with none late or untrue. The best rates for counts are below the 4,130 and 2,150 that d92c87f0 gave in an earlier study, but it was not run beside these.

## The other benches

The first three rows and Prometheus ran at 86634e4c, and the rest at 105e4338. Each cell lists three runs in order.

| bench | waited | valid | answered, % | bad refusals | late | field cost | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No fault | 2; 2; 2 | all | 100 | 0 | 0 | 6,460; 6,474; 6,495 | 113 |
| Five faults of servers | 2; 2; 2 | all | 99.993; 100; 100 | 8; 0; 0 | 0 | 6,583; 6,557; 6,548 | 114 |
| A lost centre | 2; 2; 2 | all | 99.987; 99.986; 99.994 | 11; 13; 3 | 0 | 7,154; 7,102; 7,109 | 154; 153; 155 |
| The same, with `--plain` | 302; 45; 11 | **none** | 93.6; 99.4; 86.7 | 7,636; 717; 15,889 | 2,811; 0; 629 | 17,745; 14,344; 20,605 | 510; 364; 746 |
| A million sensors | 1,106; 349; 9 | the last two | 81.3; 100; 100 | 67,094; 0; 1 | 96,576; 0; 0 | 60,004; 49,710; 49,270 | 991; 154; 176 |
| 1,000 new counts a second | 1,106; 349; 9 | the last two | 98.4; 100; 100 | 233; 0; 0 | 0 | 48,054; 57,355; 48,094 | 401; 286; 223 |
| 2,000 | 302; 45; 11 | **none** | 93.6; 98.8; 58.1 | 1,916; 356; 12,557 | 0 | 55,532; 49,429; 54,053 | 382; 320; 386 |
| 3,000 | 302; 45; 11 | **none** | 59.7; 77.7; 97.0 | 18,128; 10,055; 1,342 | 0 | 55,217; 50,800; 50,573 | 368; 411; 328 |
| 10,000 devices on the sensor link, seed 9815 | 302; 45; 11 | all | 100; 99.975; 100 | 0; 1; 0 | 0 | 829; 816; 820 | 138 |

The host does not explain the plain caller's runs, since the quietest was the worst. Its 8 cores also held the servers, the field and the delayed links.
All nine of Bracket's runs beside Prometheus were valid, and waited under 0.5 s. Prometheus answered 148 to 150 of 151 queries in time, 1,352 to 1,377 of 1,509, and 712 to 822 of 44,976.

The planner's benchmark shared the rounds that waited 302, 45 and 11 s. Over 48,000 sensors, a new count took 0.37, 0.20 and 0.20 ms, and a new sum 2.0, 1.3 and 1.1. With ratings, they took 0.31 to 0.40 and 2.5 to 2.9.
It ran out of time before the max over 480,000. The stations' bytes were taken on a busy machine. A dozen questions about 1,000 points took 954 bytes a second, so [the rise to 1,600](the-eighth-release-measured.md#a-stations-bytes-have-risen) did not show in that one run.

## Five stories by both callers

These ran three times each at 1c03d9d3, on seed 9801, for 48 s. Cells are the valid runs.

| caller | `clouds` | `evening` | `heatwave` | `storm` | `market` |
| --- | --- | --- | --- | --- | --- |
| The Go client | 3 | 3 | 3 | 2 | 3 |
| `--plain` | 2 | 2 | 3 | 1 | 3 |

Four of the five failures came in one round, in which the cores waited 1,100 s. The others waited 44 to 231 s for five runs. Two runs of `storm` with `--plain` failed by one late reply each.

## Figures that left the manual

| figure | taken again | result |
| --- | --- | --- |
| A station's time for a pushed value (`LineToSample`, `MessageToValue`) | yes | 0.8 to 1.8 µs for a line, 1.9 to 2.7 for an MQTT number, and 10 to 13 for JSON with a timestamp. The last two were 1.3 and 5.6. |
| Twenty meters read on demand (`TestReadsFollowWhatIsAsked`) | yes | 32 reads a minute at an accuracy of 2, and 210 at 0.35, where polling takes 1,200 |
| The longest step over 480,000 sensors (`LongestTick`) | yes | 4 to 16 ms for a count, max, `topk`, quantile, spread or groups; 13 to 32 for a list, an explanation, grouped spreads or a probed sum |
| A replay with 1,200 field processes and five servers | no | Valid, at a field cost of 7,141 and 198 kB a second with TLS |
| A replay with 4,000 different ratings | no | A field cost of 6,460, against 6,486 |
| Reading a question over 48,000 different ratings (`NewLimit`) | no | 7 to 9 ms for `load > 1.2 * rating`, and 163 to 196 for `load * rating > 1.2`; under 0.1 with 12 ratings |
| Ranks on six seeds of `site` | no | `topk(10)` cost 0.99 to 1.11 times a `max`, and a quantile 1.04 to 1.53 times its loose count. |
| Searching 20 hours of history (`Search`) | no | 4 ms for the newest 100 replies, and 0.4 to 0.8 s for the whole record |
| An inventory of a million sensors (`LargeSite`) | no | 0.1 to 0.2 s to change a cell, and 6 s to apply a file |
