# A large file cost the leader its lead

**Found by** the attempt to break the fixes of exports.

**How it showed.** With three servers on three busy cores, applying a file of 200 MiB often ended in "no server leads the registry at the moment, so nothing was changed".

**Cause.** Not throughput. The rows were first counted into one buffer that doubled as it grew. The runtime cannot interrupt a copy, so a collection waited up to 1.4 s for it, and held up every goroutine that allocates, the one that sends heartbeats included.
[Bug 6](bug-06-large-state.md) had met the same in backups.

Every failure came within 14 s, and was true of the inventory in force: a change that had been made was never called unmade.

**Fix.** The text is kept in the pieces in which it was read. With repeated labels, 15 applies of 15 then passed with no election. Before, 5 of 12 brought one and 3 failed.

**That was not all.** With 200 MiB of distinct text, 4 of 16 still failed, since package gob copies a whole message several times. Cutting those messages up needs new formats for the registry and the inventory.
Instead no collection runs while a value of over 16 MiB is encoded or decoded. Then 12 of 12 passed with no election, as did 2 of 2 with a million sensors. The longest collection fell from 2.3 s to 0.35 s.
With all three servers on two cores, 11 of 15 failed before both fixes, and none of 15 after.

**Tests.** `TestCountingTheRowsGrowsNoLargeBuffer` and `TestNoCollectionRunsDuringALargeValueAlone`. No test times an apply.

**Cost.** With that file a server's peak memory rose by up to a fifth, to about 6.5 GiB on the leader. Large values are coded one at a time.
