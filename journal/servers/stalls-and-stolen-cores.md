# Stalls, and cores that are stolen one at a time

## The problem

With each of three servers [stopped for 40 ms in every 100](servers-that-stall.md), `day` was valid in one run of two.
On twenty real machines, one server of five lost 24% of its time to its host, and that alone failed three classes.

I logged each refused query's tries in the client, and its stage at the desk. The two cases had different causes.

## A whole server stops

| what the log showed | change |
| --- | --- |
| About half had waited 25 ms or more in the socket. Their instants were that much later, and so was their evidence. | The Go client sends `Bracket-Exact-Clock`. A line that is read with a newer one has surely waited for the difference of their clocks, which counts like `age_ms`. |
| The server came back at 175 to 190 ms, and its timer refused before the engine had read its sockets. The client had asked a second server, and would have waited until 192. | After a stall of 10 ms or more, a caller that holds an interim refusal gets 15 ms more. It is sent the latest refusal again at the usual time. |
| A lag still brought such a caller's plan forward by up to 40 ms. | It no longer does. |

I measured the three only together. Over 30 s of full-size `day` on four cores, refusals fell from 125 to 55, and field cost from 7,675 to 7,232.
Those on a stream fell from about 100 to 27. The rest ask for `explain`, so they are separate requests, and must be refused by 135 ms to be surely on time.

| seed | refused | worst class | machine |
| --- | --- | --- | --- |
| 1, before | 0.15% | 99.3% | quiet |
| 1 | 0.07% | 99.8% | quiet |
| 8701, with stops until 40 s of 60 | 0.02% | 99.9% | quiet |
| 8751 and 8752, at the day's end | 0.14%, 0.06% | 99.5%, 99.7% | very busy |

All were valid, with no late reply. From 5 to 10 s after the stops, seed 8701 cost 7,988 against 7,796 with none, and then 7,026 against 7,064.

The proven age is opt-in. The released contract let a client stamp lines from a coarse clock, which would now give stale answers.
A lone server ignores it, since one with no witness cannot tell how long its own clock stood still.

## Only the engine stops

**A wrong guess:** I first stopped one whole server of five, for 20 to 200 ms at a time and 24% in all. Nothing was refused, since the client leaves a silent server after 30 ms.
A host takes one core at a time. So I stopped only the engine's goroutine, and got the real machines' symptoms: `overloaded` at the deadline, and a few `no_quorum`.
The rest of the server passed health checks and sent interim refusals, so its clients stayed.

Now a health check waits for the engine's next turn, and the Go client does not count an interim refusal as hearing from a server.

| engines that stall, of five | refusals in 25 s | valid |
| --- | --- | --- |
| one, before | 271 | no |
| one | 0 | yes |
| two | 2 | yes |
| all | 1.8% of queries | no |

With all five, a majority is stopped for about a tenth of the time, which no retry can cure. That run also had 8 late replies, and none once the client went on waiting for a server that stops being ready while it owes the only reply.

| option | why not |
| --- | --- |
| The server tells its streams that it is not ready. | A client ends its queries 50 ms early if no server is ready, and a long turn would cause that. Not built. |
| The desk gives back the queries that the engine has not begun. | Those that it has begun would still be lost. Not built. |

A stalled coordinator of a divided site does not hold up a health check. A crowd was not run again after this change.
