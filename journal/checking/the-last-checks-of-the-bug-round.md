# The last checks of the bug round

[The seeds](the-last-seeds-of-the-bug-round.md) and [the costs](what-the-bug-round-cost.md) have entries of their own.
