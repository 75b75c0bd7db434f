# The Go client gave up a third of each deadline for 5 s after an outage

**Who found it.** The check of the operator's tools.

**How it showed.** From 1.5 to 3.5 s after all servers were ready again, `bracket proxy` refused every query that needed over two thirds of its deadline.

**The cause.** [The margin for the rush after a blackout](bug-42-late-after-a-blackout.md) lasted a fixed 5 s, even for a client that had one query in hand.

**The fix.** It ends once most servers are ready, and three quarters of the queries that waited have gone. Five seconds is now only its limit.

**The test.** `TestQueriesEndSoonerInAnOutageAndJustAfter`. Its margin just after a blackout now needs a backlog, which is what the margin is for.
