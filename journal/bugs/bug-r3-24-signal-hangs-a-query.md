# A handled signal could hang a Python query

**Found by** the check of the clients, as `signal-handler-hangs-a-query`. With the server down, a query of 500 ms had not returned 15 s after a SIGHUP.

**Cause.** Before Python 3.13, `SimpleQueue.get` waits without a limit if a signal's handler runs past its timeout.

**Fix.** The race waits on a `queue.Queue`. The only other `SimpleQueue` has no timeout.

**Test.** `test_a_slow_signal_handler_hangs_no_query`, which fails on 8a76d5be.
