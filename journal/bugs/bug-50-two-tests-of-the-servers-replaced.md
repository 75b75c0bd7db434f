# Two tests of the servers that were replaced

**Found by** the check of changed tests, which noted that one restart was no longer tested.

## `TestFullDiskStopsTheServer`

It demanded the exit that [bug 33](bug-33-full-disks.md) is about.

| it asserted | now |
| --- | --- |
| the server ends by itself with the disk's error | Contradicts the promise that queries go on without the disk. `TestFullDiskHoldsUpChangesUntilItHasRoom` demands the same error in the status. |
| it is then not ready | The same. That test demands that it is ready. |
| the change does not succeed, and ends with `ErrStopped` | Kept in `TestLogIsWholeAfterAStopOnAFullDisk`, once the server is stopped |
| a restart with room finds the log as it was before the failed write | Kept in that test. The first successor restarted only after the write had been made good. |

## `TestLossOfAMinorityCausesAlmostNoRefusalsAndARestartNone`

It is `TestLossOfAMinorityOrARestartCausesNoRefusals`, with the same faults, workload and seed.

| it asserted | now |
| --- | --- |
| no promise is broken | Kept |
| a restart or a new inventory adds no refusal | Kept |
| a loss adds at most one | [It may add none](bug-45-refusals-at-a-servers-loss.md) |
