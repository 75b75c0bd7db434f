# Bug 9: an emptied, superseded or removed disk served as the cluster

**Found by** the two checks of the operator's tools, from the project's own list of limits.

**How it showed.** An emptied server that listed only itself booted 3 s early, and answered [10, 10] for 30 with the real majority in reach. Two lost disks took a revoked token beside the restored cluster.
A lone server whose log was deleted read its first inventory again. A removed server that was left running founded the cluster anew.

**Cause.** Two identities were only reported as a conflict. Only a `.corrupt` file stopped `--inventory`. A server passed over its own removal, in case that was not committed.

**Fix.**

- A backup names its cluster, and a restore logs that as superseded. Servers that hear so record it on disk and serve nothing.
- So does a server that founded alone, when a cluster that lists it calls, unless an operator has since restored into it or changed its servers.
- A marker beside the log's folder says that it has had an inventory.
- A removal that is known to be committed is stored, and that disk never founds or counts.

**Tests.** `TestServerThatFoundedAloneStopsWhenItsClusterCalls`, `TestDisksFromBeforeARestoreStopServing`, `TestRemovedServerNeverFounds`, `TestDiskFromBeforeARestoreServesNoToken` and `TestDeletedLogDoesNotBringBackTheFirstInventory`.

**Cost.** Backups are format 3. If the rest are put back to before a removal and need that server's vote, an operator must empty its disk. `TestChaosWithOldDisks` found that, and the servers now say so.

**Our first fix went too far.** The attempt to break it found two ways in which one disk stopped a sound site for good.

- A backup had been tried out on a spare machine, which was later added with its folder not emptied. Our second fix dated restores and confirmations, and spared a cluster that had been alive since.
  The next attempt broke that in four ways, with a restart, a dead server and wrong clocks, one of them a wrong answer. So no clock is used now. Only a leader that lists a server stops it for good,
  and any other stranger only keeps it from founding while it is heard. `TestRehearsedRestoreDoesNotStopTheClusterThatWasSaved`.
- One machine of a retired cluster booted for 3 s beside a new lone server. Only a leader's call now stops that for good. `TestStrayDiskStopsALoneServerOnlyWhileItIsHeard`.

**Lost disks that had founded first** then went on serving beside one server of the restored cluster, so the outcome hung on who booted first. The group does know that it was founded without that server,
and now stops while it hears it, as it would have before founding. A leader also calls the strangers that it hears, since a restored lone server never seeks.
The cost is that a sound site which came back from a blackout without server 3 stops while a spare with that number, and a rehearsed restore, is switched on.
If the group has had a server in that place, it is exactly a sound site into which such a spare was put, and goes on with a conflict shown. The two `TestLostDisksThatFoundedFirst` tests show the rest.

**A restore that failed still superseded.** The record went into the log before the restore, and a leader spoke of it before it was committed. It is now the restore's last entry, so both are made or neither,
and only a committed one is told. That made the log format 4. `TestRestoreSupersedesOnlyIfItIsMade` and `TestRestoreThatIsNotCommittedStopsNoDiskForGood`.

`member add` on an emptied lone server no longer spares it, unless the other has joined. It then stops only while it hears the cluster. At first it stopped for good,
and the attempt to break that barred a real site by growing it onto machines that still had the disks of a test. `TestServerThatFoundedAloneStopsThoughItHasListedAnother`.

**What cannot be mended.** While every better disk is out of reach, a server that lists only itself and has an empty folder is in exactly the state of a first start, which must found a cluster.
A majority of old disks is likewise in the state that it had on the day of the copy, when it had to serve. No rule can act differently on the same state and the same messages.
