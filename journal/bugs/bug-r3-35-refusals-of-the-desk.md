# Two of the desk's refusals were poor

**Found by** the review of the known issues, and a reading of the code.

**A long reply had no interim refusal,** so a caller whose reply was held up got `no_server`. It was withheld because it took as long to encode as the reply.
It now leaves out a long `explain`. An empty list would be a false claim, so a query with a long list gets the refusal at the limits. Over 2,500 groups still get none.
`TestExplainedQueryHasAnInterimRefusal` used to expect none for 3,000 sensors. The other test is `TestInterimRefusalOfALongListIsThatOfAQueryThatWasNotBegun`.

**A `no_quorum` refusal blamed sensors.** The desk had two copies of the rule that makes such a refusal, and both kept its blockers and its reachable part. Both now call `tally.Defer`. The test is `TestNoQuorumRefusalBlamesNoSensor`.

**Left open.** A decision on a quantile between two scaled terms has no verdict at its very limit (`TestKnownBugQuantileBetweenScaledTermsHasNoVerdictAtItsLimit`).
A ranking holds only rounded terms, without their sensors, and so do the partitions' reports. An exact verdict needs those in both, which was not tried.

A second reader found that the changed test would pass a partial explanation. It now demands none at 3,000 sensors, the same bounds, and `overloaded` just when the explanation is left out.
