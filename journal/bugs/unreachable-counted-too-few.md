# Replies counted too few unreachable sensors

`unreachable` must count each of the question's sensors that is 5 s overdue, whichever server replies. The forms that were [left open](bug-r3-33-what-is-left.md) have different causes.

## A division uncounted a dead meter

**How we knew.** The division of `dividing-uncounts-a-dead-meter`, run 16 at a time on four cores, failed 13 times. In the runs that we read, the server that had been down during the division was wrong, for 5 s.

**Cause.** A station that is sent to another partition drops its devices' state, so its snapshot told of no silence. That lived on only in the traces that servers pass to each other, and this server had missed them.

**Fix.** The station keeps each device's silence across the move, as it already did across a new generation, and the two now share that code. Every replica then has it from the snapshot, at no further cost. An earlier try had worked on the traces, and did not help.

**Tests.** The same 16 runs all held. `TestDeadDeviceStaysSilentWhenItsStationMovesToAnotherPartition` failed without the fix.

**Still open.** The case itself then lost a single reply in one of its first eight runs, so it stays among the known ones. We did not trace that reply.
Ten later runs, side by side on a crowded machine, all held. By reading, a server that has just started can refuse before either the station's snapshot or the others' traces have come. It would have to wait for those, which delays its return.

## A loss of the majority uncounted a lost station

**How we knew.** A scene lost a station, and then restarted two of three servers. Twelve of the next 25 refusals counted too few, since a new generation began each station's 5 s again.

**Fix.** A server carries its lost stations into the new generation, and adds them to its answer when another asks for traces. They count there until the station is first heard. An older server skips the addition.
Only a loss from while the server was present counts. To one that was paused or cut off, every station looks lost.

**Tests.** `TestLostStationStaysUnreachableThroughALossOfTheMajority` failed without the fix. `TestServersOwnAbsenceMakesNoStationUnreachable` fails if a server's absence is ignored.

**Still open.** If every server restarts, none remembers the loss, and it counts 5 s after their return. Mending that needs each loss to be stored.

## What the contract cannot ask

**An idle station that is cut off while its process still speaks** (`idle-station-not-counted`). It owes the servers nothing, so nothing of it is overdue until it is asked. It counts 5 s after that.
The contract charges for every exchange on a station's link, and to the servers a cut station and a calm one look the same. So there are only two other choices.

| option | price |
| --- | --- |
| A heartbeat from each idle station | Field cost on calm sites: 5.6% more on `lone`, as [measured before](bug-r3-33-what-is-left.md). |
| Date the silence from its last frame | A station whose one reply is late would be `unreachable` at once, against the 5 s. |

A real process has one link for all its stations, and pings on it every 3 s. So its loss is counted unasked, and this form needs a cut of single stations, as `bracket simulate` makes.

**A refusal that is shed on arrival** has read no evidence, and counts none.

We did not repeat the record in which 0.8% of replies counted too few, so we do not know each form's share of that.
