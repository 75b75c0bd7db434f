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
A meter that nobody had yet read at the backup is alike, unless its station had a holder. The search does meet that, in seed 2011 and no other from 2000 to 2500.

**A second reader agrees about a meter that the backup lacks.** The wait could be narrowed to processes that have not been heard since the restore. But one distant process would still blind every new meter of the site, and the operator could not truthfully say that it is stopped. A process that the backup lacks too would not be waited for at all.

**That reader does not agree about a meter that nobody had yet read.** The backup lists that meter and its process, so it does not look new. It is enough to make a backup between listing a station and starting it.
`TestKnownBugRestoreForgetsAProcessThatStartedAfterTheBackup` shows that, in the simulation of custody alone.
A restore could add what `Presumed` gives for each station that has no tenure, as raising the level does. Then only a move from such a station waits, and only while its process is away.
With those tenures put into the test's backup, the move waited. Seed 2011 still failed, and we did not trace it. The trial left rollbacks alone, which need the same. So this part is a bug with a fix still to be made.

**What it costs.** Nothing new waits, except for a process that is away after a restore. An owner that the restored ledger never had as a reader must be stated to be stopped after the move, and not before it.

**The tests.** `TestMetersThatWaitForAnHeirGoOnWaitingWhereverAnEditTakesThem`, the seeds 23, 113, 217 and 1374 of `TestNoUnitHasTwoReadersWhateverTheSiteGoesBackTo`, and the case `move-after-a-restore-skips-the-wait-for-an-heir`.
