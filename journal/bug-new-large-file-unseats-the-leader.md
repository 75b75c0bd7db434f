# A large file cost the leader its lead

**Found by** the attempt to break the fixes of exports.

**How it showed.** With three servers on three busy cores, applying a file of 200 MiB often ended in "no server leads the registry at the moment, so nothing was changed".

**Cause.** Not throughput. The rows were first counted into one buffer that doubled as it grew. The runtime cannot interrupt a copy, so a collection waited up to 1.4 s for it, and held up every goroutine that allocates, the one that sends heartbeats included.
[Bug 6](bug-06-large-state.md) had met the same in backups.

**Fix.** The text is kept in the pieces in which it was read.

**Test.** `TestCountingTheRowsGrowsNoLargeBuffer`.
