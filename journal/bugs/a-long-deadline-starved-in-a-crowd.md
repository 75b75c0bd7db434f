# A query with 500 ms starved in a crowd of short ones

**Found by** the check of the replaced tests. The test of an earlier fix had been given half the crowd's rate, and a question that had been asked before. Its first form still failed.

**How it showed.** While queries of 200 ms came faster than they could be begun, a longer one was refused as `overloaded` without ever having had a turn.

**The cause.** Two rules each had their own idea of when time is short. A longer deadline joined the short ones in its last 150 ms. But a query that has not been begun is given up in the last third of its time, which for 500 ms is that same moment, and for longer ones is sooner.

**The fix.** Both the order of work and the rule for crowds now go by `waiter.pressing`, which counts back from when the query would be given up.
That alone mended 500 ms, and not 300, 700 or 1,000. An endless stream of short queries always has some at their very last moment, and those won the tie. So a longer deadline is pressing 25 ms sooner still, which is the gap between a crowd's looks at it.

**The test** is `TestLongDeadlineInACrowdOfShortOnesHasItsTurnOnceItIsShortToo`. It has its first form back, among four rates and four deadlines, each with a new question and a known one.
