# A thousand machines

**Problem.** With one leader, 400 machines refused for 2 s at its loss, and 840 had 378 elections. Does the design without one hold at 1,000?

**Outcome.** It carries the load and the faults: after the warm-up nothing was late, and every class was over 99% good. But the cold start has
late replies, so **no run was valid**. The runs took about 550 core-hours: 45 on 21 machines, and 504 on 1,000, of which 190 went on starting them.

## The tool

Earlier runs used scripts outside the project, and judged each sender alone. `bracket hosts` now runs each role from one list, and judges all senders
together. Order is compared exactly within a sender, and between senders with the clocks' error as a margin. A freeze excuses only its own sender.

Clocks began up to 19 ms apart. chrony then bounded each one's error by 2 ms, and two of a thousand by up to 2.8. We allowed 5 ms between any two.
No reply in a sound run needed the allowance for skew.

Extra refusals were measured against all time away from server faults. A cut of the field refuses most queries, and would have made every loss look free.
Faults of the field are now left out too.

## Every run

All had TLS and 5 servers of 8 cores. The workload was `day`, seed 22, unless it says otherwise. "Faults" means 5% of stations at 800 ms for 12 s,
another 5% cut for 15 s, a server's power loss, a pause and an isolation. The field simulated its own faults, and its clocks had only their real drift.

| run | machines, field processes | build | result |
| --- | --- | --- | --- |
| faults | 20, 22 | `20c389e` | Spoilt: our script named a workload that the servers lacked, so none started. |
| faults, blackout | 20, 22 | `20c389e` | Nothing late; worst class 99.09%; 0, 0 and 26 extra refusals. One error, below. Refusals ended 2.7 s after the servers' return. |
| the field's faults only | 1, 20 | `20c389e` | The baseline for cost. 2 late on 8 cores that were 92% busy, so not valid either. |
| faults, blackout | 20, 2,970 | `20c389e` | Spoilt: 270 processes on a host needed up to a minute to load, and had 25 s. From 40 s all classes were good. The three faults had 5, 33 and 14 refusals in all. |
| 1,000,000 built-in sensors, 30,000 queries/s, a power loss | 20, 44 | `6dcc302` | 639 late in the first 10 s. Sums with 200 ms were 86 to 92% good. 3.3 to 3.8 GB a server. |
| two centres | 20, 22 | `6dcc302` | Spoilt: the servers had another workload's inventory, with other limits and stations. The checker found 3 wrong, 799 stale and 720 backwards. |
| two centres, with the right inventory | 20, 22 | `6dcc302` | No promise broken. 14 extra refusals for two servers lost. Two classes failed in the last 5 s: counts at 98.9%, and 5 s sums, probably because we stopped the field too soon. |
| faults, blackout | 1,000, 2,976 | `9869fc0` | 477 late in the first 4 s. Worst class 99.36%; 18, 59 and 53 extra refusals. The faults landed late, so the run ended before recovery from the blackout. |
| blackout | 1,000, 2,976 | `9869fc0` | 345 late in the first 3 s. Worst class 99.56%. Refusals ended 6 s after the servers' return, against a target of 5. |
| faults, with slower probes | 1,000, 2,976 | not committed | 131 late, all in the first second. Worst class 99.36%. |

## Where the bottleneck went

1. **The leader's network** is no longer it. Each server handled 21,000 to 24,000 packets a second each way, with no resends in the calm.
2. **Looking up selectors after a blackout.** Waiting queries reached a restarted server with an empty catalog. One plain count got no turn, and its
   status 400 ended the client's tries. Such a query now gets 503. The error did not recur in two blackouts on 1,000 machines.
3. **The cold start with thousands of links.** This is open. With 22 processes nothing was late. We guessed at the probes: the first 320 of every plan
   skip the pace, and small processes batch little. With no exemption and a third of the rate, beyond 256 processes, late replies fell from 477 and 345 to 131.
   That is one run, and no cure, so it was not kept. Two causes are untested. The senders' connections had been idle for most of a minute, and this network delays
   a first packet after 30 s. And many small plans also ask every station for a vouch at once.
4. **A server that comes back.** The worst second of the pause was the one in which the server woke (28 refusals), and of the isolation the one in which it ended (42).
   The seconds of the losses had 6 to 11, against a usual 2. We had expected the opposite.
5. **Pings.** From 30 to 180 s the field cost 8,679/s, against 7,703 on one machine, so the target of 5% was missed. Over the whole run, bare exchanges were 1,711 a second
   against 123. Cost rose most during the cut and the blackout, when a process with one silent station has only pings to send.
6. **The planner, at a million sensors.** A server used under 2.6 of its 8 cores, and shed queries in bursts every 5 s. We did not find what recurs.

Even without a fault, 1 to 3 queries a second with 200 ms deadlines are refused for a slow sensor. That leaves the worst class close to 99%.

## Not run

A sliced site on 100 machines, one process for each sensor, centres 40 ms apart, and the highest rate by number of servers.
A million sensors was tried once, not three times. No run parted field machines from the network itself.

## The last run

The final code, 4f300b7, ran 75 s of `day` on 20 machines with five servers, two senders and 24 field processes. One server was killed for 5 s, and another paused.
It was valid: worst class 99.77%, 0 and 12 extra refusals, a p99 of 125 ms at 200 ms, and a field cost of 7,875. It had no faults of the field, no isolation and no blackout,
so it does not retest the false error that spoilt the first run on 20 machines. That one had a worst class of 99.09%, and 0, 0 and 26 extra refusals.

## The cold start, and a second cluster with nothing to show

The late replies of the cold start were reproduced with thousands of links on about 20 machines. Each link sent its own small packets, which filled each server's packet queue,
so beats and replies waited there for up to half a second. A server that has too many messages now has its links join them (e2bb901). The figures of those runs were not kept.

A second cluster of 1,000 was then started at 8ea41db. The work was interrupted, no result from it was kept, and the remaining 560 core-hours were spent.
So the cure has not been shown at that size. Each result should have been committed as its run ended.
