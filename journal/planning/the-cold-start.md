# The cold start

A cluster that has had no query knows nothing, so its first second probes nearly every sensor. Almost every late reply came in that second.
On 20 and 46 machines a caller with raw HTTP had up to 5, all from the leader. On one machine the Go client refused by itself, from 15,000 queries/s on two cores.

## Reproducing it

On loopback the network has no queue, and nothing was late at 3,000 queries/s. So each of three servers, the field (24 processes) and `audit record` got a network
namespace and cores of its own. Tunnels joined them, with 0.6 ms each way. A server's tunnel ran on that server's cores, and spent a set time on each packet and byte.
Those times were chosen to make the old code fail, and are not a measure of any real network. The rig is not in the repository.

A run was the first 2.5 s of `day`, seed 31, over TLS: 7,610 queries. Versions ran in turn, on half of a 32-core machine that other work shared. These runs
judged only the time of each reply.

## What was wrong

**The first probes were not paced.** A plan's turns are spaced by the queries in hand when it is made. The first plan of 47,952 probes saw 15 queries, and
so got 3 µs a probe in place of 10. The many small plans needed no turns. So 47,200 probes left in 96 ms, and up to 8.6 MB came back in 50 ms, against 0.35 MB when warm.
The leader's own callers waited in the same queue, where no timer of the server sees them. The limit that would have held the probes applied only beyond 32 links.

**The handshake was not counted.** The first queries waited 5 to 20 ms for their connection, out of a margin of 25 ms.

With four cores for the leader, and 12 µs a packet:

| option | late, at 8 ns a byte | least to spare, ms | refusals | late, at 16 ns a byte |
| --- | --- | --- | --- | --- |
| as it was | 30, 145, 7, 39 | -106 | 561 to 702 | 333, 411, 353, 346 |
| count the handshake | 39, 37, 59, 36 | -92 | 635 to 713 | |
| that, and give up sooner when confirmations slow | 1, 0, 0, 2 | -8 | 593 to 691 | |
| both, and all probes at 150,000 a second | 4, 0, 1, 0 | -8 | 841 to 909 | |
| all probes at 100,000 a second, alone | 0, 0, 0, 0 | 14 | 1,363 to 1,479 | |
| **that, and the handshake** | 0, 0, 0, 0 | 17 | 1,366 to 1,471 | 53, 35, 111, 66 |
| all three | 0, 0, 0, 0 | 13 | 1,338 to 1,465 | 1, 10, 10, 10 |

Rows two to four are from a series of their own. Counting the handshake raised the least to spare in the first 30 ms from 14 to 17 ms to 19 to 21.
A last series gave 91, 28 and 44 late for the old code, and **2, 0 and 0** for the final one. Both refused more than before, so the machine was probably slower then.
On 20 machines, `dbc556b` had no late reply, and 19.9 ms to spare in the cold start.

The price is about 800 more refusals at 3,000 queries/s, and about twice as many as before at 45,000. A limit on few links had
[been dropped once](../field/thousands-of-field-links.md) for that, and because it refused a lone first query. This one follows the queries in hand, so a lone query is not held.
Replays of `day`, `storm`, `adhoc` and `tail` cost the same after the warm-up, to within 0.4%. A small plan can now wait behind a large one in a warm cluster too,
but 41 s of `adhoc` had 31, 14 and 34 bad refusals, against 20, 35 and 51 before.

Timing the majority's confirmations does measure the leader's queue, and helps once the network is full. We left it out. The real machines did not need it,
and a slow follower would turn tight refusals into loose ones.

## The handshake before the handshake

On 20 machines, `febeb30` had one late reply, by 6.7 ms. It was sent 5 ms into the run, on a follower's first connection. Each server's first refusals all came at one moment, 197 to 212 ms into the run,
whenever they had been sent. A server gives up 175 ms after it accepts a connection, so it had probably accepted these 20 to 35 ms in. We had counted TLS's handshake, and forgotten TCP's, which no server sees.
We do not know why connecting took that long there.

