# After a recovery, a file with no stamp undid confirmed edits

**Found by** the review of what the last fixes had left.

**How it showed.** A script applied its own list of sensors, and somebody then moved a meter to another feeder with a patch. The script's file was refused from then on, as it should be.
After a total loss and a restore it was applied with status 0, and moved the meter back. An export that has no stamp is such a file too.

**Cause.** A backup held no history of edits, so the new cluster knew of none that the file could undo.

**Fix.** A backup holds the history, within the same bound of 50,000 names. A file with no stamp is checked against it until its token has applied one in the new cluster.
So the new cluster refuses what the lost one would have, and takes the next draft that the lost one would have taken. Digests are left out: they serve only stamps, and a JSON tool could round them.

**Test.** `TestOwnFileUndoesNoEditFromBeforeARecovery`, which loses the log twice.

**Cost.** Backups are format 4. A refusal can name a version of the lost cluster.

**What cannot be told.** A backup of format 1 to 3 says nothing of who changed what. [Refusing every file after one](bug-new-older-backup-undoes-a-restore.md) was tried, and broke scripts that the last release allows.
Take a new backup after the upgrade.

**A wrong turn.** Saving the restore itself as an edit made each backup differ from the one that it was restored from, which `FuzzRestore` caught.
