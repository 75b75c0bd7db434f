# A server's trouble was called the caller's mistake

**Found by** the check of the clients.

**The manual's own stream.** On a large site, every new selector in a stream whose request had ended got `selector_too_slow`. When the body ended, the handler moved the read deadline to now.
By then net/http had begun its own read, took the timeout for a lost client, and cancelled the request. The deadline is now cleared at the end of the body.
Test: `TestStreamWhoseRequestHasEndedStillLooksUpNewSelectors`.

**Watches ended at a restart.** A second try reached a cold server with most of its deadline spent, and was told that its pattern was too slow. The resolver now blames a pattern only if it had three quarters of its whole deadline,
or of the work that an idle server does in that. Otherwise the status is 503. A server that is short of cores cannot always tell, so a watch whose question has been taken before also treats that code as a refusal.
Tests: `TestPatternIsBlamedOnlyIfItHadItsDeadline`, `TestWatchOutlivesASelectorThatIsSlowForOnce`, and its like in Python.

Finishing the search in the background was rejected, since the work on a query must end with it. So was judging by counted cost alone: a slow machine would then never say `selector_too_slow`.
