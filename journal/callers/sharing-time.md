# Sharing time between clients

**Problem.** Beside 1,000 ordinary queries a second, 8 parallel explanations of 48,000 sensors got 11% of them refused, and 200 new selectors
a second 8%. Three mechanisms each guarded one thing and knew nothing of callers: a bound on queries in hand, a stream's backlog, and turns for selectors.

| option | verdict |
| --- | --- |
| Shed the heaviest caller while a measured delay is high | Not built. An explanation causes a short stall and no standing delay, and any hiccup would shed an ordinary run's only client. |
| A fair queue in front of a few workers | Not built. It adds a hand-over to every small query, and most of a request's cost is in `net/http`, before any queue of ours. |
| Accounts of an ideal fair server, with no queue | Chosen. Each piece of work learns its wait on arrival, so it is started, put on its own timer, or shed at once. |

The costs are constants, from the profile below. They need only be near: a machine slower than they say still has the stream's backlog.
Each kind of lengthy work has its own account under a name, or one explanation would put its own caller's small queries in debt.

## Floods

One server with `GOMAXPROCS=2` and a tenth of the built-in grid, and a throwaway sender of feeder sums with 200 ms deadlines. A flood ran for 4 s beside
a desk that asked 500 a second by POST. These are single runs on 32 cores with a load of 38 to 48 from other work, so only large differences mean anything.
Each cell is the desk's refused and late replies of 3,500, and then the flood's late ones.

| flood | before | the ledger | and a pause | those two, with no leader |
| --- | --- | --- | --- | --- |
| stream, 600,000 a second | 13, 0; 0 | 102, 19; 19,575 | 0, 0; 0 | 1, 0; 18 |
| POST, 20,000 a second | 0, 3; 132 | 123, 0; 14 | 493, 176; 16,498 | 329, 16; 13,532 |
| POST, 2,000 connections flat out | 0, 54; 1,928 | 40, 0; 11 | 185, 3; 4,882 | 42, 3; 5,025 |
| POST, 8,000 connections flat out | 86, 1,861; 83,812 | 108, 1,799; 82,193 | 292, 674; 42,785 | 212, 478; 47,860 |

The pause does not touch streams, so the first row's second and third cells are the same code, and show the noise. In every run the desk had only answers again within 2 s of the flood's end.

**The pause lost** (`f43b838`). Once requests waited 30 ms in their sockets, a connection that had been shed was not read for a second. It cut the desk's late replies in the
largest flood, but not to none, and made a flood late that could have been refused in time. We also tried a wait of 5 ms, and late timers as the trigger, while the machine was short of memory; neither looked better.

**A request cannot be shed cheaply, and that is a miss.** In a profile at 15,000 a second, a quarter of a request's 91 µs was system calls, a fifth the engine, and the rest `net/http`, our handler and the
runtime. Our own parser on a hijacked connection could save at most about half, so it was not built. Two cores turn over about 25,000 requests a second, answered or not, and beyond that everyone is late.
The ledger first charged 80 µs, and so shed a third of 20,000 a second that the server could answer. It now charges 60.

The final code (`82b53b6`) ran once more, for 10 s each, while other work took the load from 50 to 66, so the servers did not have their cores. **No rate has been shown to have nothing late on a quiet machine.**

| servers | sent a second | late |
| --- | --- | --- |
| three, `GOMAXPROCS=4`, the whole grid | 30,000 POSTs for one feeder | 2.4%, nearly all in the first 5 s; 1.3 cores for each server |
| one, `GOMAXPROCS=2` | 700,000 lines | 30%, and 3.7% of the desk's |
| the same | 15,000 and 20,000 POSTs | 11% and 27%, and 9% and 25% of the desk's |

## Heavy clients

Three servers with `GOMAXPROCS=4` and the whole grid, at a load of 30 to 65. The share of a desk's 1,000 queries a second that was refused:

| beside | before, with a leader | the ledger, with none | and a charge for a selection's first plan |
| --- | --- | --- | --- |
| 8 parallel explanations of 48,000 sensors | 6.3% | 0.5% | 11%, just after the runs of the last row |
| 30 such a second, on 30 connections | 0.1% | 0 | |
| 200 new fleet-wide selectors a second | 0.5%, 6.5% | 13%, 15%, 27%, 26% | 6.1%, 0.3% |

The last two figures of the ledger alternated with those of the charge, after a warm-up. Without a warm-up, five runs with the charge gave 12 to 45%.
Finding the sensors was the small part: a new selection of 48,000 then takes every server's planning goroutine several milliseconds, in one piece. **This is still a miss**, since the
planner's stalls grow as selections accumulate. The charge shed at most 2 of 105,000 queries on `adhoc`, `evening` and site 4.

**Wrong guess.** When ordinary selectors on an overloaded site 4 failed with `selector_too_slow`, we blamed charging searches by the clock, and changed to counted steps. That is simpler, and stayed, but cured nothing.
They had reached the search with no time left, as a client's last try does. A search of up to 5 ms now finishes anyway, so that the reply is a refusal.

**Wrong guess.** That a starved server shows it in late timers. Go polls sockets only when it has little else to run, so a flood queues in the kernel and timers stay prompt.
`TCP_INFO` says when a request's bytes came, which shows that wait directly. It also gives the round trip, which replaced a guess made from the handshake's length.
