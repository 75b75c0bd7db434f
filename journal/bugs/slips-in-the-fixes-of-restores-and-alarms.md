# Slips in the fixes of restores and alarms

The check of the operator's tools found these on real processes, just after those fixes.

| what was seen | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| Adding a question again with `by (feeder)` in place of `by (Feeder)` ended its true alarm. This was new. | Edits were compared by their names as typed. | Each name gets its one spelling first. | `TestWhichEditsKeepAQuerysGroupsAndItsMeasure` |
| On a site that had been rebuilt, an older backup gave back a role and a station that had been taken away. | A rebuild from a backup with none left the cluster as one that had never had any. | A rebuild from a site that could have had them counts as having had them. | `TestRebuiltSiteTakesNoRoleOrAssignmentFromAnOlderBackup` |
| At level 3, the released command said that each new backup was damaged. This was new. | The epoch joined the checksum with no new format. | Level 3 writes format 7, so that command says to upgrade it. The changelog has the step. | `TestBackupAtLevel3HasAFormatThatEarlierReleasesRefuseByName` |
| One group whose margin could never clear switched that check off for all the others. | A flaw was new only if the whole question had had none. | Flaws are compared group by group, and for `each` by their number. | `TestMarginThatOneGroupCannotClearStillGuardsTheOthers` |
| A change that was under way when every server crashed was in no JSON log. | It came back in a snapshot, which logged nothing. | A server logs the last 20 audit entries that a snapshot brings. At level 1, which has no trail, the gap remains. | `TestChangeThatComesInASnapshotIsTold` |

We did not have a backup of level 3 pass for one of level 2, to keep the released command working. An older server would then restore it, and lose the level.

**Cost.** If a rebuild is made from the wrong backup, a second restore names the roles and assignments that it leaves out, and they must be given again by command.
