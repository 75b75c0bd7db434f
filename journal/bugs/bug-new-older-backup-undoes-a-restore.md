# After a total loss, an older backup undid the restore

Found by the check of the operator's tools. Tuesday's backup was restored on empty folders, and then Monday's, for a standing question that only it had.
That exited with 0 and retired 19 of 20 sensors, so 200 was answered as [10, 10]. Before the loss the same command was refused.

## Cause

A backup holds no history, and a cluster's first inventory was nobody's edit. So the new cluster knew of no edit that Monday's could undo.
A cluster that had been started with `--inventory` knew only of the cells that the first restore had changed.

## Fix

The restore of another cluster's backup is recorded, even as the first inventory, and a later restore takes it to stand for any cell.
One that changed no row was at first left out. The attempt to break the fix then started the servers with an up-to-date `--inventory`, and the older backup passed again.

The first attempt made it count against every file. A plain list of sensors that only added two was then refused after a recovery, which the last release allows.
Such a file is its author's next draft, as it is in any cluster that has no record of others' edits.

`TestOlderBackupDoesNotUndoARestore` and `TestRestoreThatChangesNoRowStillStandsForItsEdits` show it.
