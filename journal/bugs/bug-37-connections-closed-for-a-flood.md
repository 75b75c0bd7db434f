# One party's connections closed everyone else's

**Found by** the check of the guards, by reading, and then shown on a real server with room for 1,000 connections. Beside a token that opened 1,800, with one query of 60 s on each, 237 of another token's 980 queries failed.
Bare connections with no token closed all of its idle ones.

**Cause.** A full server closed the connections that were needed least lately, whoever held them. One counted as needed until its query's deadline, even once that was answered.

**Fix.** A connection belongs to the token of its first good request, and until then to its address. Room is made from a crowd with no token first, then from large parties' idle ones, and then from the largest party.
One token may hold 14,000 of the 16,000. Beyond that its own idle ones go, or the new one gets 503 and is closed. The same runs now lose none.

**Tests.** `TestAFloodOfConnectionsClosesNobodyElses`, `TestAPartyAtItsMostLosesSpareConnectionsAndNoneInUse`, `TestOneConnectionTooManyIsRefusedAtOnceAndClosed`.

**Cost.** One token can have 14,000 connections in use, where it could have 16,000.

**Not taken.** A low bound for each address would shut out a site behind one proxy. A refusal when a connection is accepted cannot know its token, and would refuse the wrong caller.
