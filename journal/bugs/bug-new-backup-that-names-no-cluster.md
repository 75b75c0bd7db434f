# Lost disks served again after a restore of the upgrade's backup

Found by the check of the operator's tools. A site was upgraded, lost its disks, and was restored from the backup that the changelog has operators make with the old release.
Two lost disks then turned up beside a server of the new cluster, and answered [10, 10] for 30.

## Cause

A restore supersedes the clusters that its backup names. Formats 1 and 2 name none, and nor did the backup that is written beside a log that is set aside.

## Fix

An old backup now names `Unnamed`, which matches any cluster that is older than its history, as an upgraded one is, and that has not itself superseded `Unnamed`.
A cluster that matches does not record it, so restoring its own old backup changes nothing. The backup of a log that is set aside names that log's cluster.

The check proposed a warning and a further upgrade step. That would have left the wrong answer in place.
Two clusters that were both restored from old backups still cannot be ordered. They are reported as in conflict, like any two that no backup relates.

`TestUpgradedDisksStopAfterARestoreOfAnEarlierReleasesBackup` and `TestLateDiskKeepsItsChangesAsideAndItsRevocationsInForce` show it.
