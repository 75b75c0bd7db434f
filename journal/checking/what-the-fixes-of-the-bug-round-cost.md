# What the fixes of the bug round cost

**With an age of 5 s, the new code was sometimes far dearer than the old, and we did not find why.** On a quiet host, one run of `day` cost 7,847 and one of `trip` cost 29,937, where 3,600 and 15,800 are usual.
Another of `trip` was not valid, while the host was busy; so was one of the old code's. Twelve more runs of `day` and six replays did not show the rise again, unless the engines were slowed, and then the old code had it too.

**`tail` with that age was valid in no run of either build.** Fresh queries cost what they did, and all their runs were valid. No reply of any run was wrong, stale, backwards, failed or late, or dropped a sensor.

## The method

The old code is e5d2cb5c, the last release. The new code is fe902475, which lacks the round's last fixes. The builds took turns, three times each, and each was judged by its own checker.

The machine was virtual, with 32 AMD EPYC cores, and ran nothing else. Each turn first wrote 40 GB of memory. Then `day` (seed 27301, 60 s) and `trip` (seed 27305, 45 s) ran on 16 cores, beside `tail` (seed 27302, 120 s) on the other 16.
All were at full size, on unseen seeds. That of `trip` was the first of three whose generator trips after the warm-up, at 30.6 s. Each ran fresh and then aged:

```sh
taskset -c 0-15 bracket bench --workload DIR --port 16100 --report FILE
taskset -c 0-15 bracket bench --workload DIR --port 16200 --report FILE --max-age 5s
```

The time that the machine's cores waited for their host was **1.7, 2.2 and 653 s in the old code's turns, and 1.3, 102 and 152 s in the new code's.** Each figure covers a turn's six runs.

## The figures

Each cell lists three runs in order. Field cost is that of sensors and stations together, and cores are the sum of three servers.

| workload | build | valid | bad refusals | answered, % | field cost | the stations' part | p99, ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | old | all | 0 | 100 | 6,877; 6,910; 6,862 | 3,929; 3,929; 3,930 | 112; 113; 122 | 1.70; 1.86; 2.14 |
| | new | all | 0 | 100 | 6,883; 6,863; 6,930 | 3,928; 3,927; 3,929 | 113; 112; 116 | 1.77; 1.77; 2.03 |
| `day`, aged | old | all | 5; 6; 61 | 99.99; 99.99; 99.93 | 3,561; 3,686; 3,738 | 971; 982; 990 | 51; 53; 81 | 1.08; 1.10; 1.38 |
| | new | all | 15; 8; 25 | 99.98; 99.99; 99.97 | **7,847**; 3,565; 3,615 | **3,998**; 976; 977 | **105**; 50; 70 | **1.88**; 1.09; 1.32 |
| `tail` | old | all | 9; 13; 12 | 72.9; 72.8; 72.9 | 14,283; 14,283; 14,488 | 6,240; 6,249; 6,240 | 970; 970; 971 | 2.36; 2.44; 2.87 |
| | new | all | 8; 4; 3 | 72.9 | 14,453; 14,437; 14,329 | 6,233; 6,247; 6,250 | 970 | 2.35; 2.40; 2.73 |
| `tail`, aged | old | **none** | 5,098; 4,238; 6,309 | 78.8; 78.6; 78.4 | 11,883; 12,077; 12,710 | 5,492; 5,712; 5,750 | 969; 969; 970 | 3.10; 2.96; 3.36 |
| | new | **none** | 4,656; 4,611; 6,104 | 78.7; 78.5; 78.5 | 12,286; 12,185; 12,230 | 5,575; 5,920; 5,619 | 969; 969; 970 | 2.97; 3.13; 3.30 |
| `trip` | old | all | 2; 1; 4 | 99.996; 99.998; 99.992 | 54,406; 54,012; 55,046 | 4,704; 4,728; 4,704 | 235; 210; 280 | 2.21; 2.08; 2.45 |
| | new | all | 0 | 100 | 54,574; 54,080; 54,509 | 4,735; 4,762; 4,694 | 210; 208; 251 | 2.02; 1.98; 2.38 |
| `trip`, aged | old | **not the third** | 0; 0; 808 | 100; 100; 98.41 | 15,940; 15,824; 22,730 | 161; 162; 567 | 29; 36; 351 | 1.11; 1.01; 1.46 |
| | new | **not the second** | 27; 366; 1 | 99.95; 99.28; 99.998 | **29,937; 23,488**; 15,871 | **1,617; 869**; 167 | 171; **376**; 33 | 1.56; 1.75; 1.22 |

