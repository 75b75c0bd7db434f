# What the second wave of fixes cost

**Fresh queries cost no more than in the last release.** On a quiet host, `day`, `tail` and `trip` were valid in every run of the new code, and so were divided `day`, aged `day` and aged `tail`. The release is not valid on aged `tail`. Fresh `tail` is 12 to 14% cheaper.

**Aged `trip` is not always valid,** before or after these fixes. One of the new code's first three quiet runs was not, and cost 85% more than the release beside it. [Nine more pairs](#nine-more-pairs) showed no loss against 8754da48.
On a very busy host, most runs of both builds were not valid. No reply of any run was wrong, stale or failed.

## The method

It is that of [the last measurement](what-the-work-on-speed-cost.md). Two builds ran at the same moment on a virtual machine of 32 AMD EPYC cores, on separate cores, and changed sides between pairs. Each was judged by its own checker. We wrote 40 GB of memory before each turn.

```sh
taskset -c 0-15 bracket bench --workload DIR --port 14500 --report FILE [--max-age 5s] [--partitions 4]
```

All runs were at full size, with three servers and new seeds. `day` (55 s) had 8 cores, with two pairs at once. `tail` (70 s) and `trip` (50 s) had 16. **Aged** means `--max-age 5s`, and **divided** means `--partitions 4`.

The old code is e5d2cb5c, the last release, except where a row names 8754da48, the last commit before these fixes. Fixes were still landing, so the new code is a840a35d (A), bfe4b391 (B) or 700c125f (C).

Each row is one pair, and each cell gives **the old code, then the new.** Cores are the report's `server_cpu_cores`. The wait is the seconds for which all 32 cores waited for their host during the turn. Every pair that we ran is listed.

## On a quiet host

No reply was late in any of these runs.

