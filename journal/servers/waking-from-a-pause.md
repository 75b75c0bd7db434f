# Waking from a pause

**Problem.** The audit of `29f5cd6` failed two classes just after a paused leader woke, at the two healthy servers. The third release did the same when
we paused its leader five times, so its earlier passes had been luck.

Each row is one run of the audit on 8 cores, with marks of service, and with the leader paused five times for 3.75 s.

| build | the other servers' refusals at each waking | audit |
| --- | --- | --- |
| `2da445c` | 0, 74, 140, 0, 42 | failed |
| `29f5cd6` | 0, 75, 1, 10, 20 | failed |
| the woken server refuses the queries that waited | 0, 0, 7, 6, 36 | passed |
| the same | 0, 171, 5, 79, 36 | failed |
| the same, under a profiler | 41, 0, 28, 37, 4 | failed |
| that, and it makes its next engine's memory ready 1 s later | 23, 25, 0, 62, 0 | failed |
| **it refuses those queries, and relays none of the field's messages that waited** | 0, 0, 0, 0, 0 | passed |
| the same | 0, 0, 0, 1, 0 | passed |

**Wrong guess.** About 3,800 queries had waited in its sockets, and it forwarded them as new, so we blamed them. Refusing them changed little.

**The cause.** A profile showed the woken server encoding messages for its successor although it forwarded no query. It was relaying the field's old messages.
Among those are the seeks that each process sends as a leader goes quiet. A leader greets a seek of an ended session, and a greeting costs a snapshot from every station.
We inferred that last step from the code, and did not count the snapshots.

**The fix** reuses the engine's strain. A stall of its loop now fades from the strain at 16 times real time, for at most 0.25 s. Queries were already refused by the strain,
and a follower now also relays nothing while it is over 250 ms. A leader still takes every frame, since a gap would cost a snapshot.
A pause shorter than 250 ms still relays its old seeks.
