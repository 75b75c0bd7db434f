# A removed server whose disk was full causes an election

**Found by** the search of full disks in a change of servers, with seed 42000712. The first change after the faults failed, since its leader stepped down. It led again within 110 ms, and nothing was lost.

**Cause.** A full disk's note has an epoch, but names no group. The leader passes that epoch unless the server has sat in its own group, and it no longer knows that of a removed server.

**Not fixed.** Ignoring such a note would let a generation repeat if it really were another group's, which is worse than one election.

**Test.** `TestKnownBugRemovedServerWhoseDiskWasFullCausesAnElection`. The search now reports this as a failure, where it had panicked and hidden the later seeds.