Charging every first query its whole quarter would make each call of `curl` lose 50 ms. So TCP's one and a half round trips are estimated from the wait for the first request, which is about one.
[The rig](../field/moving-between-links.md#the-rig) had 5 µs a packet and 3 ns a byte. Cells are the least to spare, in ms, of the followers' queries in the first 40 ms, with any late replies in brackets. Versions ran in turn.

| round trip | `febeb30` | with the estimate |
| --- | --- | --- |
| 1.2 ms | 16.6, 9.4, 19.8 | 19.5, 20.3, 21.6 |
| 12 ms | -1.6 (2), -2.2 (4), -13.4 (4) | 24.1, 21.1, 21.0 |

It does nothing for time that the caller spends before it connects, such as looking up a name. It has not run on separate machines.

## At 45,000 queries a second

One server on two cores, under `pinned.sh`, for the same 2.5 s, with every reply judged. Every late reply was the client's own `no_server`.
In one trace the engine and its helpers held both cores for about 25 ms, just before a collection. A server gave up early only after a timer had been late, and by too little.

| option | starts with a late reply | the most in one |
| --- | --- | --- |
| as it was | 6 of 17 | 168 |
| paced, with the handshake | 12 of 26 | 465 |
| and the client keeps its narrow margin for a silent server | 3 of 12 | 139 |
| that, and the engine's helpers leave a core free | 6 of 7 | 634 |
| that margin, and the helpers yield after each task | 1 of 7 | 150 |
| paced, and the sender touches its memory beforehand | 1 of 5 | 253 |
| paced, and always give up 40 ms sooner | 0 of 6 | |
| paced, and do so with over 4,096 queries in hand a core | 3 of 7 | 100 |
| **paced, and do so with over 2,048** | 1 of 12 | 62 |

These pool several series, and the machine's speed moved between them. Side by side, the second row had 5 of 7 and the last 1 of 7. So pacing alone does nothing here.
With three servers at 60,000 a second, five starts each had no late reply, and the least to spare rose from 7 to 16 ms to 19 to 22.

The count includes queries that merely wait, as for `sampled_after`. Thousands of those make an idle server give up early on the others.

## After an election

On 20 machines, one reply of a newly elected leader had 3.2 ms to spare. Its query had waited through the election, and the snapshots of 4,000 stations then stalled the
server for about 25 ms. So a server that knows no leader now gives up at the earliest time. We paused the leader 36 times for each version, with two cores a server:

| tunnels | version | elections with a late reply | with under 12 ms to spare |
| --- | --- | --- | --- |
| no added time | before | 8 | 14 |
| no added time | **after** | 3 | 4 |
| 8 µs a packet and 3 ns a byte | before | 7 | 14 |
| the same | after | 7 | 18 |

Two of those 3 were replies of the server that had been paused before, and came up to a second after it resumed. One of the first 7 was the same. We did not find why.
In one run of `failover` each, the longest runs of refusals grew by 12 to 20 ms.

That rule did nothing for a slow network, where a query sent just after the election waits behind the snapshots. [Three more changes](../servers/late-after-an-election.md) took that up.

## Wrong guesses

- **That the handshake was the cause.** It explained why the first queries were the late ones. The queue did more harm.
- **That the small plans were the flood.** Holding them alone to 100,000 a second left the traffic as it was, since the first large plan was most of it. The 47,200 above was counted with that hold in place.
- **That it was garbage collection.** The leader does collect twice in the first half second. With `GOGC=400`, 5 of 8 starts were still late, as were 5 of 8 without.
- **That the client gave up on a busy server too soon.** We saw that in one start. In the others that we examined, it had waited until 8 or 10 ms before the deadline.
- **That the sender stalled on fresh pages.** It never sent over 6 ms behind at 45,000 a second, with or without touching them.

## `adhoc` at its edge

Its new questions begin at 30 s, which is a second cold start for the transformers. At `12acabb`, seeds 21 and 22 both failed with 88% in the worst class, on 8 cores of an overloaded machine.
At `5530891`, on 10 cores beside two other runs, seed 21 failed with 98.40% and seed 22 passed with 99.39%. To see whether pacing had done that, we ran 42 s of seed 21 alone on 32 cores, alternately:

| | worst class | valid |
| --- | --- | --- |
| `2da445c` | 97.80, 98.78, 99.38% | no, no, yes |
| `5530891` | 99.03, 99.28, 99.49% | yes, yes, yes |

So it is no worse than it was, but neither has room.
