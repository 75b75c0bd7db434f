# Sending 30,000 queries a second

**Problem.** The first `bracket load --qps 30000` fell behind even against a mock that only slept 20 to 100 ms and replied:
1% of queries left more than 117 ms late, and in a second run only a third were answered.

**Tried.** Single runs of 10 s (about 300,000 queries) against that mock, on a 32-core machine whose load from other work
was 15 to 30, so only the large differences mean anything.

| protocol | sender's threads | connections opened first | answered by the end | send lag, p99 |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | 8 | no | 4,179 | 6,678 ms |
| HTTP/1.1 | 32 | 4,500 | 11,662 | 581 ms |
| HTTP/1.1 | 8 | 4,500 | 228,365 | 75 ms |
| HTTP/2 | 32 | no | 52,800 | 646 ms |
| HTTP/2 | 32 | 3 | 44,907 | 605 ms |
| HTTP/2 | 8 | no | 297,902 | 10 ms |
| HTTP/2 | 8 | 3 | 297,902 | 14 ms |

**Wrong guess.** That opening the connections beforehand would be enough. It helped HTTP/1.1 only with 8 threads, and did not cure it.

**Choice.** The client and the servers speak HTTP/2, and the sender runs on at most 8 threads. A run is invalid if 1% of its
queries leave more than 100 ms late, because a sender that falls behind applies less load than it reports.

**What that left.** Against the mock the sender used about 8 cores at this rate, so it has no room. With three real servers on the same
busy machine its p99 lag was 92 ms, and a fifth of the queries got no reply in time.

## A stream in place of requests

**Problem.** With real servers, 15,000 a second was the highest valid rate, and `day`'s leader took 1.1 to 1.5 cores. A follower
that did nothing but forward took 0.55. Profiles put most of that in HTTP/2 and in waking threads.

| option | result |
| --- | --- |
| Tune HTTP/2 further | Not done. In a follower's profile at 6,700 requests a second, our handler was a fifth, and part of that was net/http's too. |
| WebSocket | Not built. It adds a library and framing, and a line format is still needed inside it. |
| One full-duplex request of tagged lines | Chosen. It needs only net/http, and curl can speak it. The client uses HTTP/1.1 for it; HTTP/2 was not measured. |

Both ways remain, and `--no-stream` picks the old one. They ran alternately at `73f705b`, three times each, alone on a 32-core
machine: `day`, seed 14, three servers, 45 s and 41 s.

| | a request for each query | the stream |
| --- | --- | --- |
| 3,000/s: leader, cores | 1.16, 1.26, 1.23 | 0.88, 0.85, 0.88 |
| 3,000/s: a follower, cores | 0.59 to 0.65 | 0.33 to 0.34 |
| 30,000/s: late replies | 934,530, 11,571, 1,374 | 0, 0, 0 |
| 30,000/s: leader, cores | 3.20, 3.17, 3.27 | 1.50, 1.44, 1.41 |

The price is that a long reply holds up those behind it, so `explain` and `list` get a second stream, and that a proxy must not buffer.

## The client stalled itself

The rest is from cold starts of a few seconds, on 14 cores of a machine that other work shared.

| what we saw | cause | what we did |
| --- | --- | --- |
| At 60,000/s, 159,243 of 300,000 replies late, with idle servers. | Every query selected on two shared channels: the context's, and one for changes of health. A quarter of the sender's time went to their locks. | Each query has a channel of its own. The bench also reuses its goroutines. |
| Then 218, 0, 0, 145, 0 and 0 late. | The sender's collections, of 30 to 100 ms. | See below. |

**Wrong guess.** That goroutines help the collector only when it is behind, so that collecting by hand with no goal for the heap
would spare them. It gave 1,782, 906 and 672 late, and the trace still showed most of the marking done by the queries' goroutines.
The sender now lets 4 GB of garbage gather instead. That gave 0, 0 and 0 late at 60,000/s, and 0, 8 and 0 at 100,000/s.
The 8 were `no_server` refusals in the first quarter second, and were not traced.

**What is left** is the one sender. At `4a7d113`, alone on 32 cores for 41 s, three runs each were late by these counts:

| way | queries/s | late | when |
| --- | --- | --- | --- |
| requests | 20,000 | 127,244, 14, 0 | the host was contended in the first |
| stream | 60,000 | 4,239, 6, 2,322 | the first and third from 36 s, which is about when the sender's 4 GB would fill |
| stream | 120,000 | 2,863,990, 71,445, 145,670 | from the start; the host was contended in the first |

