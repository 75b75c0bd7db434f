# An outage of Prometheus ended an alarm

**Found by** the check of the clients. An alarm fired, its meter died, and Prometheus was down for over its look-back of 5 minutes. `BracketQuestionHolds` was then off, though nothing had said no.

**Cause.** The rule remembered itself through an instant read of `ALERTS`.

**Fix.** A recorded series is 1 while the alert fires, and 0 once when it ends. The rule reads its last value within a day.
A range over `ALERTS` itself would not do: it has no sample for the end, so an alarm would come back whenever its meter next died.
A first try recorded the series from `ALERTS`. It passed promtool and failed on a real Prometheus, which writes no `ALERTS` in its first evaluations after a start.

**Test.** The last of `packaging/testdata/alerts_test.yml`. Cost: each evaluation reads a day of that series, for the groups that fired in it. An outage of over a day still forgets.
