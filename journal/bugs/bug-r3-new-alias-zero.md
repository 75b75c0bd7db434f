# A Sparkplug metric got the value of one whose alias 0 was left out

**Found by** the check of the connectors, as `alias-zero-goes-to-another-metric`. A load of 480 was answered as 0.

**Cause.** An earlier fix gave a value with no name or alias to the only metric that had no alias. It did not count `Node Control/Rebirth`, which can have alias 0 too. A node with another unaliased command was not read at all.

**Fix.** An unaliased metric gets the value only if its kind fits, and no other's does (`unaliased.go`). Anything else counts as a gap.

**Test.** `TestMetricWithNoNameOrAliasIsFoundByItsType` failed before.

**A wrong guess.** We first let `bdSeq` and `Rebirth` rival any metric of their kind. A tester showed that this blinded a conforming node whose alias 0 is a boolean.

## The controls' reports

That left a regression. A node that gives `Rebirth` or `bdSeq` the alias 0, against the standard, passed its reports to an unaliased metric of that kind.
8a76d5be ignored every value with no name or alias. So it holds in both cases, but gives a stale value once a conforming node's alias 0 changes.

One report has the same bytes in both nodes, but the next birth does not. So a report that may be the control's, and changes the value, now brings a doubt and a birth (`claim.go`).
A birth that repeats the report gives the alias to the metric, until the node is lost or the metric is reported by name. So does any number other than the birth's `bdSeq`.

`TestReportOfAControlWithAliasZeroIsNoOtherMetrics` failed before, for both controls. `TestMetricWithAliasZeroIsDoubtedOnlyOnce` bounds the cost to a conforming node: one birth, at its boolean's first change.
One row of `TestMetricWithNoNameOrAliasIsFoundByItsType` demanded the wrong answer for `bdSeq`, and now demands the doubt.

A birth that contradicts the report proves nothing, since a quick boolean may have changed back. Giving the alias to the control then would freeze a conforming node's value. So a node that keeps reporting its control is often unknown.

**What remains.** A node that gives no birth on request would be unknown for good, so a `true` is taken for the metric's there. A control that turns true with no birth has those same bytes (`TestKnownBugControlThatTurnsTrueUnaskedPassesForABoolean`).
Such a node's boolean is unknown from its first fall until its first rise (`TestKnownBugBooleanWithAliasZeroAwaitsABirthThatIsNotAskedFor`).
A metric also wins the alias wrongly if it takes the control's value just as the birth is made, with no report of its own. That too has the conforming node's bytes.
