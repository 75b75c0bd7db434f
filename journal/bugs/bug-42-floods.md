# A flood's own replies are late

**Found by** the project's own floods. **Not fixed**, and no server that keeps its connections open could be on time for every flood. `known/late-in-a-flood.case` shows it.

[Loops](../callers/loops-for-plain-queries.md) have since moved the limit to about four times these figures.

**Why.** With N connections that each ask again at once, and a server that writes R replies a second, the mean reply takes N/R in whatever order they are served.
The case's 3,000 connections and 200 ms need 15,000 replies a second from one core, which manages about 7,400. A refusal costs nearly as much as an answer, since most of the work is HTTP's.
A quicker refusal would only move the limit, as a token may hold 14,000 connections. Closing the excess would give it no reply at all.

So the [turnstile](bug-37-many-connections.md) chooses who is late: the flood's own excess, and [not a quiet caller](bug-new-quiet-caller-behind-a-flood.md).

One server had two cores, TLS and 3,000 sensors. The flood asked a sum with a deadline of 500 ms for 10 s, on 6,000 connections, and the last on 8,000. Another token asked with 200 ms. Each row is one run on a shared machine.

| offered a second | the flood's answers, refusals and late replies a second | the other token: asked, late, refused |
| --- | --- | --- |
| 8,000 | 7,981, 0, 0 | 607, 0, 0 |
| 12,000 | 11,952, 0, 0 | 596, 0, 0 |
| 15,000 | 14,943, 0, 0 | 545, 0, 2 |
| 25,000 | 12,787, 2,264, 1,529 | 515, 0, 18 |
| 80,000 | 10,143, 4,162, 3,318 | 495, 1, 22 |

A stream has no such limit in reach. Three servers on two cores had none late of 1,499,700 lines in 5 s, of which they answered 410,000.
