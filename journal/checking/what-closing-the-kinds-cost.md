# What closing the kinds of wrong answer cost

The rules for devices, clocks, edits and memory all refuse where the truth is in doubt. The question was whether they cost field contacts or answers on a sound site.
The old build is 2807d74. No seed here was used for tuning.

## In real time

`bracket bench` ran `day` (seed 811, full size, 70 s, three servers) on 32 quiet cores. The builds alternated, three runs each. The new build is 8358f02. All six runs were valid.

| | old | new |
| --- | --- | --- |
| field cost a second | 7,515 to 7,591 | 7,530 to 7,538 |
| kB a second | 89.6 to 90.9 | 88.5 to 89.0 |
| p99, ms | 107.7 to 108.8 | 109.4 to 110.8 |
| refusals of 209,606, with the warm-up | 185 to 364 | 181 to 424 |
| cores for each server | 0.58 to 0.62 | 0.59 to 0.64 |

The p99 is about 1 ms higher. We did not trace that.

A second comparison used seed 812 and ebebd5f, which has the last fixes. Two new runs cost 7,380 and 7,395, against 7,352 to 7,422 for the old. Their p99 was 110.8 to 111.4 ms, against 108.1 to 110.5.
The third new run had two late replies and was not valid. Its virtual machine had waited 300 core-seconds for the host's processors.

## In replay

These are single replays at scale 0.1 with three servers, against 3e3748c. All were valid.

| workload and seed | old cost | new cost | old refusals | new refusals |
| --- | --- | --- | --- | --- |
| `day` 831 | 865 | 857 | 1 | 0 |
| `storm` 831 | 1,007 | 1,009 | 0 | 0 |
| `adhoc` 831 | 3,064 | 3,077 | 1 | 1 |
| `tail` 831 | 2,800 | 2,637 | 8,022 | 8,044 |
| `lone` 831 | 18,956 | 18,979 | 0 | 0 |
| `failover` 831 | 1,176 | 1,164 | 1,171 | 1,165 |
| `failover` 832 | 1,149 | 1,172 | 1,133 | 1,129 |
| `failover` 833 | 1,175 | 1,117 | 1,091 | 1,089 |

One earlier replay of `failover` had been 8% dearer. These three seeds do not repeat that.
The differences are not gains either: replay now runs [the real desk](../callers/the-desk.md), which alone moves its cost by about 3% each way.

Real Modbus lines do pay. A changed value takes two requests, and some units are [now seldom read](../field/retries-and-starved-units.md).

## What the independent tests showed

Each rule had passed its own search before someone else tried it on real processes. Those tests still found more than a dozen faults, and most were new outages or losses that the rules had brought.
The searches had left out the trigger: rewound disks, changes of members, a gateway's retries, or any check that a healthy unit is read again. A search for wrong values also needs a check that answers come back.
