# The planner's leaves

## The problem

The planner's files were small, but its main type had 114 methods, and any of them could touch any of its state. A coordinator of partitions
must add tallies up and choose a target width, and that code could not be called without a round and a waiter. The store of evidence also held guesses about timing.

## What moved

| type | job | methods |
| --- | --- | --- |
| `tally.Arithmetic`, `Total`, `Goal` | adding intervals up, and the width that a query needs | 10, 5, 5 |
| `prospect.Setting` | what can still be learned of a sensor in time | 46 |
| `prospect.Pending` | when requests leave and are due, which was in the store | 11 |
| `ondemand.Ahead`, `Offers` | reads on demand | 8, 3 |
| `reader` | evidence into tallies | 29 |
| `Prober` | requests to the field | 17 |
| `tightener`, `chooser`, `mover` | when to plan, what to probe, and which instant to take next | 10, 7, 5 |
| `Planner` | queries, lanes, turns and replies | 41 |

Each step was checked by replaying `day`, `adhoc`, `tail`, and `tail` with many of its sensors on demand, at a tenth of full size for 70 s, on one server and on three.
The report and the trace of all 170,000 replies were the same, byte for byte. Replay has no real devices that share a line, so that code rests on the node's tests.
Three replays of `adhoc` took 4.6, 4.7 and 5.7 s of CPU before, and 4.8, 4.9 and 6.4 s after. The machine was busy, and other changes lay between the two builds, so a cost of a few percent is not ruled out.

## Choices

**A total is rounded once.** It holds raw sums, their magnitude and its number of sensors. The allowance for rounding holds for any order of addition,
so joined partitions need no more of it than the whole does. A seeded test splits sensors over up to eight partitions, and compares the join with the whole and with exact fractions.
The exact decimal sums that a close verdict needs are still kept beside the total.

**The record of requests stayed in the store.** The plan was to move all of it to `prospect`. But the frame that brings evidence also ends a station's debt, and a
station that stays in debt is unreachable, which is a promise and no guess. Moving the record would have needed a hook at each frame, snapshot, copy and edit.
So the store keeps what was asked and when it is due, and `prospect` works those times out. The store still learns each link's usual round trip, and uses it to say when a station counts as silent.

**Parts are named fields, and not embedded.** Embedding would have left every call as it was, and the planner with all of its methods.

**The tuned multiples are gathered, and not yet unified.** They are private to `prospect/arrival.go`, behind functions such as `Lucky`, `Tail` and `Risky`.
One model of arrival in their place would change behaviour, and must be judged by its cost.
