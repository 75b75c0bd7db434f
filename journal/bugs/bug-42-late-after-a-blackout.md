# The clients' replies were late after a blackout, and behind a proxy

**Found by** the project's own last check, and shown on real processes by the check of the clients.

**After a blackout.** With three servers and a Go client on two cores, 2,020 replies were late in 12 blackouts, by up to 251 ms. Each change of a server's health woke some 5,000 waiting queries at once,
and one whose timer fired queued for a core behind them all, while the servers were starting on the same cores. They are now woken 16 at a time. That alone left 157 late in 8 blackouts, by up to 63 ms.
So while most servers are down, and for 5 s after, a query also ends a third sooner, by at most 300 ms, and servers are told of that as time spent.
Test: `TestQueriesEndSoonerInAnOutageAndJustAfter`.

A margin from measured lag was the suggested fix. It was not taken: the lag comes all at once, after the timers are set, and outside an outage a wider margin would turn answers into `no_server`.

**Behind a proxy.** A server sees only the last hop, so Python, 60 ms from a proxy, lost every slow reply as `no_server`. The clients now send the lesser of their last two health checks' times as `Bracket-Round-Trip-Ms`.
Adding it to `spent_ms` would count it twice where there is no proxy. Test: `TestRoundTripThatTheCallerTellsComesOffTheDeadline`.
No server can know the round trip of a plain caller who does not tell it.

**Cost.** For 5 s after a blackout, a sensor that needs the last third of a deadline is too slow.
