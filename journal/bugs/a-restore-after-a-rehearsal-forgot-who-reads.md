# A restore after a rehearsal forgot who reads

**Who found it.** The check of the devices, on real processes.

**How it showed.** A spare cluster was rehearsed with an old backup, and then restored for real with the newest. Meters were then moved from a process that was cut off. The move did not wait, and 12 of 18 registers were answered wrongly.

**The cause.** A backup's ledger of readers was taken only by a cluster with no inventory, since one that has an inventory was thought to know better. That is true only of the cluster that made the backup.

**The fix.** Another cluster's ledger is now always merged in. A station keeps its holder if this cluster has heard that process, and otherwise takes the backup's.
Nothing says which of two backups is the newer. So a holder from the earlier restore becomes an heir, which the station waits for too, and what either ledger knows of past moves is kept.

**What the check of this fix found.** A process that had been replaced in good order between the two backups was waited for. It is no heir if the other ledger has it as a forerunner, unless the station has gone both ways.
The tests are `TestRestoreAfterARehearsalWaitsForNoProcessThatHasSinceLetGo` and the case `rehearsal-revives-a-replaced-process`.

**What it costs.** After two such restores, meters that an edit moved between the backups can still wait for their former process, if it is away. The refusals name it, and `bracket process stopped` ends the wait.

**The tests.** `TestRestoreAfterARehearsalKnowsTheReadersOfBothBackups` tries both orders, and the case is `restore-after-a-rehearsal-forgets-who-reads`. For a sound site there is `TestSecondRestoreOfABackupHoldsUpNoReader`.
