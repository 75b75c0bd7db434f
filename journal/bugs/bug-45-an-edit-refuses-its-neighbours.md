# An edit of one sensor refused queries about the rest of its station

**Found by** the benchmark of inventory changes under load.

**How it showed.** While one meter's limit was changed 16 times, a few queries of 150 ms about another meter, 40 ms away, were refused.

**Cause.** A station with other sensors is welcomed anew, which takes a round trip. Its clock and all its evidence were dropped meanwhile, so the waiting
queries had to move to a later instant and then probe, which is a second round trip.

**Fix.** The station's clock, and the last two samples of each unchanged sensor, are set aside. They are taken back with the snapshot, if that comes from the same
process and shows the same latest report. Using them any sooner would be wrong, since a server that is a moment behind may still acknowledge newer frames.
Keeping only the clock was tried first, and saved 1 refusal of 37.

**Test.** `TestEditOfOneSensorRefusesNothingAboutItsNeighbour`.

**Left.** A query that needs a probe just then still waits for the snapshot first, since sensors are named by their places in the list. So it takes two round trips.

Sending the recent probes again right behind the welcome was built. On a link of 120 ms with a deadline of 250 ms, 16 edits then refused 10 or 11 queries in place of 15, in three runs each. It was not kept.
The rest are those whose probe was on its way, since its reply comes under the old list and is dropped. Only applying such frames, renumbered and without the changed sensors, would cure that.
It would touch every kind of entry in a frame, the orders and the copies between servers, where a slip is a wrong answer. It was not built.

We later had the station do the renumbering: its snapshot repeated each unchanged sensor's latest report, if that was not acknowledged. The 16 edits then refused 13, 12 and 13 queries in place of 15, so it was not kept.
The snapshot still comes a round trip after the edit, which is probably too late for most of them.

## A large restart, a start, and a burst of new questions

Each was played on `day` at full size in `replay` with three servers, where computing takes no time, and at a tenth of that size in `bench` on four shared cores.

| what happens | `replay` | `bench` |
| --- | --- | --- |
| Half of the stations restart for 0.8 s. | 2,133 refusals, none of them bad and none `overloaded` | 390, likewise |
| The first questions after a start | 29 refused | none |
| 200 new counts a second of all transformers but one, for 15 s | none refused | none |

A station that restarts has no samples until it has been probed, and no answer is owed within 3 s of that. So we put the loose and needless refusals that were seen at full size down to a shortage of CPU. These runs restarted the stations, and not their process.
Most of the 29 have the same root: they are 6 if probes are not paced. The pace is what keeps replies [on time in a cold start](../planning/the-cold-start.md), and only a cheaper contact would let it rise.
