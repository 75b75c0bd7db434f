# Full disks stopped every server

**Found by** our own list of limits, and shown by the check of the operator's tools.

**How it showed.** With every disk full, all three servers exited at the third change, and queries stopped.

**Cause.** A failed write ended the process, though no query needs the disk.

**Fix.** A disk that fails is treated as one that hangs: nothing is acknowledged, and the file is written afresh each second until that works. Starting afresh also avoids trusting a file whose sync has failed.
A change gives up after 10 s, and names the cause.

**Test.** `TestFullDiskHoldsUpChangesUntilItHasRoom`, in place of one that expected the exit.

**A server did not start on a full disk.** Every start rewrites the log, and a founding needs its promise, snapshot and first entry on a majority of disks. None of those is a change, and the design already bears a disk that is put back.
So a full disk acknowledges them unwritten for as long as it lacks no change. The promise alone must last, or a wrong clock could order two generations the wrong way round. It goes into a file's name.
A reserve of space that is given up when needed was dropped: whatever filled the disk would take that too. `TestServersStartOnFullDisks` and `TestChaosWithFullDisks` show the fix.

**With only the followers' disks full**, a change waited 120 s and named no disk, and `status` showed such a server as up. The attempt to break the first fix found both. Only a server itself knew of its fault, and it now tells the others.
`TestChangeEndsSoonAndNamesTheFollowersWhoseDisksAreFull`.

**The attempt to break that** found two holes. A rejoin raises the index that a sound disk must have reached, so a disk that had rejoined unwritten no longer counted in a founding, even with room. The file's name now keeps that index too.
And the empty entry that goes before every dry run and change counted as a change, so it held up all rejoins behind it. It now passes, and a change is refused before it enters a log that cannot commit it.
`TestDiskThatRejoinedWhileFullStillCountsInAFounding` and `TestWaitingForNothingHoldsUpNoRejoinOnFullDisks`. The chaos test had missed both, since it gives every disk room and starts every server before it judges.

**Left.** A server that lacks a change cannot store it, so it is not ready until it has room. Nor does one start on a file system that is read-only.
