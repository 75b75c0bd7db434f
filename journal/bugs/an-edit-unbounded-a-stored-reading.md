# An edit of a neighbour took the bound from a stored reading

**Found by** a tester of narrowed limits, and kept as a known issue. A meter read a steady 700 with a `max` of 500, and `max(load) > 1000` was `no`. Twelve edits of another sensor of its station gave 20 replies with no upper bound and no verdict.

**Cause.** The edit brings a snapshot, which cannot say that no value inside the limits came before it. So the excursion counts as a new one, and its side is open until the log has taken it again. That takes a few milliseconds, but a round took the sensor for hopeless, and refused at once.

**Fix.** A round now waits for that commit, as it already did for a jump. That also covers the first reading of any excursion, and every other cause of a snapshot.

We first meant to keep the old excursion if the snapshot shows the same latest report. But an end of it may be on its way to the log from a server that heard a rival process, and the reading would then be forgotten.

**Cost.** While most disks are full, a query that needs such a bound is refused near its deadline, and not at once.

**Tests.** `TestQueryWaitsForTheCommitThatBoundsAReading` fails without the fix, and also has a log that takes nothing. `edit-unbounds-a-stored-reading` now holds.
