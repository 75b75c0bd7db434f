# The last seeds of the bug round

## Two masters of a unit

In seed 94100177 of `TestUnitNeverHasTwoMastersHoweverItsPartsAreSpelled`, the three parts of a Modbus unit are brought together at a station whose process is down. The ledger forgets a unit that is whole again, and would learn of it anew when that station was granted it.
Before then, one part goes to another process under another host name. Nothing shows any longer that they are one unit, so both processes poll it for good. At b8fdbc17 another host name was enough for that.

**An attempt.** We had `withUnits` keep a unit that is whole until its station has been granted it. The seed then passed, but five cases of `TestSplitUnitHasOneMasterWhereverItsPartsGo` failed, since a grant never has the ledger look at its units again, and so they stayed in it.
The cure for that is to review the units at every grant. That changes how each server applies the log, after the last tester had finished, so we left the bug open.
