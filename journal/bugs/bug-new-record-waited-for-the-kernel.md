# The record of replies left its syncs to the kernel

The manual says that a loss of power takes up to 35 s of a server's record. On real machines, a server lost all of its first 90 s, and its first file was empty.

Nothing ever synced a file of blocks. The 35 s matches the time after which Linux, by default, writes dirty pages back unasked, so the promise rested on a setting of the machine.
A fault that drops every unsynced write took everything. Reading the code showed two more holes:

- A segment's summary was synced and its blocks were not, so a summary could outlive the blocks that it describes.
- The `unfinished` marker, from which the next start learns of a gap, was not synced when it was made. An orderly stop removed it while the last blocks were still only in memory.

| option | judgement |
| --- | --- |
| Weaken the manual. | The released manual made the promise, and the minutes before a loss of power are the ones that people look up. |
| Sync each block as it is written, every 1.8 s. | The writer holds the lock that searches need, and must close its next block together with the other servers. Disks that take 3 s for a sync would break both. |
| Sync the growing file every 10 s, beside the writer. | Chosen. It costs two syncs in 10 s, for the file and its folder, and none while nothing is recorded. A healthy disk loses about 12 s at most. |

Blocks are now also synced before their summary is written, and before an orderly stop removes the marker.

`TestLossOfPowerTakesAtMost35Seconds` records for 90 s on a fake clock, and opens a folder that has only what was synced. It fails without the periodic sync.
The loss of power was not repeated on real machines, and the effect of the syncs on a registry's log on the same disk was not measured.
