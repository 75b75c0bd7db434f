# Replies counted too few unreachable sensors, or gave the wrong reason

**Found by** the record of the core, the check of the partitions and the review of the design. In one record, 1,592 of 199,420 replies counted too few.

| how it showed | cause | fix |
| --- | --- | --- |
| A refusal counted one unreachable sensor, and its groups none. | Replies were finished in three places, and one left out the groups. | `deal.Finish` finishes all, and the reply's count is the sum of its groups'. |
| A cut-off server gave a final `too_slow`. | The refusal for `sampled_after` lacked the rule for `no_quorum`. | `tally.Defer` is that rule. It is applied where a reply leaves a planner or a coordinator. |
| A silent partition's sensors that were out of service did not count. | A stand-in counted all or none. | It counts and blames those from the inventory. |
| A partition was `unreachable` 7 ms into a stall. | Only the coordinator that had noted an earlier stall could end it, but healthy queries go through the relay. | All of a server's share when each partition last spoke. A silence of its servers is not noted at all, since their beats date it. |
| A dead sensor that could not hold the max made the reason `unreachable`. | The reason came from the tally. | For a min or max it comes from the named blockers, while their list has room. |
| A reading that could not be stored was in no status or metric. | Those used the same flag as replies. | They count it. Replies still do not name it. |
| A refusal had no `reachable` part. | A stand-in counted the sensors that their limits settle as blockers, but did not name them. | It names them too. |
| A min at its limits was nine times too wide. | A stretched sensor moved the far end although others still held it. | That end is taken back as soon as another member shows it. |
| A lost station was counted late. | A frame that had been held up restarted its silence. | Such a frame counts from when it should have come. |

**A wrong guess.** The first fix for the stalled partition also forgot a stall after 5 s with no failed round. A partition that stayed dead then never became unreachable for callers that ask seldom, which an existing test caught.

**Tests.** Those in `reasons_test.go` of the chaos simulation, which all fail on the last release. They cost nothing.

**Left open.** `incarnation` and `seq` can fall when a sensor moves to another station. They are that station's numbers, and raising them means changing how rosters are stored.

## A withheld verdict named no blocker

A tester found it. Blame visited only the sensors that widen a result, and limits can settle the part of an unheard one. Those sensors are now named as they are counted, also in a partition's report. Such a refusal has no `reachable` part.
The tests are `TestWithheldVerdictNamesTheSensorsThatItAwaits` and `TestWithheldVerdictNamesTheUnheardSensor`.

## A station's return uncounted a dead meter

A tester found it. A restart kept only the silences that the station had told of, so a meter that died with its station began its 5 s again. A lost station's silence now passes to its devices, until each is heard.
That leaves out sensors on demand, linked and simulated ones, and those never heard. No plan probes a silent sensor, so sound ones would have been refused. The test is `TestDeviceThatWasLostWithItsStationIsUnreachableUntilItIsHeard`.

## A refused min or max lacked its reachable part

This was a known issue. A sensor with a deadband counted as a blocker once it had told all it could, however narrow it was, and nothing beyond it was probed.
One that meets the accuracy is now reachable, and a coordinator tells its partitions that accuracy. Beyond one that does not, the sensors that can are probed. The test is `TestExtremeWithADeadbandLeavesAReachablePart`.

## Dividing a site uncounted a dead meter

A tester found it. A server that restarted just as the site divided missed the sensor's trace, and neither a copy of a station out of step nor the other founders' traces gave it the silence. Both now do.
The first guess was the copy alone, and a log of each store's silence showed the other. The tests are `TestCopyOfAStationThatIsOutOfStepKeepsItsSensorsSilences` and `TestFounderThatMissedAMoveIsToldOfASensorsSilence`.

**Left open.** The case now holds in 14 runs of 16. In one a single reply counted none, and in one the count was still lost for 5 s. Neither has been traced.
