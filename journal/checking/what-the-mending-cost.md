# What the mending cost

`bracket bench` on bd47c2e and on bc44144, alternately, three runs each. The outside cases ran at full size, side by side, each on 8 cores of a machine that ran nothing else.
All 24 runs, the calm site's included, were valid, with no wrong or late reply. Cells are the range of the three.

| case | figure | bd47c2e | bc44144 |
| --- | --- | --- | --- |
| `day` | field cost a second | 7,080 to 7,102 | 7,555 to 7,583 |
| | kB a second | 82 to 83 | 91 |
| | share answered | 99.59 to 99.90% | 99.71 to 99.86% |
| | p99 | 119 to 121 ms | 109 to 110 ms |
| `failover` | field cost a second | 7,945 to 8,137 | 9,096 to 9,275 |
| | longest run of refusals at the blackout | 4.9 to 5.2 s | 6.3 to 6.5 s |
| `tail` | field cost a second | 10,241 to 10,348 | 17,813 to 18,039 |
| | kB a second | 119 to 120 | 191 to 193 |
| | bad refusals | 11 to 14 | 0 to 3 |

Most of the rise on `tail` came with [making up for faulty sensors](../bugs/bug-44-refusals-beside-faults.md): before that change it cost 10,373.
In an earlier set of three on 11 cores, bd47c2e was not valid on `tail` twice, once for a late reply and once for a class at 98.3%.

## Again, at b87bca4

The same method. One run of bd47c2e on `tail` was not valid. All others were.

| case | figure | bd47c2e | b87bca4 |
| --- | --- | --- | --- |
| `day` | field cost a second | 7,074 to 7,085 | 7,636 to 7,649 |
| | kB a second | 86 | 91 to 92 |
| | share answered after the warm-up | 99.996 to 99.998% | 100.000% |
| | p99 | 125 to 126 ms | 109 ms |
| `failover` | field cost a second | 8,103 to 8,162 | 10,372 to 10,696 |
| | longest run of refusals at the blackout | 4.9 to 5.4 s | 5.8 to 6.3 s |
| | bad refusals | 4 to 5 | 0 to 5 |
| `tail` | field cost a second | 10,176 to 10,267 | 21,043 to 21,485 |
| | kB a second | 118 to 119 | 209 to 212 |
| | bad refusals | 14 to 20 | 0 |

So field cost is 8% higher on `day`, 30% on `failover` and twice as high on `tail`.

## Which changes raised it

Field cost a second in `bracket replay --servers 3`, at a tenth of the size. We replayed ten commits between bc44144 and b87bca4, and only the last three moved it.

| build | `tail` | `failover` |
| --- | --- | --- |
| bd47c2e | 1,278 | 955 |
| ed75043 | 1,286 | 968 |
| bc44144, which makes up for faulty sensors | 2,130 | 1,042 |
| c78249a, which refuses less for one late probe or signal | 2,635 | 1,089 |
| 237199a | 2,586 | 1,081 |
| b87bca4 | 2,586 | 1,063 |

So both steps on `tail` are the price of [bug 44's fixes](../bugs/bug-44-refusals-beside-faults.md). The same two raise `failover`, but by only 11% here, so a part of its 30% in real time is unexplained.
