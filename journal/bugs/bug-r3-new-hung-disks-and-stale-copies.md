# Hung disks, stale copies and unconfirmed removals

**A change waited for two minutes on disks that hang.** This was a known issue. A change gives up after 10 s only on disks that have reported a fault, and a hung write reports none.
A write that has taken 20 s is now told of as a fault, so the change ends and names the servers. The log itself still waits for the write. See `TestWriteThatHangsIsToldOfUntilItEnds`.
Those 20 s at first spanned all the syncs of a snapshot, of which there can be ten. They now start again after each step, and no step has over three. See `TestSlowDiskThatGetsOnIsNotCalledHung`.

**`backup --allow-stale` took the first copy that came.** This was found by reading. We first had each server give its log's rank, and asked them in that order, but undid that.
The tester of the fix showed that ranks mean nothing across clusters, so a superseded cluster's copy beat the restored one's confirmed changes. A server of an earlier release gave no rank, and lost to an older copy.
The command now asks every listed server, saves nothing if their copies differ, and names them. So does an export. See `TestStaleCopiesThatDifferAreNamedAndNoneIsTaken`, which failed first.
It costs an operator one more step when survivors differ, and it waits for a server that is slow to answer.

**`member remove` named every healthy server as unconfirmed.** This was a tester's lead. The code does just that if the leadership ends between a change and its confirmation, and moving partitions can end it.
The group's next leader is now asked to confirm. Another group's may not, since it could lack the change. See `TestNextLeaderOfTheSameGroupConfirmsARemoval`.

**On real servers.** With two followers' syncs held up by strace, a change had not ended after 45 s. It now ends in 20 s, and names both disks.
The lead did not repeat in over 100 removals on the old code, with partitions, distant servers, slow syncs and a station. So that cause is inferred, and the removals that took 5 to 11 s are not explained.
Another 192 removals each took under 0.8 s. They took out leaders and followers that were running, paused, stopped, killed or restarting. In 600 simulated ones, a leader that resigned just afterwards never caused a founding.
