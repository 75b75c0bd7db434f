# Thousands of field links

**Problem.** On 840 machines no leader lasted once the load began. The servers' pings took up to 1.6 s, and we did not know why. We
reproduced it on 100 machines, with 24 or 36 field processes on each, so that the leader had about as many links.

Every row is one run of `day`, seed 4, for 40 to 46 s, with five servers of 8 cores. Builds with a knob were not committed. The runs
used four different sets of machines, so only neighbouring rows with the same letter compare well.

| set | processes | build | late, of about 138,000 | refusals after a kill, ms | what we learned |
| --- | --- | --- | --- | --- | --- |
| a | 2,208 | `f701e07`, with elections held off | 652, 297 | | After the cold start all was calm: p99 106 ms. The leader's tunnel used half of its one core then, and all of it in the first 2.5 s. |
| a | 2,208 | and a field process waits 1 s before it seeks | 0 | 1,148 | The late replies came from the field moving to relays, which flooded the followers too. |
| b | 3,312 | a throttle, greetings 40 µs apart, seeks after about 40 ms | 0, 4 | 1,107, 1,272 | The quick seeks were 24,000 messages in the second of the kill. |
| b | 3,312 | small processes seek later | 0 | 1,769 | Late vouches were asked for again, which made them later. |
| c | 3,312 | overdue times follow the queues; greetings 80 µs apart | 0 | 1,382 to 2,195 | Both ends were resending more packets than they sent. |
| c | 3,312 | and TCP resends after 50 ms, not 8 | 1 | 548 to 616 | That was most of it. |
| c | 3,312 | 28 ms, and greetings 60 µs apart | 0 | 720 to 1,334 | |
| c | 3,312 | 50 ms, with 1% of packets lost for 28 s and no kill | 4 | | The worst class was still 99.9% good. |

The last few late replies had all been sent in the first 0.1 s, to the leader, by a client that had connected before there was one.
The client now gives such a query to a follower too.

## The cause

We had lowered TCP's wait to resend to 8 ms on every socket, just before the large run, to [survive lost packets](../callers/losing-packets.md).
That is right for a few busy links. With thousands, a delay of 100 ms at the leader has each waiting packet sent four more times, into
the same queue. A cold start or a round of greetings lit that fire, and an election moved it to the next leader.

## What was built

| change | why |
| --- | --- |
| Field links resend after 50 ms. | See above. |
| A throttle on all probes, driven by the field's round trips. | A fixed 100,000 a second was three times what this network carried. |
| Overdue times grow with the queues, and refusals leave that much sooner. | Asking again only lengthened the queue. |
| Greetings leave in turn. | The machine's queue holds 1,000 packets. |
| [The election timeout follows the delay](../servers/timing-elections.md). | A guard. It acts only once a delay has recurred. |

Not built: spreading the field over the followers for good, with each batching for the leader. It would quadruple the packets that
the cluster can take. But it would put the floods on the machines that keep the deadlines, and make every follower's loss a loss of evidence.

## The throttle's own faults

- **One stall looked like a jam.** On `adhoc`, one late step cut the rate from 223,000 to 40,000, and short bursts never raised it again.
  It now takes two steps in a row, and rises whenever it has held a probe back.
- **It saved up.** On 270 machines (`cd8f074`), a new threshold sent 2,200 probes at once, and delayed the leader's network by 60 ms. Many
  queries were waiting for slow sensors just then, and their refusals missed the followers' timers. Three classes were 98.4 to 98.9% good, and the run
  was not valid. Unused turns now lapse.
- **It measured against each link's quickest trip.** So a link with 300 ms of jitter was always congested, and in simulation kept a
  parted process off its relay for 52 s. It now measures against the link's mean.
- **It slowed sites that never needed it.** A cold start refused about 2,000 queries in a replay of `day`, against 71. On one machine the README's first
  query was refused, and a cold start at 30,000 queries/s had 37 and 67 late replies, against none. It now applies only beyond 32 field processes.
  Fewer links batch their messages, and TCP slows each of them by itself.

## On hundreds of machines

Each is one run of 150 s, with 5% of the field slowed, the leader killed, and 5% cut off. None had a wrong or late reply.

| machines | processes | commit | refusals after the kill, ms | the worst class, and why |
| --- | --- | --- | --- | --- |
| 270 | 3,406 | `cd8f074` | 913 | 98.4%: the burst of 2,200 probes, above. |
| 400 | 3,528 | `8c274d3` | 995 | 97.1%. As the slow spell began, the probes that made up for it delayed the leader by 20 to 47 ms. Its refusals left only 10 ms before the followers' timers. |
| 400 | 3,528 | `42a9317` | 2,060 | 91.5%. Refusals now leave 20 ms sooner while the throttle is busy, and the slow spell had no `overloaded` refusal. But the leader after the kill was deposed too. |
| 100 | 1,472 | `42a9317` | 792 | 99.7%: valid. |

A run with one process for each sensor was spoilt first by our own mistake: it had 92,000 sensors instead of 9,200, and the field machines ran out of memory.
The second, of 9,192 processes, broke no promise, but one class was 98.96% good.

