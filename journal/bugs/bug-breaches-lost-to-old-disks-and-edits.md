# Breaches that were lost to an old disk, or to an edit that was undone

An independent attempt to break [the logging of breaches](../servers/logging-breaches.md) found two ways to make the servers deny a reading that they had shown.
In both, a meter had read 150 against a limit of 100, and `max(load) > 120` was later answered with no.

## An old disk

Server 2 was down when the reading was logged. After a blackout, server 1 came back on an old copy of its disk, and those two founded a group.
Server 3 then returned with the only disk that had the reading. It found no change missing, because breaches are no changes in a log's history, and joined.
Its log was replaced. The release before got this right, since its files were merged by widening.

**The wrong guess.** The search had left old disks out, reasoning that an old disk and one that lags make a majority that cannot know better.
That is true only until the current disk is back. A fault that excuses some replies was taken to excuse the whole run.

| option | verdict |
| --- | --- |
| Count breaches as changes in the history. | The group would stop, or a log be set aside for an operator, over an entry that nobody made. Not built. |
| Put the ledger's revision in the stations' witnesses. | Every excursion would cost every station a message and a write, and the station in this case is away. Not built. |
| A joining server adds every breach that its own log has and the cluster lacks. | Any server that was merely away would bring back readings that had ended, which is the bug that the log had just cured. |
| **The same, but the ledger remembers what it has removed.** | Built. It needs no knowledge of how the two logs are related, so it runs at every start and every new generation. |

For each sensor, the ledger keeps the frame that ended its last stretch, and the version of the inventory that mended its last rate. `Ledger.Lacking` then tells what was lost from what is over.
It works both ways: the current disk also ends the stretches that the old ones have revived. These records stay in the log, and do not travel in the streams of evidence.

Joining replaces the log before the missing breaches can commit. So a server that has no leader first copies its ledger to a file, and deletes that when the cluster has all of it.

**The search.** Half of the seeds of `TestBreachThatWasShownIsNeverForgotten` that have several servers now end by putting most disks back, with the field away.
The other servers are dead or cut off meanwhile, and may crash within a second of their return. It caught two mistakes of mine.

- The simulation's snapshots left out the new records, so ended stretches came back in dozens of the first 200 seeds.
- The file was deleted once the missing breaches were logged, without waiting for the missing ends. A crash then kept an ended stretch, in 6 of 150 seeds.

**The cost.** A start replays its own log once more. If the site has ever had a breach, it also writes one small file, and so does each loss of the leader.
No device is read, and nothing is refused that was not in doubt.

## An edit that was undone

The meter failed after its reading. Its `max` was raised to 200, and put back to 100. The first edit had dropped the stretch, in the ledger and at the station, and nothing could tell of it again.

Keeping the last value of every failed sensor would have covered this, but would put each failure in the log. Instead, an edit of the limits now ends nothing.
A stretch that the limits hold stays in the ledger, where it has no effect, until a value ends it as it would any other. That costs one probe of the sensor, if it works.
The station keeps its own copy in the same way. The other half of the search's seeds now widen the limits and put them back, unless a sensor breaks its rate.

A broken rate still ends with an edit, even one that is undone. No reading can show that a rate is sound, so the operator's word has to.

## Deep runs

Each old rule is a planted bug. Replacing a log without comparing fails on seed 2, and ending a stretch by an edit on seed 3.
On 5,000 new seeds, from 910,000, no breach was forgotten in the 853,606 replies that an earlier one had bound. Seeds 203,060 and 204,330, which once failed on full disks, pass.
The registry's six searches each passed 5,000 seeds from 910,000. Two seeds of the breach search failed other checks.

- Seed 910,860 was the search's own fault. It put back a disk of a first cluster that a wipe had erased, and the servers rightly waited for an operator. Such a copy now counts as an empty disk.
- Seed 914,366 failed the check for stale reports. A cluster is founded while a wall clock is an hour ahead. Old disks later found one at the right time, so its generation is lower,
  and the current disk joins it. The restarted station remembers nothing, so its new reports are numbered below its old ones. That is the [stated limit](../../docs/replication.md#limits) on `version`.
  It was [fixed later](bug-generations-and-wall-clocks.md).

## What is left

- The other servers deny the reading for as long as the current one takes to join and have it logged. That server itself never does.
- A server that is paused while old disks found a group, and crashes just as it joins them, may not have made its copy.
- A stretch that is both lost to old disks and held by widened limits is not brought back by the current disk. Its station still has it.
- A server that was away while a sensor was retired and added again brings that sensor's breaches back. That only widens.
