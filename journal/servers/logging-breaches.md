# Logging readings outside the limits, and broken rates

## The problem

Three bugs had one cause: a server showed something that only its memory, or only its own disk, held.

- A meter read 150 against a limit of 100, and replies said so. The server could not write `out-of-range.json`, restarted with the station away, and said no to `max > 120`.
- A server that had been away brought back a reading that the others had seen end. The files could only be merged by widening, since nothing said which was later.
- A meter broke its `max_rate`, and an alarm said that the rate was no longer trusted. Once the server and the station had both restarted, it answered [91, 109] for 500.

[The first fix](../bugs/bug-11-readings-outside-the-limits-forgotten.md) had argued that the loss could not be cured, because a reply must not wait for a disk.
It missed that a reply can be true without either waiting or showing the reading.

## The rule

A reading outside the limits and a broken rate are both *breaches*. The Raft log holds a ledger of them, and nothing shows one before the ledger has it.

### What a reply says meanwhile

| option | outcome |
| --- | --- |
| Wait for the commit. | Late for ever on a full disk. Not built. |
| Refuse, without bounds, every question that has the sensor. | One meter would blank a count of 48,000. Not built. |
| **Open the sensor's limits on that side.** | Built. A sum is refused with true bounds, and a count loses one sensor. The planner needed no change. |

### How an excursion ends

My first design had the leader log "this sensor is back in range". That loses readings. The end of one excursion is on its way to the log when the next begins.
A server sees that the ledger holds 150, and shows the new 150 at once. The end commits, the power fails, and the reading is gone.
A barrier or a compare-and-set at the leader only narrows that race, since the server that shows the reading is another one, and its log may lag.

So each stretch and each end names a *place*: a frame of the sensor's station, on whose order all servers agree. An end removes only a stretch from an earlier place,
and a stretch serves only the excursion that it lies in. Such facts stay true however late or often they commit, so any server may propose them.
The price is one commit for each new excursion, and one after each snapshot, which hides whether a value in range came between.

A server that missed the value keeps the stretch for 5 s after the log ends it, because a round may speak of an instant that old.

### When a revision of the ledger is in force

The log reaches each server in its own time. A server that was out of step with the station could still deny what another had just shown.
So each revision is also announced in a stream of evidence, with its changes, and is used once that is stable. Every later barrier then brings it.
Announcing only its number would have been less code, but would have stopped every query at a server whose disk is full.

This replaced three special cases: telling excursions on joining, asking for them after an edit, and picking them out of frames that were otherwise dropped.

### A reading that climbs

Logging each reading would leave such a sensor always one commit ahead of the log. The first reading of an excursion is logged exactly.
One that outgrows what was logged is logged twice as far outside the limits, and at least a tenth of their width further. Replies still give the reading itself,
and give the stored bound only when they have no value to go by.

### A broken rate

It is distrusted at once, since that only widens. The alarm and the list in `bracket status` wait for the log. It lasts until `max_rate`, `period_ms` or `source` is edited.
An edit of the limits or labels does not end it, because those say nothing of the rate.

An on-demand sensor is then probed once a period by the server that holds its station. Turning it into a periodic sensor would have been cheaper on the link,
but would have changed the inventory's layout with no edit. Its value is still the device's live one, so a jump can still be missed for about a period.

## What it costs

Three servers and a station ran on loopback, on four busy cores, with a Modbus meter read every 100 ms. Each figure is from three runs.

| | the release before | now |
| --- | --- | --- |
| from the read of 150 until a reply shows it: the median of 15 | 47 to 48 ms | 61 to 67 ms |
| the same: the worst | 55 to 57 ms | 74 to 82 ms |
| refusals in 15 excursions, for a caller that asks without pause and takes any finite width | 0 | 20 to 27 |
| refusals among about 2,000 such queries, while the reading climbs for 15 s | 0 | 3 to 8 |

A query with an ordinary accuracy was refused before too, since the sensor stood at its limits.

`BenchmarkStorm` has 48,000 sensors wait for the log at once. They take 23 entries of up to 256 KiB, and all are shown after 0.8 s of virtual time.
The longest step of the three servers together took 31 ms. It first took 350 ms on busy cores, because each change listed every stretched sensor by name and looked it up again.
A leader adds at most 20 entries a second of its own, and the log is compacted after 512 of them.

## What went wrong on the way

- **An update dropped the end of the ledger.** Every existing test passed, since each had one sensor out of range, and the bug was on main for five minutes. The new simulation failed on its first seed.
- **Holding back a push's acknowledgement cost a second push.** The gateway now sends it when the commit comes. A frame's own acknowledgement is not held back: it is cumulative,
  so a full disk would stop the whole station. The station keeps the reading on its disk, and tells it in every snapshot.
- **An entry that no majority could store held up rejoins.** An empty entry goes first, to try the disks. But a follower's word that its disk was full came after its acknowledgement,
  so with two full followers a restarted server was still out after 15 s. Each Raft message now says whether its sender's disk works, and that server is back in 0.3 s.
- **Two failures of the simulation were its own.** It gave bounds to shed queries without the barrier that a real server waits for.
  And it took a stored bound for a reading, when that happened to equal one which was yet to come.

## The search

`TestBreachThatWasShownIsNeverForgotten` has readings that are steady, climb, wander or turn bad, and sensors that jump, under kills, wipes, full disks and blackouts.
It judges only replies and alarms. It leaves out old disks, since one of those and a sound one that lags make a majority that lacks a commit.
That was [a mistake](../bugs/bug-breaches-lost-to-old-disks-and-edits.md).

Each old rule is now a planted bug. Showing before logging fails on seed 2, not logging the end on seed 3, and keeping a rate only in memory within the first 60.

On 5,000 new seeds, from 200,000, no breach was forgotten in the 842,682 replies that an earlier one had bound. Two seeds, 203,060 and 204,330, failed other checks.
In both, the cluster is founded twice while every disk is full, and a wall clock is wrong by an hour. The disks do not keep the first founding's epoch, so the second repeats it or falls below it.
In the first seed, a reply then rested on a report that is numbered below one that had been acknowledged. That fault lies in founding, and is not fixed here.

## What is left

- A reading that was never shown can still be lost for a time: most disks are full, all servers restart, and the station is away. It returns with the station.
- A server with a full disk stops following the log at the first breach, as it does at any change. It still answers. But another server that restarts can then need a founding, after 10 s.
- A disk that has room for the empty entry and not for the real one still holds up rejoins until it has more.
- A founding takes the best disk's log whole, committed or not. If the other disks have filled just then, a breach can be in force on one disk alone. No seed found this.
- The breaches in a backup take effect a few milliseconds after its inventory.
