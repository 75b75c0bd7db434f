# Where the time goes under thefts

The brief's test failed on 500 machines when 5% of the sensors turned slow while three servers were being robbed. [The earlier table](where-the-time-goes.md) has the method, the limits and that run. This one follows the work that came after it.

## Before the work, on one machine

This is `onehost.sh` on a quiet machine of 32 cores, with 100 s of `day` (seed 9101) at full size, under TLS. Five servers had four cores each, two field hosts of 60 processes had four each, and so had the sender.
We ran e5d2cb5c and 7a69b22c alternately, three times each. The cores waited 0.8 to 1.6 s for their host in each run.

**All six runs were valid, with one bad refusal at most.** We had meant the servers to be robbed, and at first concluded that stops alone do no harm. That was wrong: the script had stopped each server's keeper, and not the server. The work on the clients found that, since they saw no lag. So this table is of servers that were left alone.

Times are medians of the three runs of 7a69b22c, in milliseconds. The shares are percent computing, sending, on disk, stolen and idle. Hosts of one machine end together, so there is no long tail here.

| phase | limit | half | 90% and last | servers | e5d2cb5c's last |
| --- | --- | --- | --- | --- | --- |
| servers loaded | 432 | 2,249 | 2,257 | 7/3/0/0/90 | 2,205 |
| every sensor heard | 120 | 2,775 | 2,823 | 9/6/0/0/85 | 2,909 |
| loss: stations moved | 0.2 | 32 | 33 | 10/4/0/0/86 | 39 |
| loss: server loaded | 288 | 1,068 | 1,068 | 12/5/0/0/83 | 1,049 |
| blackout: linked to all | 0.6 | 662 | 666 | 18/6/0/0/76 | 680 |
| blackout: servers loaded | 381 | 1,840 | 1,868 | 15/5/0/0/79 | 1,724 |
| blackout: stations heard | 0.8 | 1,868 | 1,922 | 15/5/0/0/79 | 1,757 |
| steady | | | | 9/5/0/0/86 | |

| queries | | limit | took | network | admission | majority | turn | computing | vouches | probes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| steady | typical | 0.4 | 57 | 1.0 | 1.4 | 4.6 | 1.2 | 0.1 | 48 | 0.1 |
| | slowest 1% | 71 | 112 | 1.0 | 1.3 | 4.8 | 3.0 | 0.4 | 105 | 15 |
| in and after faults | typical | 0.4 | 69 | 1.0 | 1.4 | 4.8 | 2.5 | 0.1 | 59 | 0.1 |
| | slowest 1% | 68 | 651 | 0.2 | 2.6 | 15 | 150 | 1.8 | 111 | 12 |

The rest of the slowest in faults is earlier tries, and waits that the engine did not finish.

