# The brief's test, after the work on speed

Each question was written here before machines were borrowed for it. The rule for judging is [the same as before](a-thousand-machines.md#the-rule-fixed-before-any-run).

## Does the cure hold on twenty real machines?

The onset of slow sensors under robbed servers is now valid on ten unseen seeds of ten in virtual time, where it was valid on none. But we chose that simulation's stops and prices to match one failed run.
Real hosts take single cores and delay packets too, and only real machines can say whether the cure meets that. Twenty have shown the same failures as 500, so we begin with twenty.

There are five servers and one sender of eight cores, and 14 field hosts with 71 processes each. The run is six minutes of `day` with all the faults. We choose no machine by a trial.

**It was valid** (2ac1ed57, seed 9301). One server lost 40% of its time to its host, the others 2 to 11%, and the sender 10%. That is less than in the earlier valid run on twenty, so this run shows that nothing broke, and not yet that the cure works.

| | the earlier run on twenty | now |
| --- | --- | --- |
| wrong or late, of 1,080,000 | 0 | 0 |
| bad refusals; worst class | 154; 99.47% | 42; 99.83% |
| field cost a second; kB/s | 10,100; 354 | 9,619; 340 |
| answered; p99 | 88.0%; 574 ms | 89.6%; 446 ms |
| servers ready after the blackout's restart | 6 s | 2.6 s |
| refusals at the blackout | 9.4 s | 4.9 s, of which the power was off for 1.3 |

The loan used 11 core-hours.

## Is five million valid now?

Five million sensors failed in the same class as the brief's test, and two thirds of their refusals were `overloaded`. The engines now do less, the desk no longer holds them up, and callers spread by load. That size does not fit on one machine.
We take the same cluster as before: nine servers and four senders of eight cores, and 16 field hosts of four. It is one run of 80 s at 30,000 queries a second, on a new seed, with no choice among the machines.

**It was not valid** (ba3a1994, seed 9311). No reply of 2,398,940 was wrong, stale, backwards or dropped.
In that run the typical sum was won by a second try, since the client covers a short query whose home has been stalling. That raised a second question: does the doubling do harm at this size? We ran the same seed again on the same machines, with covering switched off and nothing else changed.

| | the earlier run, on other machines | now | now, with no covering |
| --- | --- | --- | --- |
| answered after the warm-up | 96.3% | 94.2% | 94.0% |
| sums of 200 ms that were good, in each ten seconds | 88 to 98% | 74 to 98% | 85 to 98% |
| late | 510 | 3,312 | 37,143 |
| servers: percent computing, sending, stolen and idle | 32, 20, 23, 26 | 32, 19, 20, 28 | 32, 19, 22, 27 |
| the most robbed server; sender | 53%; 28% | 51%; 43% | 66%; 41% |
| typical query, ms | 121 | 127 | 124 |
| of that: hearing a majority; other partitions | 19; 19 | 19; 23 | 19; 21 |

**Wrong guess:** covering made no difference that shows. The late replies follow the senders' stolen time, and in the second run the senders were up to 1.5 s behind.
**The work on speed gained nothing here that shows, and these runs are a little worse than the earlier one.** The machines differed, so we cannot say whether that is the build. We did not run e5d2cb5c on the same ones.

**What stands in the way.** The servers used the same half of their cores as before, and lost another fifth to their hosts. The savings were in large counts, slow sensors and the desk's lock, and this run has no slow sensors. Its time goes on frames and system calls, as [the profile at ten million](nine-servers-under-pressure.md) showed.
A sum of 200 ms typically takes 115, and needs two of three replicas of each of its partitions to be running at several moments. The field hosts were also over 20 ms behind for 1% of the time, which the judge does not excuse.
In virtual time, nine servers that lose 20 to 50% have 59 bad refusals at 3,000 queries a second with their engines under half busy, so more speed alone would not cure it.

The loan used 45 core-hours.

## Does the brief's own test pass now?

The simulation and the run on twenty are both valid, which earns one run at full size. Only that can say whether the margin is now enough with some hundreds of field hosts, and with whichever servers we are given.
We may spend 300 core-hours. With the time that they take to start, 1,000 machines would need about 350, so we ask for 800, and take the most that can be had. It is one run, on a new seed, with no choice among the machines.

More than 500 were refused again, so the run had 500. **It was valid** (23284d98, seed 9321), which no run on 500 had been. [Where its time went](where-the-time-goes-under-thefts.md#on-500-machines) has its phases and waits.

| | the last run on 500 | now |
| --- | --- | --- |
| wrong; late, of 1,081,000 | 0; 2 | 0; 0 |
| bad refusals; worst class | 379; 97.5% | 67; 99.52% |
| answered after the warm-up; p99 | 93.6%; 476 ms | 93.4%; 487 ms |
| field cost a second: in all; at the onset; while slow; calm | 9,774; 59,000; 33,000; 7,452 | 9,142; 48,900; 24,400; 7,352 |
| refusals after the blackout's restart; with the time that the power was off | 5.7 s; 8.1 s | 3.8 s; 8.4 s |
| time stolen from the five servers; the sender | 8 to 55%; 7% | 7 to 16%; 13% |
| the same, from the three most robbed servers while sensors turned slow | 20 to 57% | 17 to 28%, and 27 to 51% in the next ten seconds |

**The servers were robbed less than in the run that failed,** so one valid run does not prove that the margin is enough there. The sender was robbed more, and its least time to spare was 4.5 ms. [A thread that is stolen while it runs a query](../callers/a-thread-that-is-stolen.md) can still make a reply late, and one late reply fails a run.
The power was off for 4.6 s this time, against 2.4, which costs about 0.7 of a point of answers. The loan used 137 core-hours.
