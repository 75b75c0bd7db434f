# Disks of two clusters

**Problem.** After a total loss, a new cluster is restored from a backup and starts again at generation 1. If one of the lost disks turned up in a later full restart,
its higher generation won, and changes that the new cluster had confirmed were undone. A reading of the code suspected it, and the simulation showed it.
Our first response was a warning in the docs, which mends nothing.

| option | why or why not |
| --- | --- |
| Start a new cluster's generations at the Unix time | It needs no new field. But a server that was once started on the wrong, empty volume would then outrank, and overwrite, the real disks. |
| A random identity, and the majority of disks wins | Two old disks would overwrite the one that has the confirmed changes. |
| Never found while disks differ | It is safe, but one stale disk would keep a cluster down until someone came. |
| **Date each cluster; only the later founds, and only with a majority of its own disks** | The usual case mends itself. Every other case waits, with a line in the log, and loses nothing. |

These were weighed by reasoning, and only the last was built. A wrong clock can make the servers wait, but cannot let a minority win.

The date is one more field in a snapshot's header. An older log has none, and counts as the earliest. We do not date such a cluster afterwards, since its own old disks
would then look foreign. So two undated clusters are still not told apart.

`TestDiskOfAnotherClusterUndoesNothing` has the four cases.
