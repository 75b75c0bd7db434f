# A station's clock that stood still briefly gave replies that were true at no instant

Known from the simulation, which had been given an exemption for it, and shown on real processes by the check of the evidence. After a field machine
was paused with its clock for 0.15 s, on a link with a slow way down, nearly every reply joined its samples to another station's from 0.16 s earlier.

## Cause

A server joined all round trips into the tightest bounds on a station's clock, and moved them only if one contradicted the rest. A stop shorter than a
round trip contradicts nothing. The bounds then ran ahead of the clock, and a sample that came after an instant was taken to have been current at it.
The old margin covered only frames over 0.2 s late, and narrowings over 25 ms.

## Fix

A clock can stand still but never leaps. So a frame soundly bounds it from below at earlier times, and from above at later ones. For an instant before the
last frame, the lower bound now comes from that frame alone, and the upper from before it: three ceilings keep what later frames have lowered.
For an instant after the last frame the old bounds are harmless, since all the evidence is older than the instant. The 0.2 s margin is gone.
`sampled_after` uses the same ceilings. It had taken a sample from before a stop for a later one.

The simulation's exemption is removed. `TestStationThatStoodStillBrieflyIsNotJoinedToOthersAtAnotherInstant` and `TestBoundsOnAClockHoldOnBothSidesOfAShortStop`
fail without the fix, and `TestPromisesHoldWhileFieldClocksStandStill` stops a field machine every second or so. Its seeds also found a count whose
sketches proved more than its list did, so a reply with a list or an explanation now reads every interval.

The doubt about a clock is now the last frame's delay, and not the best frame's, so a link with uneven delay has a few more instants near a boundary.
In replay at a twentieth of full size, five workloads gave the same number of answers within 1, and `tail` gave 0.3% fewer. All stayed valid.

## Still open: a lone server

A lone server whose every clock has stood still, and which has heard nothing since, is in exactly the state of one that was never paused. So no rule of its
own can help. It would have to hear a field process echo a message sent after each query. That adds the link's round trip to every reply, and an
exchange on a billed link to each batch of queries. The exchange was not built. Its wait was tried in the simulation, by holding a lone server's barriers
back for one round trip. Of 200 recurring queries of 200 ms about ten healthy stations, so many were refused:

| round trip | today | with the wait |
| --- | --- | --- |
| 40 ms | 0 | 0 |
| 120 ms | 2 | 200 |
| 240 ms | 37 | 200 |

So it stays a known issue. Two or more servers check each other's clocks.
