# Work outside the engine

**Problem.** A server took 0.8 to 1.0 cores on `day`, against a target of 0.7, and over 1.3 on sliced site 8. The engine's goroutine was a third of the first and half of the second.

`perf`, which sees the kernel and the runtime's own threads, gave these cores for each server. All figures here are from 8-core virtual machines on shared hosts.
The same build varies by 15% from run to run, so a change is judged by its own line of the profile.

| | engine | Go's scheduler | its monitor thread | peers | field links | HTTP | record and costs | collector |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | 0.28 | 0.19 | 0.06 | 0.10 | 0.07 | 0.09 | 0.01 | 0.01 |
| site 8 | 0.62 | 0.13 | 0.00 | 0.14 | 0.11 | 0.09 | 0.11 | 0.05 |

## Each change

| change | by itself |
| --- | --- |
| Shared costs look a sensor's station up in a table, and price only this server's questions (99f3924) | Site 8: the record's goroutine from 0.105 cores to 0.03 or 0.04 |
| Bits are coded by the word, and frames between servers need no table of stations (8996d88) | Site 8: reading the field from 0.057 to 0.047, and reading peers from 0.076 to 0.06 or 0.07. Writing to the field did not change |
| A run is encoded once for all peers (be8803d) | Site 8: encoding from 0.052 to 0.025, measured only with the row above |
| Sockets use raw system calls (e15788c) | `day`: 12,200 context switches a second became 6,800, and the monitor thread's 0.077 cores 0.002 |
| The heap is on huge pages (9e5a759) | One of three servers had them: 10 and 13% less CPU on site 8, and nothing clear on `day` |
| One goroutine writes to up to 16 field links, and a stream's writer sleeps only if it must (51e7cc0) | `day`: 7,300 switches became 6,800, in one run each. No gain in CPU showed |

Together, 0e61f38 against 51e7cc0, alternately on one machine. Cores are the mean of three servers.

| | cores before | after | refusals before | after | worst class before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `day` | 0.99, 0.91, 0.93 | 0.78, 0.84, 0.73 | 1,903, 1,271, 3,368 | 920, 1,130, 1,578 | all valid | all valid |
| site 8 | 1.54, 1.46, 1.47 | 1.34, 1.40, 1.42 | 16,361, 13,562, 11,820 | 2,804, 2,007, 2,358 | 57, 89, 93% | 98.3, 98.5, 96.9% |

The second build also plays the field in 4 programs and not 20 (80914a7), which frees the machine, so the fall in refusals is not all from these changes.

**The target of 0.7 is missed.** The cause that remains is waking threads: about 14 switches in each 2 ms tick, at about 25 µs each on a virtual machine.
Besides raw calls and fewer writers we tried fewer threads. One server with `GOMAXPROCS` of 2 took about 10% less on `day`, and with 1 about 25% less.
That was not kept, since the spare threads are what keeps replies on time when the engine is busy.
Not built: taking the sockets out of Go's poller, to read them all once a tick. It could save about 0.1 cores on `day`, and less where CPU is short, since a busy server sleeps less.

**Wrong guess.** That the collector mattered. It is 1% of `day` and 4% of site 8, so its settings were left alone.

**A mistake.** Huge pages were first asked for with one allocation of a gigabyte. If it began in used memory, Go cleared all of it: one start in ten reached 964 MB.
In a failover run a restarted server showed 1,034 MB, and the cluster had no quorum during the next fault. It is now marked in pieces (15dd87a).

## One encoding, and a call that hung

Servers spoke gob, JSON and MessagePack to each other. All messages are now generated MessagePack, apart from Raft's own.
What is stored (snapshots, changes of the registry) or is HTTP's (a forwarded body, a standing question's reply) travels inside them as it is.

A change of the inventory once hung for 70 s. Calls between servers ride a stream that drops what it holds when its connection breaks, and the caller then waited
for two minutes unless the leader changed. That would explain it, but we did not catch it in the act. The caller now asks twice a second whether its call is in hand,
and reports `unknown_outcome` if not. Sending it again would need the leader to remember every outcome, across restarts.

## Plain HTTP

Saving every reply of `failover` showed late ones at two times.

