# Queries were refused although an answer, or a tighter refusal, was possible

**Found by** the record of the core, a later check of the core, and seeds of the chaos search.

**A later read undid a waiting query.** Only a live sensor's latest read was kept, and it was widened back to the instant. The [recent reads](bug-r3-02-false-rates-and-limits.md) are now kept. The test is `TestLaterReadDoesNotUndoAWaitingQuery`.

**A divided site would not read a device again.** A device is not read twice in a period for an accuracy that is out of reach. A partition judged that by its own whole width, which no read removes, and so offered its coordinator nothing.
It now offers those reads, and the coordinator deals widths that show each partition when the target is out of reach. The test is `TestRecentReadIsOfferedToACoordinatorWhateverItsOwnPartNeeds`.

**An exact query between distant centres was refused loosely.** With no instant clear of the boundaries between samples, its round moved on at once, again and again, and never gathered the evidence of any.
The first try had a moving round wait for what was on its way. But it sends nothing while it moves, so that hung a query with `sampled_after`, and mended only half.
Now a round that has moved three times gathers all that it can before each further move. Of the 200 seeds from 30025000000, the last release failed two, the first try one, and this none. `TestSeedsThatOnceFailed` has them.

**Overload fed itself.** Unanswered probes were repeated however far behind their field process was. They are now withheld while it owes over 512 replies. The test is `TestProbeIsNotRepeatedToAProcessThatIsBehind`.

**A decision was refused with no read.** A tester found it, with `sum(flow) > 0` on a meter that had broken its rate. The rule above took a decision's target for an accuracy, and that target is 0 when the limit lies in the middle of the interval.
A second rule, which reads again within half a period only for an answer, left out decisions altogether, so meters with sound rates were refused too.
Now no decision is out of reach, a read that has lapsed is not recent, and a device is read again if the same value would give a verdict. A hopeless decision can cost two reads in a period, where it cost one. The tests are in the planner's `reread_test.go`.

**A read on demand kept a round at a boundary.** The feeding simulation found it. A later instant was tried only if every blocker was near a boundary, and a device that has just been read counts as a blocker too. Such a device no longer stops the move. The test is seed 1100088 of `TestPaddedAgesDropNoNewerValue`.
