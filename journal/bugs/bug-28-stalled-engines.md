# Bug 28: one query stalled every server

**Found by** the check of the guards. The second check of the core found the third form.

**How it showed.**

1. A 55-byte pattern that stood for 2,028 long names stopped all answers for 7 s.
2. A list of 560 names with `by (id)` made a healthy cluster refuse with `no_quorum`.
3. An exact sum by 2,500 groups got a fifth of another caller's queries refused.

**Cause.**

1. Names were counted and not their bytes, with no pause among them. Every other server then resolved the query on its engine.
2. Each group's key and each group's note held the whole query. The keys outgrew the cache, so it was resolved again for each note.
3. The exact result was worked out from text at each call, for each waiter.

**Fix.** A pattern whose names pass 64 KiB is run and not written out, and names are paid for by their bytes as they go. For a peer's notes the engine only reads the catalog's memory.
Notes of one question travel and wait as one. A long key is a hash. The exact result is kept, and added up in whole numbers.

**Tests.** `TestPatternOfManyLongNamesIsRunOrPaidForAsItGoes`, `TestLongListByManyGroupsIsRemembered`, `TestDecimalSumIsWorkedOutOnce` and
`TestPeersNotesOfAQuestionTravelAndWaitAsOneAndAreNotResolvedByTheNode`.

**Cost.** A server hears of a peer's new question up to 0.1 s later. A group of a long selector no longer shares probes with the selector that names it outright.

**Tried on paper.** A key that adds up its conditions' hashes would keep that sharing, but such sums can be made to collide, and a collision is a wrong answer.

**The same elsewhere.** A query that was waiting when the inventory changed was resolved again on its own server's engine, with no bound. The planner now gives that 20 ms of counted work
between ticks, and sets the rest aside until another goroutine has found them. `TestCostlySelectorThatWaitsAcrossAChangeIsFoundAwayFromThePlanner` shows it.