The runs that were not valid failed by their refusals. On aged `tail`, the worst class was 38, 39 and 30% good in the old code, and 38, 40 and 31% in the new, where 99% is needed. On aged `trip`, it was 95% in both.

## Looking for the rise

In the dear run of `day`, the stations cost as much as they do for fresh queries. So the servers seem to have left the stills for fresh rounds, and stayed there. We kept no logs of that run.

`bracket replay --servers 3 --max-age 5s` shows no difference on the same workloads, so it could not lead us to a commit. All twelve replays were valid. Cells are the field cost with `--seed` 1, 2 and 3.

| build | `day` | `trip` |
| --- | --- | --- |
| old | 2,842; 2,914; 2,866 | 15,395; 15,399; 15,382 |
| new | 2,856; 2,923; 2,883 | 15,399; 15,406; 15,396 |

When the engines are short of CPU, both builds lose the saving alike. We replayed aged `day` on a busy machine with `--cpu-time`, on seeds 1 and 2, and none of these eight replays was valid.
At a factor of 2, the old code cost 5,244 and 6,393, and the new 5,447 and 5,294. At 4, the old cost 14,527 and 11,761, and the new 13,250 and 14,756. The stations' part rose to between 2,100 and 5,000.

To learn how often the rise comes, we ran aged `day` twelve more times with each build, for 42 s, four at once on 8 cores each. **None was dear.** Each row is a turn, and each cell lists its four runs. Waited is the time that the machine's cores waited for their host.

| build | waited, s | valid | bad refusals | field cost | p99, ms |
| --- | --- | --- | --- | --- | --- |
| old | 18 | not the third | 9; 8; 18; 3 | 3,636; 3,439; 3,563; 3,803 | 74; 66; 84; 68 |
| new | 8.8 | all | 6; 8; 23; 14 | 3,652; 3,334; 3,750; 3,935 | 70; 57; 78; 72 |
| old | 2.4 | all | 1; 5; 10; 6 | 3,450; 3,297; 3,570; 3,578 | 63; 60; 64; 67 |
| new | 0.4 | all | 4; 4; 3; 9 | 3,736; 3,485; 3,420; 3,610 | 60; 67; 55; 56 |
| old | 9.3 | all | 11; 2; 8; 10 | 3,562; 3,481; 3,580; 3,590 | 65; 64; 69; 73 |
| new | 1.0 | all | 13; 5; 14; 8 | 3,693; 3,434; 3,449; 3,669 | 76; 63; 65; 71 |

These runs were shorter, and none had `tail` beside it. One dear run of `day` in fifteen, against none in fifteen, does not show that a fix is the cause, and does not clear the fixes.
[An earlier build](the-round-on-pressure-measured.md#older-instants-on-real-processes) also had a dear aged run, but only under much stolen time.

One guess, untested, is that the state feeds itself: questions that fall back to fresh rounds make their neighbours do the same (`stills.MuchOf`). The two fixes nearest to that choice are 0ce80740 and 0b9197b3.

## The last fixes

We later ran 40bde66b against e5d2cb5c in the same way, with fresh queries only. **All 18 runs were valid.** The cores waited 11.3, 1.0 and 2.4 s for their host in the old code's turns, and 1.3, 2.2 and 1.2 s in the new code's.

| workload | build | bad refusals | field cost | p99, ms |
| --- | --- | --- | --- | --- |
| `day` (seed 28401, 55 s) | old | 0 | 7,244; 7,134; 7,080 | 120; 114; 120 |
| | new | 0 | 7,106; 7,130; 7,121 | 116; 119; 117 |
| `trip` (seed 28414, 50 s) | old | 3; 0; 1 | 49,380; 48,791; 48,845 | 228; 234; 222 |
| | new | 6; 1; 2 | 49,600; 49,253; 49,464 | 239; 241; 253 |
| `day` (seed 28402, 100 s), with `--servers 5 --partitions 4` | old | 0; 0; 1 | 7,129; 7,165; 7,169 | 107; 106; 106 |
| | new | 0 | 7,143; 7,164; 7,164 | 107; 106; 106 |

`trip` may be slightly worse: its medians rose by 1.3% in cost, and by 6% in both p99 and the servers' cores. That is one seed, and the earlier one showed no rise.
