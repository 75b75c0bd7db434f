# A covered query was sent again and again

**Found by** a tester who read the Go client's new race.

**How it showed.** Three real servers were each stopped for 40 to 150 ms at a time. Exact sums had one slow sensor each, and 350 ms. Of 2,753 queries, 37 took over four tries, and up to 19, nearly all to one server. The replies were right.

**Cause.** While a second server has a query, a `too_slow` refusal does not end the race. Its server then counted as failed, and a failed server that is ready is asked whenever the holder is silent. It refused at once, and was asked again. The simulated caller never asks a server twice, so no simulation showed it.

**Fix.** A server that has found the field too slow is not asked again, and the race ends once no other has the query. In the same run, no query took over four tries, and all together took 5,019 instead of 5,316.

**Test.** `TestServerThatHasFoundTheFieldTooSlowIsNotAskedAgain`, which had 17 tries before.
