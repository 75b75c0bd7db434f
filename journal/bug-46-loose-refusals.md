# Refusals that were looser than the evidence, or blamed the wrong sensors

**Found by** the check of the connectors, and the check of the core.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One meter read 9.9e37, and a sum's `low` was -8.8e22. | Both ends share one allowance for rounding. | Such a sum is worked out in decimals. An allowance for each end would have grown every tally, for a rare case. | `TestHugeReadingLeavesTheOtherEndOfASumTight` |
| A refusal had a healthy meter at its limits, where a looser accuracy got a width of 5. | A round that moved past a boundary dropped its bounds, and ran out of time at the new instant. | Each waiter keeps its tightest refusal over the instants that were tried. | `TestRoundThatMovesKeepsItsTightestBounds` |
| A grouped refusal named 100 sensors of a group that was answered, and not the real blocker. | Blame walked every group. | It walks only those that the reply refuses. | `TestRefusalBlamesOnlyTheGroupsThatItRefuses` |

**Left.** A query that is shed on arrival has only the limits, and a refusal that the server sends for an engine that is held up has no `explain` or `list`:
both would take the time that is lacking. Beside a huge reading a refusal has no `reachable`.