| when | cause | change |
| --- | --- | --- |
| in a blackout, most of them | The bench's plain caller made its own refusal at the deadline, so each was late. | It gives up 5 ms before (8fcefc4). |
| the first 0.5 s, up to 77 | It opened thousands of connections, and fell up to 100 ms behind its own timetable. | It keeps pools that are open from the start (e56c96b). |

With only the first change one run in three was valid. With both, three of three had nothing late, and worst classes of 99.86% or more. The servers and field had 8 cores, and the sender 8 others.
Both causes were in the caller, so a script that opens its connections in a burst can still see late replies.

**`storm` at 30,000 POSTs a second is missed.** Three servers and three senders had five cores each, on a host that was contended.

| caller | result |
| --- | --- |
| the Go client with `--no-stream`, one run | 5,901 late of 1,050,000. The sender that we read had none after 5 s, and every class good. Servers took 2.0 to 2.5 cores |
| `--plain`, two runs | Collapse: the senders fell seconds behind. Asking again after a fifth of the deadline multiplies the load just when replies slow |

Three later runs of `--plain` on 32 quiet cores, at a4bc95f, had 60,780 to 160,758 late of 1,351,619, against 125,263 to 580,564 at 8ea41db. The late replies began in the first second,
and the sender fell 275 to 311 ms behind. It probably ran out of files, since it could not read the field's totals either.

Raw system calls, open pools and a caller that does not ask twice were the three things tried. Over half of a server is then in `net/http`'s connections, and a fifth the engine.

## Heavy clients

Each ran for 18 s beside `day`, on the same 8 cores, twice. All eight runs were valid, with a worst class of 99.83% or more. Nothing was changed for them beyond the savings above.

| beside | what the heavy client got | most MB |
| --- | --- | --- |
| 8 parallel explanations of 48,000 sensors | 426 answers | 600 |
| 30 watches with `explain` | a quarter answered, the rest `overloaded` | 603 |
| 200 new fleet-wide selectors a second | 44% answered, the rest `overloaded` | 677 |
| 16,500 idle connections to one server | `/healthz` answered 84 of 84, one after 212 ms. In the first run our tool failed to open the last 224, and its checks failed too | 647 |

Finding new selectors is 4% of a server on site 8, and was not changed. `market` was valid in two runs of two. `adhoc` was not (89 and 96%), with half of its CPU in the engine.

## Floods

One server on two cores got a flood of feeder sums with 200 ms deadlines for 10 s, beside a desk that asked 500 a second. Single runs.

| flood | its late replies | the desk |
| --- | --- | --- |
| 10,000 and 12,000 POSTs a second | 0 | unharmed |
| POSTs flat out on 400, 500 and 800 connections, 8,000 to 15,000 a second | 0 | unharmed |
| 16,000 POSTs | 0.4% | some refused |
| 20,000 POSTs and more, on 4,000 connections | 20% to over half | most refused |
| a stream of 350,000 to 1,200,000 | 0.3 to 7% | up to a fifth refused in a second, some as `no_server` |

In the three runs that we read second by second, the desk's refusals ended within 2 s of each flood. The server reached about 1 GB. `TestAStreamIsOnTimeInAnOverloadAndAnsweredSoonAfter` shows that from a seed.
POSTs beyond 12,000 a second are late because [a request cannot be shed cheaply](sharing-time.md): 30% of the server is then in system calls, most of it writing replies.

**A flooded stream stalled on its own record.** Two seconds of replies, up to 64 MB, were gathered and then encoded in one piece. A block is now written once it holds 8 MB.
The flood ran beside all of `day`, with the server on two of a machine's 8 cores. Builds alternated, on two machines.

| lines a second | late before | after | MB before | after |
| --- | --- | --- | --- | --- |
| 100,000 | 13%, 16% | 1.6%, 0.4% | 854, 852 | 462, 463 |
| 200,000 | 8.5% | 1.8%, 9.8% | 985 | 487, 492 |
| 300,000 | 29%, 41% | 5.7%, 12% | 944, 891 | 522, 523 |

**No rate of flood by stream has been shown to have nothing late**, and `day`'s own queries were refused in part until the flood ended. What stalls it still was not found.
The attempts so far are this one, raw system calls, and [reading ahead with finished refusals](sending-30000-queries-a-second.md#beyond-the-highest-rate).
