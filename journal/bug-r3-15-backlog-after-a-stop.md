# A feed program's backlog seemed new after a stop of the clock

The check of the leads found it. A station's clock stood still for 9 s. Its program then caught up, and replies gave a load that was 8 s old an age of 180 ms.

## Cause

The pipe measured a stall by the clock that had stopped, so it saw none and allowed no catching up.

## Fix

A proven stop now counts as a stall, in a station and in `bracket sensor`. Until the program has rested, or a second has passed, its lines are dated before the proof. So the stop is added to their ages.
A broker's backlog had the same gap, by reading, so its messages are dated back for a second too (`TestBrokersBacklogIsDatedBeforeAProvenStop`).

## Test and cost

`TestBacklogIsDatedBeforeAProvenStop`. Values that are written in the first 100 ms after a proof seem as old as the stop, or in the first second if the program never rests.
