# A shed query had no bounds between distant centres

**Found by** the review of the known issues.

**How it showed.** With the servers over 10 ms of round trip apart, every query that was shed got no bounds, however long its deadline.

**Cause.** The physical limits are true only after a barrier, and the wait for one was a fixed 10 ms.

**Fix.** The wait adds two of the measured round trips, within a third of the time that is left. If one round trip does not fit, it stays at 10 ms.
Waiting for the whole deadline was rejected, since an answer from another server is worth more than the limits from this one.

**Test.** `TestShedQueryWaitsForDistantServersIfItHasTime` failed for two of its three rows before the fix.

**Cost.** Between distant centres, a shed query's second try begins a round trip later.

**Left open.** `loose-refusals`: a query that is never begun gets only the limits.
