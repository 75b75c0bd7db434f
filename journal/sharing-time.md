# Sharing time between clients

**Problem.** Beside 1,000 ordinary queries a second, 8 parallel explanations of 48,000 sensors got 11% of them refused, and 200 new selectors
a second 8%. Three mechanisms each guarded one thing and knew nothing of callers: a bound on queries in hand, a stream's backlog, and turns for selectors.

| option | verdict |
| --- | --- |
| Shed the heaviest caller while a measured delay is high | Not built. An explanation causes a short stall and no standing delay, and any hiccup would shed an ordinary run's only client. |
| A fair queue in front of a few workers | Not built. It adds a hand-over to every small query, and most of a request's cost is in `net/http`, before any queue of ours. |
| Accounts of an ideal fair server, with no queue | Chosen. Each piece of work learns its wait on arrival, so it is started, put on its own timer, or shed at once. |

The costs are constants, from the profile below. They need only be near: a machine slower than they say still has the stream's backlog and the pause below.
Long replies have a second account under each name, or one explanation would put its own caller's small queries in debt.

## Measurements

One server with `GOMAXPROCS=2` and a tenth of the built-in grid, and a throwaway sender of feeder sums with 200 ms deadlines. A flood ran for 4 s beside
a desk that asked 500 a second by POST. These are single runs on 32 cores with a load of 14 to 29 from other work, so only large differences mean anything.

| flood | version | the desk: refused, late | the flood: late |
| --- | --- | --- | --- |
| stream, 600,000 a second | before | 9, 0 | 0 |
| | the ledger | 0, 0 | 0 |
| POST, 20,000 a second | the ledger | 276, 0 | 77 |
| | and a pause after a wait of 5 ms | 33, 0 | 9,380 |
| | or of 30 ms | 167, 14 | 12,460 |
| POST, 2,000 connections flat out | the ledger | 301, 0 | 65 |
| | and a pause after 5 ms | 18, 0 | 7,660 |
| | or after 30 ms | 1, 0 | 5,766 |
| POST, 8,000 connections flat out | before | 182, 1,500 | 64,218 |
| | the ledger | 78, 1,843 | 82,346 |
| | and a pause while timers lag | 239, 1,600 | 69,100 |
| | or after a wait of 5 ms | 242, 517 | 40,052 |
| | or of 30 ms | 199, 531 | 42,520 |

In every run the desk was back to over 99% answers within 2 s of the flood's end.

**A request cannot be shed cheaply.** At 15,000 a second one took 91 µs: 25 in system calls, 20 in the engine, and the rest in `net/http`, our handler and the
runtime. Our own parser on a hijacked connection could save at most about half, so it was not built. Two cores turn over about 25,000 requests a second, answered or not. Beyond that someone is late, and
the pause makes it mostly the caller that is over its share. **With 8,000 connections that is still a miss**: they come back from their pauses together.

**Wrong guess.** That a starved server shows it in late timers. Go polls sockets only when it has little else to run, so a flood queues in the kernel and timers stay prompt.
`TCP_INFO` says when a request's bytes came, which shows that wait directly. It also gives the round trip, which replaced a guess made from the handshake's length.
