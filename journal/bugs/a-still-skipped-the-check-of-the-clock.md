# A still skipped the check of a lone server's clock

**Found by** the check of the core's record of replies.

**How it showed.** A lone server and one of its stations were paused together for 8 s. A query with an age of 5 s then got a value that was over 10 s old, and said that it was 2.3 s old.

**Cause.** A round about stations on the server's own machine needs no check of the clock, since they stopped with it. That does not hold for an earlier instant, which goes on ageing. `needsCheck` knew this of rounds that look back. Rounds at a still came later, and were left out.

**Fix.** Every round whose evidence is not fresh awaits the check.

**Cost.** Such a round waits for one round trip to the witness, as the round before it already did. That check usually serves both.

**Test.** `TestStillOfALoneServerAwaitsTheCheckOfItsClock`. Its first form passed on the old code: with no other aged question there was no still, and the query went straight to a fresh round.
