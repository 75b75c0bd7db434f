# A group that was only pending stayed unknown for good

**Found by** the check of earlier testers' leads (`pending-group-stays-unknown`). A feeder said yes for seconds of a wait of an hour, and its sensor was relabelled. It stayed `unknown` until the question was removed.

**Cause.** `Outcome.Uncleared` kept every group whose last verdict was yes.

**Fix.** It keeps those that have held and not said no since, which is the alert's rule too. `entry.alarmsOn` states it.
Looking only at the last run would have been wrong: a group that held, was refused and is pending again still has its alert on.

**Test.** `TestGroupThatLosesItsSensorsStaysOnlyIfItsAlarmWasOn`. An older test required the bug, with a pending group. It now has one that holds.

**Cost.** The names of groups that hold are posted between servers twice.