Field cost was about 6,500 a second in the calm, 70,000 to 77,000 in the second of the onset, and 32,000 to 40,000 after it. The blackout's refusals lasted 5.1 s, of which the power was off for 2.4.
The machines mostly waited, for vouches, which are [the price of a low field cost](where-the-time-goes.md#the-largest-gap-and-what-stands-in-the-way). What is left to win is the work at the onset, its cost, and the return from a blackout.

## On 500 machines

This is the main job after the work: six minutes of `day` under TLS, with the brief's faults (23284d98, seed 9321). Five servers and one sender had eight cores each, and 494 field hosts had one. A round trip was 3.4 ms. [The run was valid](the-briefs-test-after-the-work-on-speed.md#does-the-briefs-own-test-pass-now).
The last column of times is from [the run before the work](where-the-time-goes.md#on-500-machines), whose servers were robbed more.

| phase | hosts | limit | half | 90% | last | last, before | servers | field | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| field loaded | 494 | 1,582 | 759 | 1,023 | 1,918 | 1,635 | 5/7/1/9/79 | 59/15/0/1/25 | More work: it was busy throughout, with 230 sensors, and it also served the clocks. |
| servers loaded | 5 | 387 | 2,975 | 3,023 | 3,023 | 8,140 | 4/6/0/8/82 | 5/3/0/1/92 | Waiting for the founding. It was 94% idle. |
| linked to all | 494 | 10 | 891 | 1,116 | 1,169 | 1,769 | 13/19/0/21/46 | 4/4/0/6/86 | Waiting: 4,940 links open at once. No tail. |
| every sensor heard | 494 | 136 | 2,908 | 3,258 | 5,198 | 5,092 | 9/17/0/17/57 | 3/3/0/7/87 | Waiting. It was 74% idle, and lost 18% to its host. |
| parting: stations heard | 25 | 14 | 318 | 716 | 804 | 866 | 10/16/0/16/59 | 2/2/0/6/90 | Waiting, 96% idle. |
| parting: linked to all | 25 | 10 | 1,213 | 1,408 | 1,492 | 1,721 | 9/16/0/16/59 | 2/2/0/6/90 | The same. |
| loss: stations moved | 183 | 3.4 | 106 | 108 | 118 | 134 | 8/13/0/8/72 | 2/2/0/6/90 | No tail. Up to 100 ms of this is the measure's own. |
| loss: server loaded | 1 | 403 | 1,357 | 1,357 | 1,357 | 2,423 | 9/15/0/5/70 | 2/2/0/6/90 | |
| loss: linked to all | 494 | 10 | 1,229 | 9,582 | **17,275** | 17,809 | 8/15/0/8/69 | 2/2/0/6/90 | The fault, as before: a silent spare link learns of it late. That cost no answer. |
| blackout: servers loaded | 5 | 709 | 2,530 | 2,585 | 2,585 | 4,599 | 10/16/1/15/58 | 3/3/0/7/88 | Waiting for the founding, 75% idle. |
| blackout: linked to all | 494 | 10 | 1,693 | 1,726 | 1,731 | 2,620 | 11/17/1/13/58 | 3/3/0/7/87 | Waiting for the servers. No tail. |
| blackout: stations heard | 494 | 14 | 2,480 | 2,519 | 2,619 | 5,190 | 10/16/1/14/59 | 3/3/0/7/88 | The same. |
| steady, for 233 s | | | | | | | 7/15/0/10/68 | 2/2/0/5/91 | The sender's shares were 7/10/0/15/67. |

| queries | | limit | took | before | network | admission | majority | turn | computing | vouches | probes | other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all 702,404 steady ones | typical | 6.7 | 66 | 76 | 4.0 | 1.4 | 6.6 | 2.6 | 0.1 | 51 | 0 | 0.1 |
| | slowest 1% | 75 | 127 | 181 | 5.3 | 1.5 | 7.2 | 4.2 | 0.7 | 121 | 17 | 1.9 |
| sum in 200 | typical | 6.7 | 65 | 73 | 4.1 | 1.5 | 6.8 | 1.9 | 0.1 | 51 | 0 | 0.1 |
| | slowest 1% | 50 | 116 | 131 | 5.6 | 1.5 | 7.0 | 5.2 | 0.2 | 104 | 0.1 | 2.5 |
| min in 200 | typical | 37 | 73 | 80 | 3.9 | 1.5 | 6.6 | 2.9 | 0.1 | 58 | 0 | 0.1 |
| | slowest 1% | 86 | 120 | 136 | 5.6 | 1.5 | 6.9 | 5.2 | 0.3 | 106 | 1.3 | 3.5 |
| count in 200 | typical | 6.7 | 23 | 52 | 6.1 | 1.7 | 7.5 | 4.4 | 0.5 | 3.3 | 0 | 0.1 |
| | slowest 1% | 6.7 | 112 | 133 | 5.8 | 1.5 | 7.2 | 2.8 | 1.0 | 104 | 2.1 | 2.6 |
| 289,206 in and after faults | typical | 6.7 | 81 | 91 | 4.4 | 1.5 | 8.4 | 5.3 | 0.2 | 59 | 0.1 | 2.8 |
| | slowest 1% | 73 | 651 | 670 | 2.3 | 1.2 | 14 | 80 | 1.2 | 338 | 7.0 | 1,000 |

Field cost was 7,352 a second in the calm, which is 1.10 times its floor. It was 48,900 in the second of the onset, and 24,400 while sensors stayed slow, against a floor of about 24,000.

**The machines still mostly wait.** A server computed for 7% of its time. The slowest 1% of steady queries are now within twice their limit. Much of that gain may be from the steadier machines, and not from the build.

What stands in the way of more:

1. **Vouches** are 51 of a typical query's 66 ms, and are [the price of a low field cost](where-the-time-goes.md#the-largest-gap-and-what-stands-in-the-way).
2. **The onset** costs twice its floor, and [spending less there refuses more](../planning/cost-while-sensors-are-slow.md).
3. **A blackout's return** is 3.6 times its limit. The listen for another cluster takes 0.9 s of it, and must stay.
4. **Stopped servers on real processes** refuse more than the simulation does. With two cores each, [one quiet run had 186 bad refusals](../callers/spreading-by-load.md), where e5d2cb5c had 466 to 640. That gap is not traced.
