# A shed query had old limits after a server's clock had stood still

**Found by** 20,000 new seeds of the field's simulation, in 3012498 and 1003005701, and then shown on real processes with a stopped clock.

**How it showed.** One of three servers was paused with its clock while a sensor's limits went from 200..300 to 400..500. As it woke it shed a query with [200, 300].

**Cause.** A shed query gets no barrier. Its bounds rest on [a lease](bug-10-unconfirmed-inventory.md), which is timed on the server's own clock.

**Fix.** Until it hears an answer to a message that left after the query came, such a server is in the state of one that was never paused. So a shed query has bounds only after a barrier that began since it came.
It asks for one, and waits up to 10 ms, or a third of its time. On a stream one barrier serves every line that has been read. A lone server needs none.

**Tests.** `TestAShedQueryHasBoundsOnlyAfterABarrier`, and those two seeds. The simulation's stand-in for the handler follows the rule, but does not wait.

**Cost.** A shed query is a few milliseconds slower, and some have no bounds where they had the physical limits. All do between servers that are over 10 ms apart.

| three servers on two cores | before | after |
| --- | --- | --- |
| a second try with 20 ms left: time, and unbounded of 200 | 0.5 ms, 0 | 6 ms, 3 |
| the same with 10 ms left | 0.4 ms, 0 | 4 ms, 187 |
| streams of 100,000 and 300,000 a second: late, and refusals with no bounds | none, under 0.1% | none, 10 to 15% |
| POSTs on 3,000 connections: the same | 16%, 0.2% | 11 to 16%, 1% |

Mistakes were at first still judged by the lease: see [that bug](bug-new-label-unknown-as-a-clock-restarts.md).

## The wait shed a whole stream

**Found by** the attempt to break this fix. Between servers 30 ms apart, one name over its share had about 40% of another's queries refused, on a stream of 6,000 writes a second.

**Cause.** The goroutine that takes a stream's lines slept for each barrier. Its backlog then counted as full, so every line seemed to have queued for long.

**Fix.** It stops waiting when a quarter of the backlog is taken. `TestWaitingForABarrierDoesNotFillAStreamsBacklog` shows it.

**Cost.** More refusals have no bounds on a stream of thousands of writes a second than the table says.