We did not repeat the run on about 1,000 machines, as the machine time for that was spent.

## Pacing the greetings

On 400 machines, greetings still left at a fixed pace, and the leader that sent them was deposed. We reproduced that on one machine. Three servers each had a network
namespace, with a token bucket that passed a set number of packets a second each way and queued about 1,000. The field was 3,500 links in two processes, with
`lone` (seed 4, 3,924 sensors) at 500 queries/s. That needs about 8,000 packets a second when calm. The leader was killed at 16 s.

| option | why not, or what it gave |
| --- | --- |
| A slower fixed pace | Every quick network would pay for the slowest. |
| Send a greeting as an earlier one is answered | Not built. A distant field would be greeted slowly, although nothing is queued. |
| 64 or 128 greetings for each confirmation by a quorum | 334 and 482 queries unanswered, against 646, in one run each at 20,000 packets. But distant servers would slow it in the same way. |
| Wait while a confirmation is overdue, compared with the quickest | Chosen. It stands in the same queues as the heartbeats, and distance cancels out. |

The builds ran in turn, three times each, on 8 cores that other work sometimes shared. No reply was wrong.

| packets/s | burst, and how overdue | extra elections | unanswered after the kill | longest run of refusals, s | late or `no_server` |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 256, fixed pace | 1, 1, 2 | 1,027, 909, 1,210 | 2.7, 2.7, 3.6 | 14, 14, 77 |
| 20,000 | 64, 10 ms | 0 | 239, 396, 366 | 0.9, 1.1, 1.1 | 12, 16, 29 |
| 20,000 | **32, 5 ms** | 0 | 206, 209, 218 | 0.7, 0.8, 0.8 | 9, 4, 4 |
| 14,000 | 256, fixed pace | 1, 1, 0 | 2,221, 1,623, 1,461 | 5.0, 3.9, 3.2 | 535, 122, 122 |
| 14,000 | 64, 10 ms | 0 | 934, 1,612, 842 | 2.2, 3.6, 2.1 | 42, 8, 4 |
| 14,000 | **32, 5 ms** | 0 | 682, 1,006, 793 | 1.6, 2.3, 1.9 | 18, 0, 40 |
| 14,000 | 32, 2 ms | 0 | 513, 681, 854 | 1.4, 1.7, 2.1 | 13, 54, 3 |

So nearly all of these runs were still not valid. In the one that we read, the last column was `no_server` refusals in the first second of load, which is too much for so narrow a network.
2 ms was a little better than 5, but it is no more than one step of the engine, so ordinary jitter would hold greetings up. With bursts of 16, servers 20 ms apart greeted more slowly in simulation.

**A mistake on the way.** At first any overdue confirmation held the greetings. On an uneven network a stream of queries always has one, and greeting never ended. Only those sent behind greetings count.

**That slowed a planned hand-over.** A reader saw that 32 calls a step is too few for a busy leader, which also took a confirmation that it had not yet read for an overdue one.
The table above is of that build, `9dae6cc`. Since `5ddc6b5` a long step may send 256, and a confirmation is overdue after 3 ms as of the step before. These are the queries left unanswered:

| the leader gets | packets/s | fixed pace | `9dae6cc` | `5ddc6b5` |
| --- | --- | --- | --- | --- |
| SIGTERM | 200,000 | 6, 24, 6, 82, 26, 59 | 80, 80, 92 | 27, 12, 27, 11, 35, 32 |
| SIGTERM | 20,000 | 865, 931, 381, 615, 553 | 215 | 234, 274, 201 |
| SIGKILL | 20,000 | above | above | 219, 218, 225, 225 |
| SIGKILL | 14,000 | above | above | 726, 1,013, 899 |

Neither paced build had an extra election in any run. A limit of 5 ms gave about the same, but let an 86 ms queue build in simulation, where the test allows 80.

This has not run on hundreds of machines.

## A field that is parted from its leader

A process used to wait a fixed 160 ms, and then 80 more, before it asked for a relay. Six classes failed each time that this fault was tried.
It now waits by its own link's acknowledgements. On 20 machines the fault refused 32 and 53 queries instead of about 180, and no class failed.

The simulation showed one more flaw. With only the way up cut, probes kept arriving, and each one reset the wait. Now only an acknowledgement does.

At first the leader also ignored seeks through a follower while its network was congested, to keep the followers clear (`8b3fbe2`). In one of four
such faults on 20 machines, the first processes' snapshots probably looked like congestion. The others then waited 1.9 s for their next tries, and
nine classes failed. We took the guard out. With the probes throttled, a jam no longer outlasts a small process's patience.

A process with one station still needs about 0.3 s, after its next frame. It speaks once a second, so it could not notice much sooner.

## Wrong guesses

- That vouches come in one burst each second, and fill the tunnel. Stations sample at different phases, and the calm state was never the trouble.
- That the wait to resend did not matter: a first test with 200 ms changed nothing. We had set it after connecting, and Linux had already
  based its estimate on 8 ms. Set before connecting, it was the largest gain of all.
- That quicker seeks would be harmless once the probes were throttled.
