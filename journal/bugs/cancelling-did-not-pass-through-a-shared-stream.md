# Cancelling a query did not pass through the proxy or the Go client

**Found by** the last check of the promises, as the part of [an earlier bug](nobody-owned-a-query-that-was-hung-up-on.md) that its fix had missed.

**How it showed.** A script hung up on `bracket proxy`, or a Go program cancelled a query's context. The server kept the query until its deadline, which may be a minute, and charged it to that token. So one careless script could fill the share of all the scripts behind a proxy.

**The cause.** A server learnt of a hang-up only when a connection ended, and the client's stream is shared and long-lived. The client's separate requests ran on its own context, and not on the query's.

**The fix.** A stream's line `{"cancel":TAG}` closes that one query's `Gone`, and the rest is as for any hang-up. The client writes it when a query's context ends, and cancels a separate request in the same way.
The line has a tag of its own. So a server of the last release only calls it a mistake, which the client ignores, and no level is needed.

**What it costs.** A query with a deadline of over a second now has a channel and a place in a map. Shorter ones cannot be cancelled on a stream, since they soon end by themselves.

**The tests** are `TestQueryThatIsCancelledInTheGoClientReachesTheEngineAlone`, `TestLineThatCancelsNothingIsHarmless` and `TestWhatAServerSaysOfACancelledLineLeavesItReady`.
