# A copied device folder skipped the wait

**Who found it.** The check of the fix for moved meters.

**How it showed.** A standby was set up with a copy of the first machine's device folder, and started while the first ran. Both polled, and 6 of 18 sensors were answered wrongly. When the holder was later cut off, up to all 18 were.

**The cause.** A place was only the contents of the file `place`, so the copy passed for a restart. A restart had only to show that it ran, and then skipped both the wait for a rival and that for a lease.

**The fix.** A place now includes that file's inode, so a copy is another place. A cloned disk keeps its inodes, so the servers no longer trust a place alone either. A later start in the same place waits like any rival if the holder answers when it is asked whether it still runs, if it has met a rival itself, or if the ledger says that the pair are clones.

**What I decided against.** My first try made every restart of a shared station wait 7 s, which the case of the restarted holder caught. A machine's id is cloned too, and changes with each container. Making every restart wait like a rival would slow the usual case for the rare one.

**What it costs.** A restart waits 1 s if its last link lingers, and 7 s after a crash if its standby is a clone. A folder that is brought back from a copy no longer lets go of moved devices for its original, which takes `bracket process stopped`.

**What is left.** A cloned disk is taken for a restart by a server that has no link to its twin, until the two have met. That is the known issue of a second start beside one that is cut off.

**The tests.** `TestCopyOfADeviceFolderIsAnotherPlace`, `TestCloneOfARunningMachineWaitsLikeAnyRival`, `TestCloneThatRestartsWaitsForTheLeaseOfItsTwin` and `TestStationOfAPairNeverHasTwoReadersAndIsAlwaysTakenOver`. The earlier search never ran two starts of one process at once.
