# The bench called true refusals of groups wrong

**Found by** the check of the limits.

**How it showed.** A workload asked `sum(load) by (feeder)` with one sensor cut off. The bench counted its refusals as `wrong`, unless it was given `--save`.

**Cause.** To spare memory, the sender dropped a reply's blockers and its reachable part, but not each group's. The checker then found a reachable part that left out a sensor for no reason.

**Fix.** The sender keeps the blockers of a reply that has a group with a reachable part. Dropping the groups' parts too would have been shorter, but nothing would then judge them. The checker is unchanged.

**Cost.** Up to 100 ids for each such refusal, in the sender's memory.

**Test.** `TestRefusalOfGroupsIsJudgedAlikeWhetherOrNotItIsSaved` failed before. It also demands that a false reachable part, and a missing blocker, are still called wrong. The case on real processes now holds.

**Refusals with no groups.** Their reachable part was still judged only with `--save`. The sender now keeps it, with its blockers, unless those fill their list of 100.
Such a list may lack some, so its part could hardly be held to the truth, and a blackout brings hundreds of thousands of them. `TestReachablePartOfARefusalIsJudgedWhetherOrNotItIsSaved` failed before.
