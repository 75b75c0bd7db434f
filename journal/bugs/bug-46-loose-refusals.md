# Refusals that were looser than the evidence, or blamed the wrong sensors

**Found by** the check of the connectors, and the check of the core.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One meter read 9.9e37, and a sum's `low` was -8.8e22. | Both ends share one allowance for rounding. | Such a sum is worked out in decimals. An allowance for each end would have grown every tally, for a rare case. | `TestHugeReadingLeavesTheOtherEndOfASumTight` |
| A refusal had a healthy meter at its limits, where a looser accuracy got a width of 5. | A round that moved past a boundary dropped its bounds, and ran out of time at the new instant. | Each waiter keeps its tightest refusal over the instants that were tried. | `TestRoundThatMovesKeepsItsTightestBounds` |
| A grouped refusal named 100 sensors of a group that was answered, and not the real blocker. | Blame walked every group. | It walks only those that the reply refuses. | `TestRefusalBlamesOnlyTheGroupsThatItRefuses` |
| An `overloaded` refusal from the evidence had no `explain` or `list`, and the audit had been loosened to allow that. | A fallback was made from the running tallies alone. | It is made from a fresh copy of the round, and less often for a large one. The audit's check is back. | `TestFallbackHasAnExplanationAndListsThatAddUp`, `TestDoctoredRepliesAreCaught` |
| `blockers` and `reachable` came to fewer than `sensors`. | A silent sensor that could not hold a min or max was in neither. The two were also judged at different moments. | Both come from the same tallies, and such a sensor is reachable. The checker now judges this in every run. | `TestSilentSensorThatCannotHoldTheMinCountsAsReachable` |
| A refusal named no blocker. | Time ran out before the loose sensors were probed. | It names those. | `TestRefusalWithNoTimeToProbeNamesTheSensorsThatAreLoose` |

**Cost.** A query with `explain` or `list` that has to wait lists its sensors a few times more, in at most about a tenth of its wait.

**Left.** A query that is never begun has only the limits: one that is shed on arrival, or that gets no turn in two thirds of its time. Reading the evidence would take the time that is lacking.
A server that has stalled until a reply is nearly late still leaves out its `explain`, to be on time. Beside a huge reading a refusal has no `reachable`.
