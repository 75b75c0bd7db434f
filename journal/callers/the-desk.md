# The desk: one place for a query's deadline

**Problem.** "What may a server say without evidence?" was decided four times, on differing conditions: for a query that timed out, for a stream's shed lines, in the node, and in the simulation.
Several wrong answers had come from one of those lacking a condition, such as [this one](../bugs/bug-new-shed-as-a-clock-restarts.md). The simulation imitated the HTTP handler, so it checked a copy of the code that keeps deadlines.
And `httpapi.Handler` had 111 methods, for queries, changes, forwarding and routes.

## What we built

- `server/desk` admits a query, keeps its timetable and holds its fallback. It is told the time. `desk.Grounds` is the one decision, and the node now gives no bounds without evidence.
- The engine publishes one immutable `node.Status` after each tick. It replaces nine atomics, whose readers had to load them in the right order. Whoever waits for a barrier is woken by the next status, where three loops polled every 1 or 2 ms.
- `server/admin` has the changes (25 methods), their way between servers (14) and their commit (9). `server/rpc` has the calls and errors that both sides need. `Handler` has 40 methods left.

| where the desk could run | why or why not |
| --- | --- |
| On the engine's goroutine, with no lock | Its whole job is to reply when the engine is stuck. |
| On a goroutine of its own | Every query would pay for two more hand-overs, and wait for a core twice more under overload. |
| **Under one lock, on its callers' goroutines** | That is what the handler did. It asks its host for one timer, which the simulation replaces with a comparison. |

These were weighed by reasoning.

## Speed

`BenchmarkQuery` ran three times for each build in turn, on four cores that had other work. The figures are microseconds for each query. The ranges overlap, and no case allocates more than before.

| way of asking | before | after |
| --- | --- | --- |
| a POST | 36.9 to 46.5 | 39.5 to 46.9 |
| a POST that is shed | 29.3 to 39.0 | 31.1 to 39.2 |
| a stream's line | 14.5 to 19.9 | 14.5 to 18.7 |
| a line that is shed | 2.4 to 2.7 | 2.2 to 2.8 |

## What changed in replay

Moving the code left replay's output the same, byte for byte, on `day` and `failover`. Running the real desk in place of the imitation changed it.
These are single runs at a tenth of the size, with three servers and 1,000 queries a second. All are valid.

| case | field cost, imitation | real desk | needless refusals, imitation | real desk |
| --- | --- | --- | --- | --- |
| `day` | 884 | 881 | 0 | 0 |
| `storm` | 1,046 | 1,048 | 0 | 0 |
| `adhoc` | 4,165 | 4,164 | 0 | 0 |
| `tail` | 3,383 | 3,494 | 1 | 0 |
| `failover` | 1,169 | 1,139 | 2 | 6 |
| `lone` | 19,219 | 19,221 | 0 | 0 |

We suspected admission as well as the timetable, but admission played no part at this load. The imitation differed in these ways:

1. **It lacked the crowd rule,** which brings a reply forward by 20 µs for each other that is due with it. With that set to zero, five of the six outputs are the same as the imitation's, byte for byte.
2. **A paused server gave a query all its time again on waking.** The desk counts the pause against the deadline. With the crowd rule off, `failover` first differs just after its pause ends, which we put down to this.
3. **A shed query never waited for its barrier.** It now does, for up to 10 ms.
4. **Every caller got overtime.** A real server gives that only to one that takes an interim refusal, so the simulated callers now all take one, as the client libraries do.
   That hid a real difference. At a lone server with a round trip of 120 ms to the field, a caller that takes none, such as a plain POST, had 8 of 200 queries refused at 200 ms. With overtime it is at most 2. We have not mended that.

The imitation was stricter in one way: where no clock had stood still, it judged limits that rested on the lease alone. The barrier would hide a fault in the lease, so the simulation still makes that check beside the desk.

**A lucky seed.** With the real desk, `TestLossOfAMinorityOrARestartCausesNoRefusals` had one refusal, and passed with the crowd rule off. We blamed that rule, and were wrong: over eight seeds, five had a refusal with the rule and four without.
A restarted server gave up on a station whose first frame came after the query's instant. With that mended, none of the eight has one.

**Tests.** `TestWhatIsSaidWithoutEvidence` spoils each condition in turn. `TestEveryQueryIsSettledOnceAndInTimeWhateverTheEngineDoes` runs 200 seeds of an engine that replies, sheds, stalls, fills up and loses its majority.
