# A feed program's backlog seemed new after a stop of the clock

The check of the leads found it. A station's clock stood still for 9 s. Its program then caught up, and replies gave a load that was 8 s old an age of 180 ms.

## Cause

The pipe measured a stall by the clock that had stopped, so it saw none and allowed no catching up.

## Fix

A proven stop now counts as a stall, in a station and in `bracket sensor`. Until the program has rested, or a second has passed, its lines are dated before the proof. So the stop is added to their ages.
A broker's backlog had the same gap, by reading, so its messages are dated back for a second too (`TestBrokersBacklogIsDatedBeforeAProvenStop`).

## Test and cost

`TestBacklogIsDatedBeforeAProvenStop`. Values that are written in the first 100 ms after a proof seem as old as the stop, or in the first second if the program never rests.

## A station that never learns of its stop

Only a server that the station had used can prove a stop to it. One that wakes to a spare dated its backlog as new, as was found by reading.

But every server knows of the stop, since they share the frames. So they now add a stop of over 100 ms to each fed value that is dated in the second after it.
`TestValueFromJustAfterAStopMayBeOfABacklog` failed before. After a real stop, fed sensors are unknown for about a second longer.
The station keeps its own rule, which `bracket sensor` and older servers need.