The sender fell behind its own timetable in all of the late runs, while the leader used at most 2.7 cores.

## Beyond the highest rate

**Problem.** With several senders, one server on one core answered 115,000 queries in a second and then collapsed: after 3 s at 120,000, a sixth of
the replies were late. A refusal cost nearly as much as an answer, since most of both is JSON, so lines piled up unseen in the socket.

The options ran once each on a machine with a load of about 20, against a throwaway sender of ready-made lines: 400,000 a second
to one server on two cores. Only the last was committed (`96fee4b`).

| option | answers a second | late, of 2.4 million |
| --- | --- | --- |
| as it was | 66,000, then 9,000, 1,000 and none | over a million, and the rest had no reply |
| read ahead, and refuse old lines from a stock of finished refusals | 69,000 to 126,000 | 5,654 |
| the same, yielding the core every 3 ms | 29,000 to 91,000 | 571 |
| the same, yielding after each chunk | 21,000 to 89,000 | 0 |
| also counting a chunk's refusals as one | 68,000 to 98,000 | 22 |
| also holding a flood to 3,000 or 5,000 queries a core | 49,000 to 82,000, or 95,000 to 111,000 | 152, or 0 |

The last mattered with three one-core servers, where the leader is the limit: at 500,000 a second, 21,253 late became 14 or 166. We took 4,096.

**The cold start.** With all cores busy, the server's own refusal took longer than the 17 ms between its timer and the client's.
These are late replies in the first 2 s, on a quiet machine with two cores a server. A dash is a run whose count was lost.

| option | 1 server, 30,000/s | 3 servers, 120,000/s | 5 servers, 30,000 requests/s |
| --- | --- | --- | --- |
| as it was | 10, 409, 278 | 516, 537, 1,210 | 635, -, 506 |
| give up 40 ms sooner after a late timer (`3116295`) | 0, -, 0 | 4, 1, 0 | 553, 879, 204 |
| that, and the engine's helpers leave a core free | 0, 0, 0 | 30, 696, 450 | -, 104, 965 |

`ef5b868` made it three times the lateness instead, so that one hiccup does not loosen many refusals. That was not measured in the same way.

**Wrong guesses.** That more threads than cores would let the kernel run the timers in time: 0 to 1,102 late on a busy machine, no better than without.
That a write for each refusal was the cause on followers: letting them gather for 0.5 ms stayed, but did not cure it.

