# Python kept the round trip of a slow spell for good

**Found by** the attempt to break the fixes of the clients. After 3 s in which replies took 220 ms, none of 25 queries with a deadline of 300 ms was answered, while a new client's were.

**Cause.** The fix for late replies behind a proxy told the server the last health checks' time, which the server takes off the deadline. It then refused at once, and only a query that waits brings on a check.
That had been foreseen for `overloaded`, and a check added there. `too_slow` was missed: a special case where the mechanism was at fault.

**Fix.** Each reply's own time caps the figure, and one that is 10 s old is not told. The Go client checks after every query, and needed only the latter.

**Tests.** `test_a_round_trip_is_not_told_once_it_is_old_or_a_reply_has_been_quicker`, `TestDistantServerIsAskedAndComesToCountAsReady`.

**Left.** The first query within 10 s of a slow spell may still be refused. A client that asks less often than that tells no round trip.
