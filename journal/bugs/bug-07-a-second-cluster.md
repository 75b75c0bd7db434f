# Bug 7: one old disk founds a second cluster

**Found by** the two checks of the operator's tools.

**How it showed.** A cluster grew from one server to three, and server 1's disk was put back to before that. It founded alone beside the running two, answered [10, 10] for 30,
and confirmed changes that they never got. Three old disks of five did the same. So did a replaced machine that booted again, together with one server that was cut off.

**Cause.** A founder looked only at the servers in its own log, only an empty disk listened before founding, and a server with a leader ignored every other leader.
A founding counted any process with the right number and a disk that was not empty.

**Fix.**

- Every start listens for 0.9 s, and yields to a better disk whether or not it lists that server.
- Two running groups of one cluster compare their histories ([bug 8](bug-08-diverged-histories.md)), and the worse gives way.
- The member list records how far each server's disk had got when it last won its vote. A disk that ends earlier counts as empty.

The last rule needs no identity for a disk, which the report suggested. An identity would have missed a machine that was moved by copying its disk, and a disk that was put back.
The admission of the new machine is committed by a majority, which any founding majority meets, so the founder's log always has the record.

**Tests.** `TestDiskFromBeforeTheClusterGrewRejoins`, `TestLoneOldDiskGivesWayToTheMajorityThatItFinds`, `TestOldDisksDoNotOutvoteAddedServers`,
`TestReplacedMachineDoesNotCountInAFounding` and `TestChaosWithOldDisks`, in internal/cluster.

**Cost.** A return from a blackout, and a lone server's restart, take 0.9 s longer. One sound disk and one that was put back to before its server's last restart now wait for the third.
`TestBlackoutKeepsEverything` counts its 300 ms from the end of the listening.

**Tried and dropped.** Waiting 5 s for every server in `--peers` that the log does not list slowed each restart of a cluster that had shrunk, and an existing test caught it.
The history now remembers which servers have ever belonged.

**What the attempt to break it found.** An old lone disk that booted first shared the revocations in its credentials folder, and confirmed them by itself. It then had changes of its own and the later founding,
and shut the real majority out. Shared revocations are no longer recorded as confirmed, and a lone server no longer shuts out servers that list it.
`TestLoneOldDiskDoesNotShutOutAMajorityThatStartsLater` and `TestSharedRevocationsAreNotRecordedAsConfirmed` show the two.

**`member add` on a lone old disk** let it win, as the last attempt to break this found: [10, 10] for 30, with the real server 2 taken over and 3 shut out.
Listing a server made the disk no longer lone, and was a confirmed change of its own. A server is now lone until another has a vote, and its listing of one is recorded as confirmed only when that one joins.
If it has other changes too, a server whose confirmed changes it lacks holds out for 5 s, and for as long as its own majority has gathered. After that it joins and keeps its log aside, as the later founding wins.
The tests are in lone_test.go.

**The listening was too short on long links.** With TLS and a round trip of 290 ms, an emptied server founded alone beside its running cluster in one start of five. A leader's first message takes 3.5 round trips.
A longer wait would slow every restart, so it is extended only while a connection has been accepted and has brought no message, up to 3 s. `TestStartingServerListensOnWhileACallerIsArriving`.

**Left.** A machine that was moved by copying its disk, during a blackout, is told from the old one only after its next restart.
