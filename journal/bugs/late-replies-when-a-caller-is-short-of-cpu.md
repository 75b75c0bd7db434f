# Late replies when CPU is short, and covers on an overloaded site

**Found by** [the measurement of what the work on speed cost](../checking/what-the-work-on-speed-cost.md). `trip` had late replies in 8 of 26 runs on too few cores since callers began to cover, and in 1 of 14 before.

## The trace

We had the Go client note the state of each query that ended late, and each cover. Twelve runs of `trip` went four at a time on a machine of 32 cores, with 8 cores each.

**Our guess was wrong: covers were not the cause.** Ten runs sent none, and the others 3 and 18, of 150,000 queries. No late query had been covered.
One run had 32 late replies, while the host was busy. Of the 44 queries of all runs that ended within 2 ms of their deadlines, 36 had asked a second server at the last moment, and held its refusal.
Such a query waits for its first server until 8 ms before its deadline, as it did in the last release. In a crowd, hundreds of those timers fire together, and took up to 16 ms.
The other 8 had kept 20 ms back, and the whole process stood still for that long. We did not find why the newer builds had met this more often.

## The fixes

**A query that holds a refusal keeps more time back while its process's timers are late.** It adds twice the worst lateness of the last second, up to the 20 ms that an ordinary query of 200 ms keeps.
A crowd's queries each set a timer to ask the second server, so the lateness is known before the last one is set. A query that holds nothing still waits as long as it can.

**A server that sheds tells callers that it is full.** It used to tell only its engine's share of time. The gate keeps that well under 100% in a flood, so an overloaded server was sent covers.
It now tells 100 if it has shed a tenth of its queries in about the last half second.

We first told 100 after any shed query. A server that merely stalls sheds a few, and callers remember a peak for seconds. The simulated onset then had 14, 16, 34 and 22 bad refusals on seeds 21, 22, 23 and 25, against 17, 9, 8 and 6. With the share it has 17, 9, 8 and 10.

**What it costs.** A caller that is short of CPU gives up on a stalled server's answer up to 12 ms sooner. A crowd's first moments can still bring a few covers, since nobody knows of it yet.
The lateness showed in one run of twelve, so real runs have not shown the gain.

**The tests** are `TestQueryThatHoldsARefusalEndsSoonerWhileTimersAreLate` and `TestServerThatShedsIsSentNoCoverHoweverIdleItsEngine`.
