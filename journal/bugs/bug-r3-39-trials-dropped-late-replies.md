# The random trials could not see a late reply during faults

**Found by** the second reader, from the review of the records.

**How it showed.** We made a server hold its refusal until it was ready. Twenty seeds of the main search still passed.

**Cause.** A simulated caller stops listening at its deadline, and the judge left out every query with no reply, since its server might have been lost. Only the healed site owed a reply.

**Fix.** A query that goes to one server must get its reply in time, unless that server dies, pauses or is cut off from the caller meanwhile (`chaos/owed.go`).

**Test.** With that fault, 10 of those 20 seeds now fail. The product passes.

**Wrong guess.** The first version blamed two seeds whose query was sent in the last moment of a cut. It blamed two more whose second try had about 5 ms to spare, which the simulation's steps of 2 ms used up.

**Left.** Queries that are raced across servers are still excused a `no_server`. Answers are still demanded only once all has healed. The feeders' simulation has no desk, so it still accepts a missing reply.

## The reader's twin

Seeds 22, 71 and 201 were expected to fail, but any failure would do. Each must now fail in its own way.
In seed 22 the reader proves more than its twin. That is sound: it recalls a bound on the station's clock that is 0.2 ms tighter, and still 1.9 ms short of the true boundary.
