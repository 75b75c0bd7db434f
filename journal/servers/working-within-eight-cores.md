# Working within eight cores

**Problem.** Three servers, 20 field processes and the sender must share 8 cores. With every server applying every frame, `day` fitted, but the
sliced sites, `market`, `trip` and `adhoc` were refused as `overloaded`. One leader failed on all of those too. **This was not solved.**

All figures are single runs of 45 s on virtual machines whose hosts were shared. The same build answered 89 to 96% on one site, so small differences mean nothing.

| answered | one leader | every server, the range of the last builds |
| --- | --- | --- |
| sliced site 4 | 33% | 99.6 to 99.9% |
| sliced site 8 | 99.7% | 83 to 98% |
| `market`, where some refusals are due | 80% | 64 to 69% |
| `trip` | 23%, and 18,327 late | 57 to 76% |
| `adhoc` | 92% | 80 to 85% |

## Where the time goes

A trace shows the engine's goroutine running all the time, and the profile gives it 60 to 75% of a core: the kernel has the rest. The machine is 85 to 90% busy,
of which the simulated field takes 2 to 2.7 cores. In the engine, the planner has half, and the policy and applying frames a quarter each. The planner's profile is flat and
nearly all waits for memory: about 500 ns for each station that a question touches.

## What was tried

| change | result | kept |
| --- | --- | --- |
| Read a settled part from two cache lines, and remember settled counts | not measured alone | yes |
| Run the simulated field at low priority, on one thread | servers no longer starved by it | yes |
| Pace large plans at 100,000 probes a second, and shed a query that has had no round in two thirds of its time | with the next row, late replies in a cold start fell from 800 to 0 or 1 | yes |
| Give the planner as long as the other work took, from 2 to 8 ms | not measured alone | yes |
| [Send a question to one server](every-server-answers.md#where-a-question-is-answered) | `market` from 49 to 68% | yes |
| Huge pages for the whole machine | about 7% less CPU; no run became valid | no |
| Run the policy beside the planner while behind | nothing on 8 cores, where no core is free; it frees a quarter of the engine where one is | yes |
| Gather inputs for 2 ms, not 1, in servers and field | `day`: idle from 26 to 38%, p99 109 and 110 ms. Site 8: 83 to 98%, on different machines | yes |
| The same for 3 ms, and 4 in the field | no more saved, and p99 118 ms | no |
| Four field processes, not 20 | 0.8 cores less; site 8 from 96 to 99% | no: every server must hold some |

Not tried: splitting the policy's surveys between servers, and encoding a batch once for all peers.

## Late replies

A single late reply makes a run invalid, and about half the runs of `day` had a few. We put that down to the hosts for an hour.
Then two machines had theirs at 11.8 s. The policy renewed every first guess after 12 s, so 100,000 sensors were probed in one second, at 20 times the usual cost.
Renewals are now spread over 8 s: at a tenth of the size, the worst second fell from 14,250 to 3,280.
The Go client also asks another server when a reply is overdue, since a stall of 20 ms is too short to seem like silence.

## Plain callers

A script that asks the next server after a fifth of its deadline sends nearly every 200 ms query three times, with 160 and 120 ms left.
Stations were hurried to suit those, and vouched twice: 13,142 a second on `day`, against 7,056. They are now never hurried for less than 200 ms,
unless the caller says with `spent_ms` that a first try failed. Under the same faults, plain and Go callers then cost 8,073 and 7,852.
The price is that a true deadline of under 200 ms waits longer for a missing signal.

With the plain sender on the same 8 cores no run was valid: it opened thousands of connections in the cold start, fell behind, and once did not recover for 30 s.

## Ten wrong answers

One run of `trip` had ten answers judged wrong, all sent 4 to 11 ms before a sample boundary. Each field process found the workload's start by reading two clocks in turn,
and one that lost the CPU between them would run ahead of the truth by as much. Those processes had just been given low priority. That is mended, and no wrong answer
came in about 60 runs after it. The cause is inferred: we did not catch it in the act.

## With sixteen cores

Runs of 42 s, so with only 12 s judged, on a quiet machine. Each pair is without and with reading a large group on four cores (9756a44, whose test does not compile; reverted).

| workload | worst class | `overloaded`, nearly all in the warm-up |
| --- | --- | --- |
| site 8 | 100%, 100% | 2,786, 1,762 |
| site 4 | 100%, 100% | 148, 143 |
| `market` | 99.25%, 99.40% | 686, 234 |
| `tail` | 100%, 99.90% | 181, 314 |
| `adhoc` | 96.5%, 96.2% | 717, 808, most at 30 s |
| `trip` | 94.4%, 94.1% | 2,747, 2,585 |

No verdict changed, so the simpler code stays. Longer runs of an earlier build, of 50 and 80 s, had failed on site 8 (94.2%, on a busy host), `market` (98.5%) and `tail` (98.8%).

`adhoc` and `trip` are valid in replay, where work takes no time. In real time both fail in bursts: `adhoc` in the second when its new thresholds arrive, and `trip` when its scripts ask in lockstep.
Three more things were tried on `adhoc`, on a busier machine where it gave 96.2%, and all were worse.

| change | worst class |
| --- | --- |
| The planner replies 11 ms later, to give probes more time | 92.6%: fewer `too_slow`, but the handler's timer then refuses first |
| The same, with 1 ms ticks | 92.2% |
| 45,000 probes a second, not 100,000 | 93.3%, and 90.8% on `trip` |

The first row undoes an earlier change: the planner's lead over the handler's timer had been raised from 10 to 18 ms, for a 200 ms query, after that timer
refused begun queries on `tail`. That row is the only measurement of it by itself, and no test fails without it. The lead should follow the engine's measured delay instead.
