# What the bug round cost

**On these workloads, the round's fixes cost almost nothing.** The final code was valid in all 21 of its runs, and the last release in 17. The release was not valid on aged `tail` in any run, or on aged `trip` in one.
No reply of either build was wrong, late, stale, backwards or failed, and none dropped a sensor.

Fresh `day` and `trip` have the field cost that they had, to about 1%. Fresh `tail` is 13% cheaper, and aged `tail` 6 to 16%. `day` sends 1 to 2% more bytes, and [some single runs were worse](#where-the-final-code-was-worse) in other ways.
The host was fairly quiet, so these runs say nothing about servers that are short of CPU. [The manual's other commands](#the-manuals-other-commands) met a busy host, and many of those runs were not valid.

## The method

The old code is e5d2cb5c, the last release, and the final code is d8252913. They took turns on a virtual machine of 32 AMD EPYC cores, three times each, with the old code first. Each was judged by its own checker, and each turn first wrote 48 GB of memory.

```sh
taskset -c 0-15 bracket bench --workload DIR --port 14000 --report FILE [--max-age 5s] [--partitions 4]
```

All runs were at full size, with three servers. **Aged** means `--max-age 5s`, and **divided** means `--partitions 4`.
A turn ran the three kinds of `day` (60 s) side by side, on 8 cores each. Then `tail` (70 s) ran beside `trip` (50 s) on 16 cores each, first fresh and then aged.

Each pair of turns had new seeds, so compare the builds within a pair. The wait is the seconds for which all 32 cores waited for their host during the turn.

| pair | seeds of `day`, `tail` and `trip` | wait in the old code's turn | in the final code's |
| --- | --- | --- | --- |
| 1 | 84101, 84111, 84121 | 66 | 39 |
| 2 | 84102, 84112, 84122 | 3.9 | 1.4 |
| 3 | 84103, 84113, 84123 | 2.4 | 2.2 |

## Every run

Each cell lists the three pairs in order. Cores are those of the busiest server.

| workload | build | valid | bad refusals | answered, % | field cost | kB/s | p99, ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | old | all | 1; 0; 0 | 99.999; 100; 100 | 7,269; 6,921; 7,071 | 86; 81; 82 | 113; 117; 111 | 0.67; 0.71; 0.59 |
| | final | all | 0; 0; 0 | 100; 100; 100 | 7,259; 6,894; 7,062 | 87; 83; 83 | 113; 113; 117 | 0.68; 0.63; 0.72 |
| aged `day` | old | all | 18; 22; 4 | 99.98; 99.98; 99.996 | 3,937; 3,548; 3,552 | 72; 66; 66 | 67; 64; 44 | 0.46; 0.44; 0.36 |
| | final | all | 6; 1; 5 | 99.99; 99.999; 99.99 | 3,942; 3,551; **3,889** | 73; 66; 73 | 53; 47; 53 | 0.43; 0.39; 0.41 |
| divided `day` | old | all | 0; 0; 0 | 100; 100; 100 | 7,180; 6,889; 6,966 | 102; 98; 97 | 107; 106; 106 | 1.08; 1.10; 0.96 |
| | final | all | 0; 0; 1 | 100; 100; 99.999 | 7,202; 6,888; 6,971 | 104; 99; 99 | 107; 105; 108 | 1.16; 0.99; 1.15 |
| `tail` | old | all | 2; 0; 0 | 73.5; 73.9; 74.2 | 17,038; 16,130; 16,545 | 177; 168; 172 | 971; 970; 970 | 0.97; 0.85; 0.82 |
| | final | all | **9**; 0; 0 | 73.6; 74.1; 74.1 | 14,768; 13,962; 14,440 | 173; 165; 168 | 970; 970; 970 | 0.96; 0.76; 1.01 |
| aged `tail` | old | **none** | 2,047; 2,104; 2,562 | 79.0; 79.6; 80.0 | 15,688; 14,627; 14,702 | 198; 191; 192 | 970; 970; 970 | 1.12; 1.03; 1.17 |
| | final | all | 2; 0; 8 | 79.7; 79.7; 80.9 | 13,112; 13,198; 13,880 | 184; 184; 191 | 969; 969; 969 | 0.81; 0.84; 0.85 |
| `trip` | old | all | 0; 0; 1 | 100; 100; 99.998 | 44,388; 38,506; 59,530 | 861; 775; 1,180 | 271; 205; 209 | 0.82; 0.65; 0.72 |
| | final | all | 2; 0; 0 | 99.997; 100; 100 | 43,893; 38,541; 58,930 | 860; 782; 1,155 | 236; 201; **225** | 0.75; 0.64; 0.75 |
| aged `trip` | old | **not the third** | 7; 4; 363 | 99.99; 99.99; 99.4 | 16,948; 15,909; 38,052 | 387; 310; 879 | 100; 173; 346 | 0.42; 0.39; 0.76 |
| | final | all | 0; 0; 2 | 100; 100; 99.997 | 17,044; 15,437; 17,558 | 364; 313; 366 | 97; 139; 113 | 0.38; 0.38; 0.39 |

The worst class must be 99% good. In the final code it was never under 99.79%. The release had 65 to 70% on aged `tail`, and 96% in its third aged `trip`.

That last run is [the dear state of aged `trip`](what-the-second-wave-of-fixes-cost.md#aged-trip-has-a-dear-state). Code of this round has reached it too, and three runs without it do not show that it is gone.

### Where the final code was worse

- Fresh and divided `day` sent 1 or 2 kB a second more on the field links, in all six pairs. We did not trace it.
- On aged `trip`, the largest server took 454, 451 and 458 MB, against 440, 441 and 412.
- The third aged `day` cost 9% more, and its p99 was 53 ms against 44. The other two cost the same, and were quicker.
- In the third pair, the busiest server worked about a fifth harder on fresh `day`, divided `day` and fresh `tail`. In the second pair it worked a tenth less on all three.
- The third pair's p99 was 6 ms higher on `day`, and 16 ms higher on `trip`.
- The first `tail` had 9 bad refusals against 2.

## Field cost on nine sites

We ran the manual's three `savings.sh` commands at e4d70ba8, a few commits before the final code. They are replays in virtual time, so each ran once. Every run in [the manual's tables](../../docs/performance.md#field-cost) was valid.
Against the manual's earlier figures, Bracket's cost moved by under 1% on each site: calm, with faults and with an age.

## The manual's other commands

These ran three times at b8fdbc17, before the last fixes, and were not compared with the release. No reply was wrong.
The runs of each turn shared the machine. The first turn of each group lost much of its time to the host. The manual leaves that turn out of its ranges for the running cluster and the million, and says so.

### The running cluster, and new counts

The three turns waited **1,399, 166 and 5.2 s.** Four runs went side by side, on 8 cores each.

| run | valid | bad refusals | late | answered, % | field cost | p99, ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no fault | **not the first** | 125; 0; 0 | 5; 0; 0 | 99.9; 100; 100 | 6,701; 6,483; 6,481 | 180; 114; 113 | 0.74; 0.71; 0.69 |
| losing a server | **not the first** | 9,169; 5; 0 | 90; 0; 0 | 92.3; 99.996; 100 | 7,951; 6,569; 6,554 | 952; 116; 114 | 0.78; 0.73; 0.71 |
| losing a centre | **not the first** | 25,554; 8; 8 | 85; 0; 0 | 78.6; 99.99; 99.99 | 11,752; 7,155; 7,122 | 637; 164; 156 | 1.02; 0.88; 0.80 |
| the same, with `--plain` | **none** | 56,546; 1,438; 632 | 696; 0; 0 | 52.7; 98.8; 99.5 | 11,575; 11,849; 11,832 | 977; 435; 364 | 1.12; 1.17; 1.09 |
| 3,000 new counts a second | **not the first** | 521; 0; 0 | 0 | 98.8; 100; 100 | 33,862; 32,933; 32,605 | 206; 181; 170 | 1.72; 1.58; 1.41 |
| the same, in four partitions | all | 0 | 0 | 100 | 34,226; 33,328; 33,049 | 149; 112; 112 | 3.34; 3.10; 2.49 |
| 6,000 | **none** | 24,229; 16,399; 6,151 | 0 | 73.1; 81.8; 93.2 | 34,550; 32,103; 31,734 | 287; 294; 306 | 1.97; 1.95; 1.86 |
| 1,000, each to within 20 | all | 0 | 0 | 100 | 60,728; 59,676; 59,797 | 313; 219; 205 | 1.35; 1.19; 1.07 |

In the first turn, 8,985 of the extra refusals of "losing a server" came at the pause, 179 at the kill and 8 at the cut. The second turn had 5 at the cut, and the third none.

### A million sensors, and recurring questions

The three turns waited **541, 105 and 4.1 s.** The million had all 32 cores, and the other two then ran side by side.

| run | valid | late | answered, % | cores |
| --- | --- | --- | --- | --- |
| a million sensors | **not the first** | 11; 0; 0 | 95.6; 99.99; 99.98 | 2.2 to 2.6; 2.3 to 2.5; 2.0 to 2.3 |
| 60,000 a second | all | 0 | 100 | 2.63; 2.42; 2.26 |
| 120,000 a second | **only the third** | 138,044; 9,148; 0 | 67 to 92, by sender; 95; 99.8 | 3.47; 3.42; 2.88 |

The million had 15,650, 32 and 69 bad refusals, a field cost of 51,214, 49,005 and 48,838, and a p99 of 573, 178 and 163 ms.
At 60,000 a second, the server answered 52, 65 and 89% in its first second. The manual had 79 to 91%.

## What was not measured again

These parts of the manual keep their earlier figures:

- Losing every server, and many sensors turning slow.
- The bytes of a station of real devices, and of the sensor link.
- The planner's time for a new question, more than a server can answer, ratings and ranks.
- The clients and the command. The Go client's reader of replies has changed since.
- The comparison with Prometheus.
- Every run on separate machines.
- The table of replays in [older instants](../../docs/older-instants.md#what-it-costs). Its figure for real processes is now from the aged `day` above.

## Each site with faults

This is the table of `FAULTS=1 savings.sh`. Cells are the field cost and the kB a second, from valid runs.

| site and seed | Bracket | best published method | best deadband | streaming every sample |
| --- | --- | --- | --- | --- |
| `site` 9701 | 13,121 and 45 kB | 16,370 and 46 kB | 19,505 and 35 kB | 127,867 and 24 kB |
| `site` 9702 | 987 and 34 kB | 1,201 and 61 kB | 2,334 and 44 kB | 6,690 and 19 kB |
| `site` 9703 | 14,506 and 48 kB | 22,173 and 119 kB | 42,383 and 71 kB | 195,181 and 36 kB |
| `site` 9704 | 2,791 and 93 kB | 3,122 and 144 kB | 3,725 and 55 kB | 10,333 and 29 kB |
| `site` 9705 | 9,729 and 91 kB | 14,385 and 188 kB | 25,914 and 114 kB | 55,488 and 30 kB |
| `site` 9706 | 4,870 and 86 kB | 6,077 and 137 kB | 9,760 and 73 kB | 29,267 and 35 kB |
| `railway` 9701 | 1,237 and 18 kB | 1,993 and 28 kB | 5,970 and 54 kB | 23,060 and 43 kB |
| `heating` 9701 | 1,586 and 11 kB | 1,991 and 26 kB | 7,256 and 30 kB | 27,755 and 20 kB |
| `sewer` 9701 | 2,929 and 10 kB | 3,658 and 9 kB | 6,479 and 12 kB | 44,705 and 14 kB |

## After the last fixes

One more change to the engine followed, so we alternated e5d2cb5c with a6ecc3fb three more times. The seeds were the same, with 50 s of each workload. `day`, divided `day` and `trip` ran side by side on 8, 8 and 16 cores.
The cores waited 0.5, 0.3 and 2.0 s under the release, and 0.9, 8.0 and 0.4 s under the new code. All 18 runs were valid, with no wrong or late reply. Each cell gives the release's three runs, and then the new code's.

| workload | field cost | p99, ms | the busiest server's cores |
| --- | --- | --- | --- |
| `day` | 6,709, 7,159, 7,076; 6,676, 7,211, 7,021 | 112, 111, 113; 118, 119, 115 | 0.58, 0.59, 0.62; 0.62, 0.72, 0.64 |
| divided `day` | 6,735, 7,150, 7,063; 6,714, 7,125, 7,052 | 107, 106, 106; 107, 107, 107 | 0.91, 0.95, 0.96; 1.00, 1.15, 1.04 |
| `trip` | 43,624, 38,384, 59,188; 44,040, 38,374, 59,372 | 212, 205, 213; 238, 216, 226 | 0.67, 0.70, 0.71; 0.72, 0.75, 0.79 |

Field cost is within 1% of the release's. **But in every pair the busiest server worked harder,** by 3 to 22%. The p99 was 2 to 8 ms higher on `day`, and 11 to 26 ms on `trip`. We did not trace either.
