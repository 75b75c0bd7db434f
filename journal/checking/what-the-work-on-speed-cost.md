# What the work on speed cost

**We found no loss that we could pin on the new code.** [Six last pairs](#the-last-build-in-pairs) cleared `trip` where it has enough cores. It first looked two to ten times worse in bad refusals. That did not hold when both builds ran at the same moment, and eight commits along the way showed no step.
`trip` was valid in both builds on 16 cores of a quiet host, in one run each. It was valid in no build on 8 cores, or while the host was busy.

`day` costs what it did, and its p99 was 2 to 17% higher, on a host that was busier in the new code's turns. `tail` was 14% cheaper, in one run. With an age of 5 s it had a thirteenth of the bad refusals, and is still not valid.
No reply of any run was wrong, stale or failed.

## The method

The old code is e5d2cb5c, the last release, and the new code is 4ba30109. They took turns on a virtual machine of 32 AMD EPYC cores, three times each, and each was judged by its own checker. Each turn first wrote 40 GB of memory.

Four runs at full size went side by side, on 8 cores each: `day` (seed 61207, 55 s) fresh and aged, and `trip` (seed 28414, 50 s) with the client library and with `--plain`.
In the first turn only, `tail` (seed 61208, 70 s) then ran fresh and aged, on 16 cores each. The seeds of `day` and `tail` are new, and that of `trip` is from [the earlier measurement](what-the-fixes-of-the-bug-round-cost.md).

```sh
taskset -c 0-7 bracket bench --workload DIR --port 16100 --report FILE [--plain] [--max-age 5s]
```

The host was busy. The cores waited for it **227, 126 and 1.2 s in the old code's turns, and 250, 189 and 94 s in the new code's.** The first figure of each covers `tail` too.

## The figures

Each cell lists the runs in order. Cores are the report's `server_cpu_cores`.

| workload | build | valid | bad refusals | late | answered, % | field cost | p99, ms | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | old | not the first | 0 | 28; 0; 0 | 100 | 7,059; 6,883; 6,968 | 120; 128; 117 | 0.72; 0.76; 0.69 |
| | new | all | 0 | 0 | 100 | 6,977; 6,883; 6,874 | 128; 131; 137 | 0.71; 0.75; 0.77 |
| `day`, aged | old | not the first | 20; 60; 22 | 6; 0; 0 | 99.97; 99.92; 99.97 | 4,991; 3,933; 3,747 | 74; 98; 73 | 0.45; 0.49; 0.46 |
| | new | all | 47; 28; 19 | 0 | 99.94; 99.96; 99.98 | 3,937; 5,112; 4,475 | 92; 70; 79 | 0.47; 0.53; 0.55 |
| `trip` | old | **none** | 3,486; 4,505; 895 | 0 | 94.7; 93.2; 98.6 | 59,806; 58,841; 52,552 | 461; 455; 414 | 0.94; 0.92; 0.77 |
| | new | **none** | **8,116; 12,960; 9,149** | 1; 1; 0 | **87.7; 80.4; 86.2** | 65,547; 70,156; 58,008 | 476; 481; 478 | 0.93; 1.02; 0.94 |
| `trip`, plain | old | **none** | 26,866; 31,357; 25,452 | 5,854; 5,278; 3,002 | 59.4; 52.6; 61.6 | 55,653; 60,182; 62,846 | 496; 495; 467 | 1.08; 1.20; 1.14 |
| | new | **none** | 24,737; 28,678; 33,598 | 5,558; 4,741; 5,737 | 62.6; 56.7; 49.3 | 53,797; 54,440; 57,121 | 472; 479; 498 | 1.11; 1.15; 1.21 |
| `tail` | old | yes | 0 | 0 | 74.2 | 16,531 | 970 | 1.01 |
| | new | yes | 2 | 0 | 74.2 | 14,192 | 970 | 0.96 |
| `tail`, aged | old | **no** | 2,768 | 0 | 79.1 | 14,884 | 970 | 1.13 |
| | new | **no** | 217 | 0 | 79.8 | 14,655 | 969 | 0.90 |

On aged `tail`, the worst class was 61% good in the old code and 96% in the new, where 99% is needed. It sent 7% more bytes in the field.

## `trip`, with both builds at the same moment

Taking turns gave the builds different hosts, in effect. So we ran e5d2cb5c beside 6fe68eb7, on separate cores. Only the last row's runs were valid.

| cores each | waited, s | build | bad refusals | late | answered, % | field cost | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 339 | old | 12,517 | 20 | 81.1 | 59,578 | 476 |
| | | new | 8,936 | **1,934** | 86.5 | 64,114 | 532 |
| 16 | 302 | old | 2,198 | 0 | 96.7 | 60,434 | 464 |
| | | new | 2,552 | 4 | 96.1 | 57,151 | 458 |
| 8, twice | 18 | old | 1,624; 1,597 | 0 | 97.5; 97.6 | 53,374; 52,571 | 455; 455 |
| | | new | 255; 1,016 | 0 | 99.6; 98.5 | 51,886; 52,147 | 409; 426 |
| 16 | 2.8 | old; new | 0; 2 | 0 | 100; 99.997 | 49,069; 49,353 | 222; **249** |

We did not find the cause of the 1,934 late replies. The one quiet pair is too little to tell whether p99 has risen.

## `trip`, along the way

We then ran eight commits on 8 cores each, four at once, changing their cores each time. They are listed oldest first, and 7fc8c97a is from before the work. **None of the 24 runs was valid.**
The odd rows ran together, and waited 6.0, 1.4 and 0.5 s. The even rows waited 4.1, 0.7 and 0.5 s.

| commit | bad refusals | late | field cost | p99, ms |
| --- | --- | --- | --- | --- |
| 7fc8c97a | 951; 1,007; 36 | 0 | 55,768; 52,770; 50,239 | 456; 426; 286 |
| 71e0c679 | 545; 1,875; 336 | 0 | 51,877; 52,535; 51,007 | 413; 444; 391 |
| 70a35cdc | 2,584; 1,470; 75 | 0; 0; 2 | 53,920; 55,217; 50,507 | 471; 457; 331 |
| d058e365 | 446; 191; 715 | 0 | 51,081; 52,510; 51,696 | 357; 407; 343 |
| 9a4bac03 | 835; 3,020; 81 | 1; 0; 0 | 54,917; 52,900; 50,896 | 438; 459; 329 |
| 136802f0 | 146; 197; 132 | 0; 11; 1 | 51,304; 51,589; 52,127 | 374; 368; 413 |
| 5f236982 | 2,750; 126; 60 | 0 | 56,227; 50,692; 50,861 | 465; 383; 334 |
| 5fd1c180 | 2,094; 1,269; 96 | 0 | 55,330; 53,262; 51,571 | 463; 460; 372 |

One commit's runs differ by up to 46 times, so three runs cannot show a loss of two times. Eight cores are too few for three servers, the field and the sender at the trip, and were a poor choice for this comparison.

One lead is left. With the client library, `trip` had late replies in 8 of 26 runs of the code from 70a35cdc on, which covers a short query whose home stalls, and in 1 of 14 runs of earlier code. All were short of CPU. Many pairs on 16 quiet cores each would settle both this and the p99.

## The last build, in pairs

We then ran such pairs: e5d2cb5c beside a2918800 at the same moment, on 16 cores each, changing sides for each run of `trip`. The cores waited 21, 0.3, 9.3, 0.3, 11 and 0.3 s for their host. The divided `day` (seed 71301, 45 s, five servers and four partitions) followed the first, third and fifth. No reply was wrong or late.

| workload | build | valid | bad refusals | field cost | p99, ms |
| --- | --- | --- | --- | --- | --- |
| `trip` | old | not the fourth or the sixth | 1; 2; 4; 81; 1; 64 | 49,585; 49,152; 49,792; 49,411; 49,606; 49,175 | 235; 229; 261; 236; 227; 259 |
| | new | **not the first** | 48; 0; 0; 0; 1; 1 | 50,012; 48,682; 49,507; 49,370; 49,937; 49,130 | 269; 231; 248; 233; 255; 235 |
| divided `day` | old | all | 0 | 7,685; 7,627; 7,602 | 106; 107; 106 |
| | new | all | 0 | 7,666; 7,636; 7,669 | 107; 107; 106 |

So `trip` is no worse in cost or in refusals, and its median p99 is 241 ms against 235, which is inside the old range. Neither build is always valid on it. These pairs were not short of CPU, so they say nothing about the late replies.
