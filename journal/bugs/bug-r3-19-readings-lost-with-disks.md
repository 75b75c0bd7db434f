# A reading outside the limits was lost with old or full disks

The check of the journal's admissions showed these on real servers.

**A founding showed a reading that one disk held.** Two disks filled just after the trial entry. The founder then folded the uncommitted entry into its first snapshot, which full disks acknowledge unwritten.
Now, if an invitee's disk is full, the founder leaves out each aside that a majority is known to lack. It still recalls the reading from its own log, and proposes it again. `TestFoundingPutsNoAsideInForceOnOneDisk` shows it.

Leaving out all that no majority is known to *hold* would be simpler. But with one server missing, that drops committed readings after an ordinary blackout.
So one form is left: one disk has the entry, one is full, and the third server misses the founding. The entry may then be committed, and is kept.

**A crash on joining lost a reading.** The copy in `recalled-breaches` was made by a poll for a lost leader, and a quick rejoin replaced the log first. A failed copy only warned.
The disk now replaces a log with another group's only after the copy is safe. `TestLogStaysUntilItHasBeenCopiedFrom` shows it. A server that lives through a founding pays one more replay of its log.

**Full disks forgot a reading that had left replies unbounded.** Only the log's breaches were copied. One that waits for 0.2 to 0.4 s, while the log takes none, now goes into the copy too.
That alone would not help a lone server, or three full disks, so a server that cannot write the copy puts each breach in the name of an empty file. See `TestUnloggedBreachesOutlastARestartEvenIfNoFileCanBeWritten`.
A disk that takes no new file at all still forgets.

## The two forms that were left

**A shown reading was denied later.** The fixer showed this on real servers. Server 1 has the entry, and founds with server 2, which is full. Then 2 and 3 found, and answered 0 to 100 for a reading of 150.
Leaving the entry out would drop committed readings, so the full server now marks each logged breach that its own log lacks. It also used to delete its marks once the cluster's log had them, and now keeps them until its own log can be written.
The mark of an excursion that ends is removed. See `TestBreachThatAFullDiskDidWithoutIsMarkedUntilItEnds`.
The mark was at first made only by a poll, so a full server that crashed within 0.2 s of such a founding still forgot. A full disk now marks a snapshot's breaches before it acknowledges that snapshot.
See `TestFullDiskAcknowledgesASnapshotOnlyOnceItHasBeenCopiedFrom`. It costs a full server two more replays at a founding, and its vote if it lacks a breach and cannot mark it.

**A disk that has run out of files.** A mark is now a link to one empty file that is made at the start, so it needs no inode. `TestMarkNeedsNoNewFile` checks that. It was not tried on a file system that had really run out.

A disk that takes no write at all [still forgets](bug-r3-new-what-old-disks-cannot-know.md#no-disk-takes-any-write).
