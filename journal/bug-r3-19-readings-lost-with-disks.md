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
