# A count's list contradicted its bounds

**Found by** the check of the suspects in the core.

**How it showed.** The answer `[1, 1]` came with nothing `certain` and one `possible`.

**Cause.** The bounds were read again for the list, but through the tallies that rounds share. There a rate had settled the sensor from an earlier sample.
The list widened back from the latest sample, which had moved on. Both were true.

**Fix.** Rounds for `list` and `explain` share no tallies.

The checker had two blind spots here. It now requires a count's lists to add up to its bounds. It also stood one value in for a bad reading,
so a reply could have left out the other limit: a sensor that has long read badly must now be held at both.

**Tests.** `TestListAddsUpAlthoughAnEarlierTallyWasNarrower`, `TestOptionsOfAQueryAreJudged` and `TestBadAndOutOfRangeReadings`.
A scenario on three servers did not show the fault, because vouches there gave the instant's own sample.

**Cost.** None measured. Such rounds visit every sensor anyway.
