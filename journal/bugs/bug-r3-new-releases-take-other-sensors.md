# Two releases added up different sensors

**Who found it.** The check of the operator's tools. Both forms came with [our own fix](bug-r3-06-an-edit-changes-a-meaning.md), which made matchers compare numbers as numbers.

**How it showed.** Halfway through the upgrade of a divided site, `sum(load{kv!="0.40"})` was answered as 110 or 120. It is 80 by today's meaning, and 160 by that of 8a76d5be.
Also, a stored alarm with `kv=~"11|400V"` became unknown for good, although no sensor had 400.

**Cause.** Partitions are sent a query's text, and each resolves it by its own release. Nothing compared their meanings. And any value with a digit that was no plain number had become an error.

**Fix.** A question notes that it has respelt a number. A coordinator and a replica each refuse to work with one that has not, and such a query is never relayed. Until a partition's replicas agree with the coordinator, it stands at its limits.
A number with a unit or a comma is now an ordinary near miss: it is an error only if a sensor that matters has the value that was meant. The changelog gives the step for both.

**Rejected.** Comparing the counts of sensors would miss two matchers whose differences cancel, and an older coordinator compares nothing.

**Tests.** `TestReleasesThatTakeOtherSensorsDoNotAddThemUp`, `TestReplicaHandsBackARespeltQueryThatAnOlderServerPassedOn`, and rows of `TestNamesAndValuesMeanWhatTheySay`.

**The check of the fixes** found two more forms. My narrower rule let `kv!="11,33"` and `kv!="kV11"` exclude nothing, so a sensor's number anywhere in such a value is now a near miss.
And `kv=~"0.4|11.0"` had always missed 11, since an unescaped point made it no plain list. In a pattern that only lists numbers, a point is now a point. A scope's `kv!~"11.0"` therefore keeps its sensors, and its test has `"11.+"` as the pattern that does not.

**The next check of the core** found that this held only if every value was a number, so `kv=~"1.5|"` took 115. The cause was a second definition of a list.
Now each point between digits is tried as a decimal point, and the usual `names` says whether that makes a list. `TestPointIsDecimalInEveryListOfNumbers` failed first. In any other pattern, a point is still a wildcard.

**That change lost lists with anchors.** Its check found that `^0.4|1.5$` took 115, since anchors were dropped only from around a whole pattern. They are now dropped wherever they begin or end it.
`TestPointIsDecimalInEveryListOfNumbers` gained three rows, which failed first.

That cure at first did the same for labels. The next check found that a stored `^a1$|^b1$` then became a list, and its alarm was refused for misspelling `A1`. Only numbers now get it (`TestAnchorsInsideAPatternDoNotMakeItAListOfLabels`).
