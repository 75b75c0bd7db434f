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

## A lone server

A lone server whose every clock has stood still, and which has heard nothing since, is in exactly the state of one that was never paused. So it must hear
a field process echo a message that left after the query came. A first model held each barrier back for that round trip, refused all 200 queries of 200 ms
on a 120 ms link, and was given up. Its mistake was to begin the round only afterwards. The check is needed before the *reply*, so it can run beside the round.
A sensor that is owed an answer is at least as far away as the quickest link, so that one is asked.

Every message from a process now carries its clock. A reading that contradicts the earlier ones is a loss of time, as between servers. What it has gained on
their upper bound is allowed for as a loss too short to show. If no process answers for 0.4 s, all relations to stations' clocks are dropped.
After any loss of a second they are dropped too: widening them sent probes for samples far ahead, and the replies were never followed by a frame that could narrow them.

Refusals of 200 recurring queries of 200 ms, about ten stations, in the simulation. Answers are owed up to a round trip of 120 ms.

| round trip | before | after | after, with up to 15 ms more each way |
| --- | --- | --- | --- |
| 2 to 100 ms | 0 | 0 | 0 |
| 120 ms | 0 | 0 | 1 |
| 160 ms | 0 | 8 to 22 | 161 to 173 |
| 240 ms | 10 to 12 | 200 | 200 |

With a deadline of 500 ms none was refused. Each query, or each 10 ms of queries, costs one more exchange: these 200 cost 490 to 660 in place of 270 to 430.
In replay at a twentieth of full size that adds 98 a second, and the six cases and two sites stayed valid. `tail` gave 0.3% fewer answers.
The link is version 8. A lone server that hears no process no longer widens by `max_rate`, but goes to the limits at once.

`TestLoneServerWhoseClockLostTimeTakesNoOldSampleForTheCurrentOne` fails without the fix, and so did 40 of the 100 seeds of `TestPromisesHoldWhileALoneServersClockStandsStill`.

The attempt to break it found two needless refusals, both beside a second, distant process. A link that had been held up seemed slow for ten seconds more, and
a request to the distant process held back those to the near one. `TestLoneServerReturnsToAQuickLinkThatWasHeldUp` and `TestFarProcessDoesNotHoldUpALoneServersCheck` show them.
It also found that the first query after the only process had restarted took three round trips, since it was that query which dropped the old relations, and the new ones with them.
They are now dropped when the newcomer is first heard: `TestLoneServersFirstQueryAfterItsProcessReturnsTakesOneRoundTrip`.

Its worst find needed no fault. After one answer only the latest request counted as owed, so the answers to those between were dropped, and a busy server
on a slow link refused up to 69% of owed queries. The table above had too few queries to have three requests in flight. `TestBusyLoneServerTakesOneRoundTripForEachQuery` shows it.
With 80 queries a second about one station, what is left is near its boundaries: 1.1% at 120 ms of 200, 1.3% at 320 of 500, 4.6% at 340 of 500 and 1.7% at 700 of 1,000.
Three servers refused none at 340 of 500. A round that moves its instant needs another check, which explains about a third of them.

A long query was also given up as its link returned, with over a second left: `TestLongQueryIsAnsweredOnceALoneServersLinkReturns`.

### What was left near boundaries

Steady values had hidden how much. Of 1,000 exact sums of a moving value, in the simulation, at the longest round trips at which answers are owed:

| round trip and deadline | refused before | with no second check | and with a slowed link allowed for | three servers |
| --- | --- | --- | --- | --- |
| 120 of 200 ms | 84 | 7 | 0 | 9 |
| 360 of 500 ms | 282 | 73 | 1 | 8 |
| 760 of 1,000 ms | 618 | 0 | 0 | 0 |

**A round that moved waited for a second check, which it does not need.** Say that the clock stood still between the check and the new instant. The stations' clocks are then read
as they were when the instant would have come without the stop. That is after the check, so after the query was sent, and before the reply. It fails only if some station's clock
has been related anew since the check, and only then is there a second one. 6,000 new seeds of `TestPromisesHoldWhileALoneServersClockStandsStill` gave no wrong reply.

**A link that has slowed looks like a loss of time at each check, for minutes.** A round allowed for 25 ms at most, and learned of the rest when it was too late to probe. It now starts
with what the last two checks both found. Adding 25 ms to that was worse than doing nothing, since it asked for a sample later than the one that a probe finds.

**Where only some links had slowed, that was far worse than the 9% first measured.** The witness's seeming loss was added to the doubt about a station whose link had always been slow.
On real processes at 740 of 1,000 ms, 300 of 300 exact queries about it were refused. Once a witness has shown over 100 ms for 5 s, beside a process that has not, all relations are now dropped and made anew.
None was then refused, in three runs. `TestLoneServerAnswersOverASlowLinkBesideOneThatHasSlowed` shows it. In it, the new start costs 10 more refusals about the slowed link, or 1.3 s of queries, once.
The refusals of those 5 s are left, and so are those near boundaries beside a link that has slowed by less. Taking another process's word that the loss is only slowness would cost no refusals,
but would make a wrong word last.

`TestLoneServerAnswersNearASampleBoundaryOverASlowLink` shows both. The refusal that is left for the server's timer before a check had no `explain` and no lists:
`TestFallbackBeforeALoneServersCheckHasAnExplanationAndLists`.

Two other suspicions of the check did not repeat. 21,000 exact queries at 600 a second, on one core that a busy loop shared, gave no `no_quorum`. By the code, that reason follows any stall of the engine for 0.1 s, with or without the check.
A meter whose sample its station already held was answered in 12 runs of 12 on crowded cores.

### Why `max_rate` cannot be kept too

Take two runs. In one, the link is cut and a query comes 0.1 s later. In the other, the link is cut, the machine is paused for an hour with its clocks, and the same query comes 0.1 s after it wakes.
The server gets the same bytes at the same readings of its clocks, so it gives the same reply. In the second run the value may be anywhere within its limits, and promise 1 needs them all.
So a lone server that hears no process cannot widen by a rate in the first run either, nor keep a long period's sample. The same holds until a check is back, and so for a deadline shorter than any round trip.

Only a reading of another machine's clock tells the runs apart. A round trip with the client does not, since the pause came before it. A client that told its own time with each query would, from its second query on:
the gap between two readings bounds the time since the first was answered. That needs a new field in the API, and does nothing for plain callers. It was not built.

What no rule can find is a stop of the witness together with the server, as when the quickest process runs on the same paused machine.

## `sampled_after` as a field machine wakes

The checker excused every sample that had lasted longer than its period. Without the excuse the random seeds still passed, but a directed scene did not:
the servers had restarted while the field machine was suspended. They then had no bound on its clock from before the stop, and dated the sample in hand as if
the clock had run. A sample that began before a server's first frame from its station is now of unknown age to that server.
`TestSampledAfterTakesNoSampleFromBeforeAFieldMachineStoodStill` shows it, and the excuse is gone from the checker.