**What is left.** The probe throttle (`a3b0863`) came between these runs and [those at `d54d3c4`](#earlier-figures). In the first 2 s at
30,000 a second on eight cores, the commit before it had 0 and 0 late, and it had 37 and 67, with four times the refusals.
For plain requests, a profile put a fifth of the server in our handler, and most of the rest in HTTP/2 and the engine. Nothing there was changed.
Before the throttle, three and five servers of four cores took 30,000 requests a second for 10 s with 1 and 24 late, all in the first second.

**Wrong guess.** That the throttle was why no rate at `d54d3c4` was valid three times in three. At `42a9317` it is off for a site like this one,
and no sender began late, yet one server still had late replies in the first second at every rate tried from 15,000 a second up.
It took the surge's first seconds, at 30,000, with none. The one late reply that we read was sent at 1.5 ms, and the client gave it up as `no_server` at 153 ms.
The host was contended at about the time of that run, the one at 15,000.

## Earlier figures

[Later runs](../checking/past-runs.md#query-rate) replaced these. The first are from seed 24.

At 30,000 queries/s, for 50 s, alone on 32 cores, alternating with the first release (`b98026b`):

| workload | first release | `8568196` | field cost | against 3,000 queries/s | p99 of 200 ms queries | leader, cores |
| --- | --- | --- | --- | --- | --- | --- |
| `day` | 0 of 3 valid; the client collapsed | 3 of 3 valid | 8,380, 8,393, 8,376 | 1.19 | 105 to 107 ms | 1.2 to 1.3 |
| `storm` | the same | 3 of 3 valid | 4,653, 4,622, 4,657 | 1.05 | 90 to 94 ms | 0.7 to 0.8 |

The next are from [`pinned.sh`](../../docs/benchmarking.md#the-highest-rate) on a quiet 32-core machine: `day`, seed 31, for 35 or 40 s, with **two cores for each
server** and up to five senders. Commit `d54d3c4`. **No rate here was valid three times in three.** The servers keep up with most, but a few replies are late,
many of them in the first second. Smaller runs shared the machine in twos and threes. A star marks a run in which a sender began late and left out part of the warm-up.

| servers | queries/s | late replies in each run, of 1 to 4 million | worst class | leader, cores | MB |
| --- | --- | --- | --- | --- | --- |
| 1 | 45,000 | 41, 1, 100 | 100% | 1.2 to 1.3 | 397 |
| 1 | 60,000 | 528\*, **0**, **0** | 99.8% | 1.3 to 1.4 | 398 |
| 1 | 90,000 | 2,922\*, 368\*, 21\* | 98.3%, which fails | 1.4 to 1.6 | 391 |
| 3 | 60,000 | 163, **0**\*, 502, 288, 467 | 100% | 1.0 to 1.2 | 387 |
| 3 | 90,000 and 120,000 | 22\* and 12\* | 100% | 1.1 and 1.3 | 360 |
| 5 | 90,000 | **0**\*, **0**\*, 51\*, 166\*, 22, 32 | 100% | 1.1 to 1.3 | 416 |
| 5 | 120,000 | 160\* | 100% | 1.4 | 382 |
| 5, with four cores each and a `POST /v1/query` for each query | 30,000 | 452, 347, 704 | 99.3, 99.2, 97.8% | 2.2 to 2.3 | 420 |
| 1 of `first-whole-version` | 3,000 | **0**, **0**, 2 | 99.8% | | |
| 1 of `first-whole-version` | 10,000 | 3,955, 7,066, 12,114 | 96 to 99% | | |
| 3 of `first-whole-version` | 10,000 | 45,048, 46,352, 54,184 | 0% | | |

Runs in bold were valid.

**Beyond the highest rate.** One server on two cores got 30,000 queries/s, then 120,000 and 240,000 for 4 s each, then 30,000 again (commit `0d2a4de`, three runs).

| queries/s | answers in each second | late replies, of about 480,000 and 960,000 | the rest |
| --- | --- | --- | --- |
| 120,000 | 69,000 to 103,000 | 15, 0, 1,089 | refused in time |
| 240,000 | 80,000 to 99,000 | 0, 4, 0 | refused in time |
| 30,000 again | 29,000 to 30,000, from the first second | 0, 0, 0 | |

The server held at most 385 MB. The 1,089 were in the first second of the surge.

Against the first whole version: `day`, seed 24, alone on a 32-core machine. The two commits ran alternately, three times each, and all six runs were valid.

| | `first-whole-version` | `1b767cc` |
| --- | --- | --- |
| sensor cost | 7,052, 7,118, 7,090 | 3,449, 3,473, 3,475 |
| field cost | 15,193, 11,046, 11,022 | 7,386, 7,409, 7,413 |
| p99 of 200 ms queries, ms | 109, 110, 112 | 105, 106, 105 |
| leader, cores | 2.19, 2.31, 2.35 | 0.83, 0.85, 0.86 |
| a follower, cores | 1.22 to 1.28 | 0.37 to 0.39 |
| leader, MB | 293 to 303 | 274 to 287 |

## The headline on a second machine

The docs have a later comparison, on another machine, where the same code took more CPU.

`day`, seed 24, alone on a 32-core machine. The first two commits ran alternately, three times each. The present code ran afterwards, on a like machine.

| | `first-whole-version` | `25337f8` | `42a9317` |
| --- | --- | --- | --- |
| valid | no, yes, yes | yes, yes, yes | yes, yes, yes |
| sensor cost | 7,184, 7,115, 7,075 | 3,522, 3,504, 3,513 | 3,492, 3,495, 3,523 |
| field cost | 14,196, 11,044, 11,003 | 7,479, 7,461, 7,470 | 7,447, 7,452, 7,480 |
| p99 of 200 ms queries, ms | 122, 110, 111 | 106, 105, 106 | 105, 105, 106 |
| leader, cores | 2.36, 2.16, 2.31 | 0.90, 0.90, 0.93 | 0.90, 0.88, 0.88 |
| a follower, cores | 1.21 to 1.29 | 0.47 to 0.48 | 0.47 |
| leader, MB | 286 to 301 | 287 to 294 | 292 to 302 |

The invalid run had 11 late replies and a class that was 98.6% good. The machine's host was contended during it.
The median reply takes 52 ms, most of it waiting for the slowest sensor's signal.

The same comparison was made twice more before the docs' one, alternately and alone on 32 cores. These are the field costs, and a star marks a run that was not valid.

| later commit | `first-whole-version` | that commit |
| --- | --- | --- |
| `29f5cd6` | 28,621*, 11,041, 11,050 | 7,441, 7,421, 7,451 |
| `12acabb` | 13,333, 11,040, 11,024 | 7,448, 7,431, 7,411 |
