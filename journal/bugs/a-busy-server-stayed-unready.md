# A busy server stayed unready after one stall

**Who found it.** The check at the limits, and again the check at the peak, after a restart.

**How it showed.** A server answered 3,000 recurring counts a second over 100,000 sensors. After a stall of 200 ms it was unready, and its alarms were blind, until the load ended.

**The cause.** `Node.settle` ended a stall only at a tick that left nothing waiting. A planner with many large lanes always leaves one for its next tick, even while it keeps up.

**The fix.** Waiting queries keep a server unready for half a second at most. That is longer than a planner lets any query wait for its turn, so what waits after it is the usual load.
Waiting frames still count without limit, since they go first and so always drain.

I first meant to wait for just the queries that came before the stall. But one with a deadline of 60 s can starve behind a flood for that long.

**What it costs.** A server that is truly overloaded invites queries again, as it did before its stall. Its gate sheds the excess.

**The test.** `TestBusyServerInvitesQueriesAgainSoonAfterAStallOrARestart`. `TestServerThatWasAwayInvitesNoQueriesWhileItIsBehind` had a stall a minute old. It now has one with waiting frames, and a fresh one with waiting queries.
