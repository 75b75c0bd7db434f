# A change with nothing to do was judged on stale state

**Found by** the check of the operator's tools.

**How it showed.** A patch was interrupted and its undoing sent at once. That exited 0, and the patch then took effect. A leader that had been cut off said "in service" of a sensor that the others had taken out.

**Cause.** The leader read its own state without showing that it still led, and let the next change in as soon as a caller had gone, with the proposal still on its way.

**Fix.** Each change, dry run and change of servers first commits an empty entry, or gets 503. The next change waits until the last proposal has ended, and one whose caller has gone is not proposed.
A server that forwarded a change tells the leader when its caller goes. A server that hears no leader gives a backup, an export or the tokens only with `--allow-stale`.

**Tests.** `TestReplacedLeaderJudgesNoChange`, `TestUndoingWaitsForAnInterruptedChange`, `TestACallEndsWhenItsCallerGoes`, `TestServerPartedFromTheLeaderGivesNoCopyAsCurrent`.

**Cost.** One more commit for each change.
