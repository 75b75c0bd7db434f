# A Sparkplug metric got the value of one whose alias 0 was left out

**Found by** the check of the connectors, as `alias-zero-goes-to-another-metric`. A load of 480 was answered as 0.

**Cause.** An earlier fix gave a value with no name or alias to the only metric that had no alias. It did not count `Node Control/Rebirth`, which can have alias 0 too. A node with another unaliased command was not read at all.

**Fix.** An unaliased metric gets the value only if its kind fits, and no other's does (`unaliased.go`). Anything else counts as a gap.

**Test.** `TestMetricWithNoNameOrAliasIsFoundByItsType` failed before.

**A wrong guess.** We first let `bdSeq` and `Rebirth` rival any metric of their kind. A tester showed that this blinded a conforming node whose alias 0 is a boolean.

**What remains.** A node that gives `Rebirth` alias 0, which Sparkplug forbids, can still pass its reports to a boolean that has no alias. Its bytes are that conforming node's.