| workload and seed | new code | wait | valid | bad refusals | answered, % | field cost | p99, ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` 83101 | A | 0.7 | both | 0; 0 | 100; 100 | 7,044; 7,046 | 112; 119 | 0.67; 0.61 |
| `day` 83102 | A | 1.5 | both | 0; 0 | 100; 100 | 6,861; 6,935 | 111; 111 | 0.63; 0.69 |
| `day` 83103 | A | 14 | both | 0; 0 | 100; 100 | 7,123; 7,138 | 126; 126 | 0.71; 0.76 |
| `day` 83102, beside 8754da48 | C | 16 | both | 0; 0 | 100; 100 | 6,892; 6,887 | 116; 113 | 0.82; 0.73 |
| aged `day` 83101 | A | 0.7 | both | 14; 5 | 99.98; 99.99 | 3,792; 3,648 | 55; 49 | 0.38; 0.38 |
| aged `day` 83102 | A | 1.5 | both | 37; 2 | 99.95; 99.997 | 3,848; 3,858 | 69; 45 | 0.43; 0.37 |
| divided `day` 83103 | A | 14 | both | 0; 0 | 100; 100 | 7,078; 7,073 | 107; 107 | 1.29; 1.21 |
| divided `day` 83101 | C | 16 | both | 0; 0 | 100; 100 | 7,019; 7,010 | 107; 108 | 1.23; 1.22 |
| `tail` 83111 | A | 0.4 | both | 1; 4 | 73.0; 73.2 | 16,853; 14,901 | 970; 970 | 0.83; 0.93 |
| `tail` 83112 | C | 4.7 | both | 0; 0 | 71.7; 71.6 | 17,757; 15,259 | 971; 970 | 1.03; 1.09 |
| aged `tail` 83112 | A | 0.5 | only the new | 2,964; 4 | 78.0; 78.1 | 14,866; 13,273 | 970; 969 | 1.10; 0.94 |
| `trip` 83121 | A | 1.9 | only the new | 4; 8 | 99.99; 99.99 | 52,298; 52,622 | 253; 256 | 0.73; 0.76 |
| `trip` 83122 | A | 14 | both | 0; 0 | 100; 100 | 46,350; 45,996 | 192; 193 | 0.65; 0.66 |
| aged `trip` 83121 | C | 2.1 | both | 6; 8 | 99.99; 99.99 | 16,358; 17,042 | 109; 118 | 0.40; 0.40 |
| aged `trip` 83122 | C | 0.4 | **only the old** | 12; **58** | 99.98; 99.91 | 15,160; **28,074** | 156; 152 | 0.38; 0.59 |
| aged `trip` 83122, beside 8754da48 | C | 0.2 | both | 0; 0 | 100; 100 | 15,766; 15,640 | 121; 119 | 0.37; 0.35 |

The last measurement left open whether the p99 of `day` had risen, from 117 to 128 ms to between 128 and 137. These pairs do not bear that out: two were equal, and in one the new code was 7 ms slower. The pairs differ among themselves by 15 ms.

The busiest server worked 6 to 12% harder on fresh `tail`, in both pairs. The release's invalid `trip` missed narrowly, with one class 98.98% good, so it is no sign of a gain.

## On a busy host

| workload and seed | new code | wait | valid | bad refusals | late | answered, % | field cost | p99, ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aged `day` 83103 | B | 645 | **neither** | 847; 99 | 1; 0 | 98.9; 99.9 | 6,236; 4,136 | 278; 130 | 0.75; 0.59 |
| divided `day` 83101 | B | 645 | **only the old** | 1; 0 | 0; **2** | 99.999; 100 | 7,154; 7,090 | 123; 124 | 1.30; 1.43 |
| `tail` 83112 | B | 1,490 | **neither** | 3,747; 4,354 | 16; 11 | 68.6; 67.0 | 21,159; 15,724 | 1,051; 1,070 | 1.21; 1.13 |
| aged `tail` 83111 | B | 101 | only the new | 3,974; 7 | 0; 0 | 78.5; 79.5 | 14,448; 13,482 | 971; 970 | 1.19; 0.99 |
| `trip` 83123 | B | 65 | both | 0; 0 | 0; 0 | 100; 100 | 37,689; 36,992 | 240; 236 | 0.78; 0.76 |
| aged `trip` 83121 | B | 66 | **neither** | 8; **202** | 323; 38 | 99.99; 99.67 | 19,221; 19,562 | 109; 175 | 0.40; 0.41 |
| aged `trip` 83122 | B | 173 | **neither** | 88; **1,836** | 0; 0 | 99.87; 97.28 | 30,037; **42,763** | 181; 368 | 0.60; 0.70 |

In the first pair of aged `trip`, the old code's sender could not keep up.

## Aged `trip` has a dear state

The new code had more bad refusals than the release in all four pairs of aged `trip`, though only by two in one. On seed 83122 the runs fall into two groups. Three cost 15,200 to 15,800, and were valid. Three cost 28,000 to 43,000, which approaches the 46,000 of fresh queries, and were not. The invalid quiet run's worst class was 98.6% good.

The dear runs were two of the new code's three, and one of the release's two. So the state is not new, but the release reached it only on a busy host. These runs are too few to say whether it has become likelier.

We then replayed both seeds with `bracket replay --check --max-age 5s`. All six replays were valid, with no bad refusal, so the state seems to need real timing.

| seed | field cost in e5d2cb5c | in 8754da48 | in 700c125f |
| --- | --- | --- | --- |
| 83121 | 15,874 | 15,886 | 15,874 |
| 83122 | 14,194 | 14,190 | 14,179 |

One guess is untested. Since 9d78b53d, a large question with an age can go straight to a fresh round while the planner is behind (`findOrSendOn`), which is part of [the cure for aged `tail`](../bugs/an-age-overloaded-the-planner.md). At the trip, the probes of those rounds might keep the planner behind. That cannot explain the release's dear run.
We kept only the reports' totals of those runs.

### Nine more pairs

We ran 8754da48 beside fd48e7f4 on seed 83122, on 16 cores each, and swapped the sides each time. The cores waited 0.3 to 1.2 s. No reply was wrong or late, and neither build reached the dear state. So nothing supports that guess, and the state is still not traced.

| build | valid | bad refusals | field cost |
| --- | --- | --- | --- |
| 8754da48 | 6 of 9 | 17; 44; 0; 3; 114; 42; 70; 6; 14 | 14,770 to 19,506 |
| fd48e7f4 | 8 of 9 | 0; 1; 8; **396**; 0; 3; 35; 3; 12 | 15,479 to 17,997 |

A tenth pair came first, and was cut off after 150 s with no report, where the others took 80 s. We do not know why. It was the first to write the machine's memory.

## What was not measured

We did not repeat the commands of [the manual's figures](../../docs/performance.md). None of them uses these three workloads, and nothing here contradicts them.
