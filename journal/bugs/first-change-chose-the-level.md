# Whatever came first chose a new cluster's level

**Found by** the check of the operator's tools, and the follower of leads.

**How it showed.** A site at level 1 was rebuilt at level 2, if a key had ever been replaced. One old field process blocked the rebuild of a site that had shut it out.
A server that was added before the first inventory had no audit entry.

**Cause.** The first revision got the highest level, and that was often the servers sharing their revocations. A change of servers is no revision, so it had no level to be audited at.
The restore asked whether any older program had connected, and an empty cluster lets them all in.

**Fix.** Only the first inventory, a restore or a raise chooses the level. Earlier changes are audited unless an older program is present. Only an older server stops a rebuild.
Roles and assignments may still come first. A start at level 1 is then refused until they are removed, since that level cannot keep them.

**Tests.** `TestOnlyAnInventoryOrARestoreChoosesTheLevel`, `TestOnlyAnOlderServerStopsARebuild`, and the rebuilds of `TestRulesHoldAfterAnyChanges`.
