# A new label or question was called unknown after a server's clock had stood still

**Found by** the fix of [shed queries](bug-new-shed-as-a-clock-restarts.md), which left it, and then shown on real processes with a stopped clock.

**How it showed.** One of three servers was paused with its clock while a sensor moved to a new feeder and a standing question was added. As it woke, and before it heard
the others, it gave 400 for that feeder in 4 trials of 4, and 404 for the question in 3. With a clock that ran on it gave an answer and 503.

**Cause.** Both rested on a lease that is timed on the server's own clock.

**Fix.** A mistake that rests on the inventory waits for a barrier that began since the query came, as an answer does. It is a 503 if none passes in time.
A barrier says nothing of the registry, so before a 404 for a question the server asks a majority for their revisions, and waits until it has those.
A sensor that is named in a change was already judged by a leader that a majority had just answered.

**Tests.** `TestAQueryIsBlamedOnlyAfterABarrier` and `TestAQuestionIsUnknownOnlyIfAMajorityHasNothingNewer`.

**Cost.** On loopback such a mistake takes 6.5 ms in place of 0.8, and the 404 takes 2 ms in place of 1. None of 1,800 mistakes became a 503, at deadlines from 20 ms and with one server paused.
One that is shed waits only 10 ms, so between distant servers it does. The reply to the peers' call `await revision` has a new field. Earlier releases ignore it, and count as having nothing newer.

**Not changed.** Such a server can still give 401 for a token that was added meanwhile, whose change was reported as unconfirmed. Asking the peers would let any caller with no token make work for all servers.
