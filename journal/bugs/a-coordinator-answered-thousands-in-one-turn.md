# A coordinator answered thousands of long deadlines in one turn

**Found by** the search of floods with habits, on seed 5. The simulated caller had begun to choose homes by the Go client's own hash, which put the ordinary callers' counts on the flooded server. Its rules for load played no part: with those off, the result was the same.

**How it showed.** One token asked one count under 400 names, with deadlines of 60 s, on a divided site. For 1.3 s the other callers' counts were refused unbegun, and they got 94.8% of their answers. The engines were 10% busy.

**The cause.** Many names may hold thousands of places at the gate until it has seen a flood. They shared a round, and the coordinator replied to all of them in one turn. That took 260 ms on the test's slow cores, in which 2,600 more gathered for the next.

**The fix.** A tick makes at most 256 replies and fallbacks for queries that have over a second left, and leaves the rest in their round for the next tick. Queries with less time are never put off. The seed's other callers now get all their answers.
A lower floor at the gate was the other option. We did not try it, since it would also hold back the crowd at an onset. Floods under many names [can still do harm](../../docs/known-issues.md) in other ways. The bound's cost to a real flood of long deadlines was not measured.

**The test** is `TestThousandsOfLongDeadlinesAreAnsweredAFewHundredAtATime`, beside `TestSearchOfHabits`.
