# Fixed waits took slow disks for dead ones

**Problem.** Three waits were constants: 10 s for a majority to show that the leader still led, 2 s for the other disks to confirm, and 3 s for the servers that a removal would leave.
One commit takes several syncs in turn, so slow disks outlasted each of them, and a retry met the same wait.

**The rule.** A wait for a majority ends early only when a disk reports a fault. A wait for the remaining servers grows by what the majority has just taken.
We did not try larger constants, since every change beside one hung disk would then take that long to be called unconfirmed.

Three servers ran on loopback, with `strace` delaying every sync. Each row is one run.

| each sync | command | before | after |
| --- | --- | --- | --- |
| 3 s | `sensor out` | refused after 10 s, three times in three | confirmed after 48 to 51 s, three times in three |
| 1.1 s | `member remove` | refused for "no working majority", three times in three | confirmed after 40 s |
| 0.7 s | `member remove` | made after 19 s, and not confirmed | confirmed after 25 s |

**Cost.** If a majority of disks hang and report nothing, a change now fails after its timeout of two minutes, and no longer after 10 s.

**Left.** At 3 s a sync, the servers were ready only 165 s after a full restart (177 s before). That is the founding of a new group, which this does not touch.

**Tests.** `TestChangeOnSlowDisksIsMadeAndConfirmed` and `TestRemovalWaitsForDisksThatAreOnlySlow`. Both fail with the fixed waits.
