# An edit ended the wait for an heir

**Who found it.** The check of the devices, on real processes.

**How it showed.** Meters moved after a backup, their new process was cut off, and the site was restored. They went back, and rightly waited for that process. An edit then moved them to a third, which read them at once, and registers got each other's values.

**The cause.** An heir was kept in the tenure of the station that got the devices back, and only that station's claims looked at it, under the old address.

**The fix.** An heir now holds its devices back as a holder that has lost them does: by address, and by the ids of their sensors, wherever they go and however they are spelled.

**What the wider search found.** The search of restores ended before the operator did anything more. It now makes two further edits, and showed three more ways to get two masters.

| how it showed | the cause | the fix |
| --- | --- | --- |
| A backup was made just after a station gained a device. Its holder was cut off, and an edit after the restore moved that device on. | The restored tenure did not list the device, although its holder had been granted it since. | An edit that takes a device from a restored holder counts it as read. |
| A holder came back after a restore, still reading a later spelling of a device that had moved on. | Its claim was refused, which ended its tenure a second before it let go. | A restored holder's tenure takes whatever it says that it is reading, and keeps its lost devices until it has let go of that. |
| A backup was made just after a station was assigned. The new owner read it, was cut off, and an edit after the restore moved a device on. | The tenure still named the process before. | Such a change makes the owner an heir. |

**What is left.** A meter that the backup lacks may have been added since, to a process that is now cut off. If it is added again elsewhere, the site has the same bytes as for a meter that is new.
Only holding up every new meter while any process is away would be safe. That is `TestKnownBugRestoreForgetsTheReaderOfAMeterThatWasAddedSince`, and the search leaves it out.
We took a meter that nobody had yet read at the backup to be alike, unless its station had a holder. The search met that in seed 2011, and no other from 2000 to 2500.

**A second reader agrees about a meter that the backup lacks.** The wait could be narrowed to processes that have not been heard since the restore. But one distant process would still blind every new meter of the site, and the operator could not truthfully say that it is stopped. A process that the backup lacks too would not be waited for at all.

**That reader does not agree about a meter that nobody had yet read.** The backup lists that meter and its process, so it does not look new. It is enough to make a backup between listing a station and starting it.
On real processes, 16 of 18 sensors then got another register's value.

The reader proposed that a restore add what `Presumed` gives for each station that has no tenure. With that trial, seed 2011 still failed. Reading the code showed two more risks. A presumed holder counts as a reader at once, so a station that had never started could hold up a site that is restored after a rehearsal. And a station that lists an address in its tenure no longer waits for another's stale holder of that address.

So a restore only marks each station that has devices and no holder, in `Ledger.Doubting`. The mark holds up nothing, and the station's first grant ends it. If a change touches the station before that, its process becomes an heir, by the rule of the table's last row. Seed 2011 passes with the marks, and fails without them. They are made at the restore, so the backup of a site that has never been restored is unchanged.

The first form of this failed on real processes, with 7 sensors wrong. The heir of a station with no assignment has only the station's name, and a process that was then assigned the station passed for it. It no longer does, which `TestNewOwnerDoesNotPassForTheProcessOfAnUnassignedStationAfterARestore` holds.
So the first assignment of such a station waits even if nobody ever read it, until `bracket process stopped` is given the station's name. The site cannot tell whether some certificate names that station. The same wait follows a raise of the level.

**A rollback is left.** It makes no marks. It is no change of the registry, and the keeper cannot tell a station from before it from one that was added since. That is `TestKnownBugRollbackForgetsAProcessThatFirstStartedSince`.

The attempt to break the fix also met a needless wait, which is there without the fix. Part of a unit moves to a station whose process never starts, and the site is backed up and restored. The rest of the unit then waits for that process too, and the site names the wait.

**What it costs.** Nothing new waits, except for a process that is away after a restore. An owner that the restored ledger never had as a reader must be stated to be stopped after the move, and not before it. That now includes the process of a station that has never been read.

**The tests.** `TestMetersThatWaitForAnHeirGoOnWaitingWhereverAnEditTakesThem`, the seeds 23, 113, 217, 1374 and 2011 of `TestNoUnitHasTwoReadersWhateverTheSiteGoesBackTo`, and the case `move-after-a-restore-skips-the-wait-for-an-heir`.
For a station that nobody had read there are `TestRestoreWaitsForAProcessThatFirstStartedAfterTheBackup`, `TestOnlyAMoveOfADeviceWaitsForAStationThatABackupHadUnread` and the case `restore-forgets-a-process-that-first-started-since`. For sound equipment there are `TestStationThatNobodyHadReadIsReadAtOnceAfterARestore` and `TestRestoreAfterARehearsalWaitsForNoStationThatNeverStarted`.

**A last tester found two faults in the marks of unread stations,** on real processes. Both come from the servers not knowing which certificate names an unassigned station.
Assigning it to its own process, before that has linked, waits for a process that does not exist. And a second assignment ends the wait, since the first new owner's empty claim passes for the old process letting go.
We had no time to test a cure. We kept the marks, since without them every such move has two masters.
