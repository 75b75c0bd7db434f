# A Sparkplug metric got the value of one whose alias 0 was left out

**Found by** the check of the connectors, as `alias-zero-goes-to-another-metric`. A load of 480 was answered as 0.

**Cause.** An earlier fix gave a value with no name or alias to the only metric that had no alias. It did not count `Node Control/Rebirth`, which can have alias 0 too. A node with another unaliased command was not read at all.

**Fix.** Every unaliased metric is a candidate, if its kind of value fits (`unaliased.go`). `bdSeq` and `Rebirth` are so only for the values that they can have. Two candidates count as a gap.

**Test.** `TestMetricWithNoNameOrAliasIsFoundByItsType` failed before.

**Cost.** If such a node's alias 0 is a boolean that a sensor reads, each of its reports costs a birth.
