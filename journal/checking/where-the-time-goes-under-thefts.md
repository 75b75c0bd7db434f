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
