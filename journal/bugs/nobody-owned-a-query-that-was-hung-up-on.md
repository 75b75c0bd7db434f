# A caller that hung up on its queries used up a server's memory

**Who found it.** The check at the limits, on real processes.

**How it showed.** A script sent 300 large sums a second with a deadline of 60 s, and closed each connection after half a second. The server ran out of 3 GiB in 25 s.
With small queries, the planner filled up and refused every other caller for 46 s. A closed watch left its round in the same way, and a closed stream left all its lines.

**The cause.** `Desk.Abandon` freed the query's share of memory, but nothing told the engine, which kept it until its deadline.

**The fix.** A query now carries its caller's channel, `waiting.Gone`, wherever it goes. The desk, the planner and the coordinators each sweep for closed ones ten times a second.
The desk settles such a query only when the engine has replied, so its caller is charged until then. The relay sends `Close` to the replica that has it.
A replica of the previous release ignores that, and the query then stays charged until its deadline.

I first drew up `Host.Cancel(ticket)`. That needs an index of tickets in three places, and a cancel can overtake its query. A shared channel has neither trouble.

Over HTTP/1, hanging up cannot be told from closing only the sending side, as `nc -N` does. The shortcut answered such a caller if its deadline was a second or less, net/http never did, and `bracket proxy` gave status 500.
Now all three count a caller as gone a second after its side ends.

**What it let me delete.** `Desk.Abandon`, `abandonAbove`, and the shortcut's own watch for each query.

**What the wider search found.** `TestSearchOfHabits` adds hang-ups, deadlines of 60 s, `sampled_after` and 400 names to the floods. With only the engine's part of the fix, 16 of 64 seeds failed.

- Queries whose callers had gone stayed in the gate's queue, and were each parsed in the end. The desk now sweeps too.
- One sweep could drop thousands in a tick, and stall the others. It now drops 64 in a turn.
- The gate took each tick of over 100 ms for a break in the slowness, so it never saw a flood that made ticks that long. A query that was inside all that time now shows that there was no break.
- On a divided site, a round with `sampled_after` opened before its instant, and so took no room in the queue. Such a flood left others with no answers for a minute, with no hang-up at all. Its lane now waits for the instant, and then takes its turn.

**What is left.** Eight of those seeds still fail: 13, 14, 15, 22, 28, 29, 31 and 36. All have 400 names, which the gate gives 32 windows. Others lose up to a fifth of their answers during the flood, or the flood's own refusals are late. Each site recovers.

**What it costs.** A hung-up HTTP/1 connection keeps its file for a second longer. A stream whose caller closes its sending side gets 503 for the queries that take over a second more.

**The tests.** `TestHangingUpReachesTheEngineAndIsChargedUntilThatLetsGo`, `TestQueryIsChargedUntilTheEngineLetsGoSoonAfterItsCallerHangsUp`, `TestCallerThatOnlyEndsItsSendingSideIsAnswered`, and the seeds that are named beside the search.
The first replaces `TestQueryOnTheShortcutIsAbandonedWhenItsCallerGoes`, which demanded the bug: that the charge end while the engine still had the query.
