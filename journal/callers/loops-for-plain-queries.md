# Loops for plain queries

## The problem

`late-in-a-flood` has 3,000 connections that each ask again at once, of a server on one core. A fifth of its replies were late, most of them by 2 s.
[The shortcut](a-shortcut-past-net-http.md) took 50 µs in its benchmark, but a profile of the flood showed 100, and the server wrote 10,500 replies a second. The kernel took a fifth of that.
The rest was spread thin, since each of 3,000 goroutines woke to cold caches. A connection's first request also went through `net/http`.

The floor is a server that reads a request and writes fixed bytes. On that core it takes 10 µs, and has answered the first request of all 3,000 connections after 66 ms.

| design | verdict |
| --- | --- |
| Keep a goroutine for each connection, and refuse from a cache | Not built. Go would still choose the order, and the field's sockets would wait behind the flood's. |
| Take the sockets out of Go's poller | Not built. TLS and `net/http` hold the connection, so each move would need a new descriptor beneath them. Being in both pollers costs 2 to 5% of the time. |
| **A few loops with their own `epoll`, whose queries are callbacks** | Chosen. It is how a stream's lines are served already. |

## Decisions

- **A loop never waits.** A new text, a mistake, a long reply and a caller that does not read each go to a goroutine. A token that is not plainly good goes back to `net/http`, so denials are written once.
- **TLS is unchanged.** Beneath it, a read that would wait fails as a timeout does, and a write keeps what the socket has no room for. A connection under TLS comes to a loop after its first query.
- **A round of the turnstile ends through Go's poller,** after each loop's turn. It slept for 1 ms before, which left the core idle in light rounds. In heavy ones the timer was always due, so Go hardly looked at its sockets.
- **The turnstile sheds what has waited for two thirds of its deadline,** and no sooner unless stalls are likely. A connection that is refused at once only asks again. It sheds at most four for each that it passes, so answers never stop.
- **The kernel is asked for a request's age** only if the loop has not looked for over a tick.

## What it gains

The flood here has a caller that is cheap enough to keep the server full. Each row is two or more runs on a shared machine.

| one core, 3,000 connections | replies a second | answers a second | late | slowest, ms |
| --- | --- | --- | --- | --- |
| Before | 10,000 | 8,000 | 18% | 2,107 |
| Loops, and shedding in time | 44,000 to 48,000 | 30,000 | 0 | 150 to 153 |
| With [a spare thread](a-crowded-core.md) | 31,000 to 35,000 | 28,000 | 0 to 0.7% | 158 to 211 |
| With refusals encoded directly, and shed sooner under stalls | 36,000 to 44,000 | 30,000 | 0 | 144 to 156 |

The loops and the shedding were measured only together. The answers were then held at 30,000 by a fixed price, which has since gone.

| µs of CPU for a query | d92c87f0 | goroutines | loops |
| --- | --- | --- | --- |
| `BenchmarkPost`, with the caller's system calls. The floor is 8. | | 48, 50, 50 | **21, 22, 21** |
| A whole lone server, at 4,300 a second | 95, 106 | 77, 84 | 66, 58 |
| The same under TLS | 98, 88 | 66, 72 | 51, 51 |

So the target of 25 µs is met where queries come in crowds. At a low rate, each query also pays for waking its threads, and for its part of the engine's idle turns.

## A mistake: replying outran reading

A turn first read 128 connections, and wrote all the replies that were ready. A slow round of the turnstile also shed more, which made it slower. With 8,400 connections, requests then waited in their sockets, where a quiet caller stood behind them.
A turn now reads up to 1,024, and a round sheds a fixed number.

| beside 8,400 connections | the quiet caller: answered, late, median ms | the flood's answers a second; its late replies |
| --- | --- | --- |
| Goroutines | 59 of 65, 2, 12 | 2,500; 55% |
| The first loops | 23 of 34, 5, 95 | 900; 51% |
| Now, two runs | 131 of 131, 0, 12 | 5,400; 11 to 15% |

At a load of 70 to 80 on 32 cores, about half of the last floods had from 30 to 500 late replies in 110,000.

## A quiet caller waited behind the flood's replies

Beside a flood that could all be answered, a quiet caller's median was about 45 ms, against 11 with goroutines. We guessed that it waited inside the gate, and then that a fixed price held it. Both were wrong.

Timed queries showed where. The engine answers hundreds of the flood's queries in one round, and the loop wrote all those replies before it read or wrote anything else.
The quiet caller waited behind one such batch to be read, and 15 ms behind another for its reply.

Here one core has 1,000 connections, on a busy machine. With no flood, a query takes 12 ms. Rows have one run, or the two that are given.

| | its median, asking what the flood asks | asking something else | the flood's answers a second |
| --- | --- | --- | --- |
| Goroutines | 13 | | 7,700 |
| Loops | 42, 43 | 34, 32 | 14,600, 15,900 |
| The turnstile waits for the engine after four rounds | 37 | | 14,900 |
| After two | 29 | | 11,000 |
| Replies go first on connections that pause | 28, 27 | 21, 22 | 16,000, 16,700 |
| A turn takes only 32 tasks | 42 | 24 | 16,600 |
| **A turn takes 32 from each lane,** which is an owner and a pace | 19, 22 | 12, 12 | 15,800, 15,800 |

The rest of the first column is its place in the round that it shares with the flood.

Single runs of larger floods seemed to have more late replies with lanes. So the two builds ran at once on one core, six times, with 900 to 1,600 connections each.
They had 12,406 late replies without lanes and 12,675 with them, and 5,400 and 6,600 answers a second.

## The case still fails, and would for any server

With the case's own caller, no reply is late after the first half second on three cores, and about 2,300 of the 3,000 first requests are.
**The floor fails in the same way:** 400 to 2,400 were late in each of 19 runs with the caller on three cores, and 1,100 and 2,800 on 31 cores of a busy host.

The caller needs 170 to 350 ms just to open its connections. Linux doubles its table of files five times, for about 25 ms each, and every dial that meets that takes a thread.
Growing the table beforehand was not enough, since three cores still need that long for 3,000 dials. Holding back the floor's second replies, to leave the caller its cores, changed nothing.

On 32 quiet cores of an AMD machine, 3,696 of 100,006 replies were late, and 2,863 of 103,841 on eight of them. Those runs did not tell first requests from others.
The case is unchanged. One that a server could pass would begin to count once the connections are open.

**A refusal cannot be far cheaper than an answer here.** The two system calls take about half of a refusal's time, and a third of an answer's.
