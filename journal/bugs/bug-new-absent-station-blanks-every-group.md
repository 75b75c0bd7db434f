# One absent station put every group of a decision at its limits

**Found by** the check of clients' records.

**How it showed.** For 5 s after an edit of a station that was down, `sum(load) by (station) > 120` gave a healthy station no verdict and only its limits, and named no blocker.

**Cause.** A verdict must not rest on the limits alone of a station that has yet to connect. The whole query waited for that until its deadline, and so never had a round.

**Fix.** It has a round in the last quarter of its deadline. That withholds only the verdicts of the groups concerned.

**Test.** `TestStationThatHasYetToConnectCostsOnlyItsOwnGroupItsVerdict`.

**Cost.** A station that connects in that last quarter is too late for the query.
