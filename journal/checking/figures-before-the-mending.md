# Figures from before the mending

The manual of bd47c2e gave these. The planner, the field link and the serving layer have changed since, and they were not measured again.

## The loss of a server

For the loss of a server, a like workload ran for 62 s on 8 cores, with [faults](../../docs/workloads.md) of 2.5 s every 5 or 6 s. Cells are the refusals that followed, in three valid runs.

| lost | killed | paused | isolated | wiped | rewound |
| --- | --- | --- | --- | --- | --- |
| the server with most stations | 0 to 1 | 0 to 1 | 0 to 3 | 0 | 0 |
| the same, with `--plain` | 1 to 3 | 1 to 11 | 0 | 0 to 2 | 1 to 2 |
| Raft's leader | 0 | 0 | 0 | | |
| two of five | 0 to 1 | 1 to 7 | 0 to 10 | 0 | 0 |

## Changes and rates

These are from three valid runs each, of 40 to 70 s on 8 cores. [The journal](../callers/working-a-shift.md#times) times each command.

| change | effect |
| --- | --- |
| the record; with 1,000 standing questions a second | 1%; 4% more CPU, over six runs |
| five servers | 0.95 to 0.97 of the single leader's field cost |
| restarting a server | 0 to 1 refusals |
| relabelling 80 sensors; 48,000 | 0.3 s; 0.8 s, and no refusal |
| adding a sensor; changing its limits | up to 2 s, and 0 to 1; 0 to 9 refusals |

[Single runs](../servers/rates-by-servers.md) with two cores a server were valid after the warm-up at these queries a second. Most had late replies during it.

| servers | 1 | 3 | 5 | 3 of four cores |
| --- | --- | --- | --- | --- |
| recurring questions | 22,000 | over 33,000 | over 32,000 | |
| mostly new questions | 1,500 | under 2,200 | 4,700 | 9,300 |

## Separate machines

**Only the run on 20 machines is valid**, so the others' costs and times only describe them. No reply in them was wrong, stale or backwards, or dropped a sensor.

Each is one run on virtual machines, with 5 servers of 8 cores and, unless it says otherwise, `day`: 100,000 sensors at 3,000 queries/s.
Traffic went through tunnels that use the machines' own cores, with round trips of about 3 ms. Processors vary by up to a factor of 2.
Clocks were allowed 5 ms of error and skew. [The journal](a-thousand-machines.md) lists every run and its build.
Those builds lacked the [gap between messages](../../docs/architecture.md#the-parts), which is meant to cure the late replies of a cold start.

The first run slowed 5% of stations, and then cut off 5%, both in the simulated field. Then one server lost power, another was paused, and a third isolated.
The second, of 75 s, had only a server killed and another paused.

| run | why it is not valid | worst class | extra refusals |
| --- | --- | --- | --- |
| 1,000 machines, 2,976 field processes | 477 late replies, all in the first 4 s of load | 99.36% good | 18 for the power loss, 59 for the pause, 53 for the isolation |
| 20 machines, 24 field processes | it is valid, at a field cost of 7,875/s | 99.77% | 0 and 12 |
| two centres and a third place, 10 ms apart; one centre lost | two classes, in the last 5 s | 98.21% | 14 |
| 1,000,000 sensors at 30,000 queries/s; one server lost | 639 late in the first 10 s, and sums with 200 ms were often refused | 86% | |

| on 1,000 machines | |
| --- | --- |
| field cost, faults included | 8,679/s, which is 13% above one machine with 20 field processes |
| a cold start | 99% answered from the 9th second |
| a blackout, in a run of its own | refusals ended 6 s after the servers' return |
| a server, from `/proc` | 0.8 to 1.4 cores, and at most 614 MB |
| a field process, from `/proc` | 67 MB |
| machines, from outside | servers 37 to 53% CPU; the median 7% CPU and 18% of 4 GiB |

With 1,000,000 sensors a server took 2.1 to 2.6 cores and 3.3 to 3.8 GB. From outside, its machine was 52 to 66% busy.
