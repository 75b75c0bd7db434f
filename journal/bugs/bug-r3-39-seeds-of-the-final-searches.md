# The seeds that failed in the final searches

**Found by** the round's last searches, from seed 44000000. A developer traced them after the code was frozen, so nothing was fixed and no judge was changed.
The chaos seeds 44002013 and 9044002240 are not dealt with here. Every other wrong value is covered by a [known issue](../../docs/known-issues.md).

| kind | test | seeds | verdict | how it was checked |
| --- | --- | --- | --- | --- |
| A Sparkplug loss leaves no gap | Five searches of Sparkplug nodes | 20, in 24 runs | A wrong age, or another metric's value. Known: "A Sparkplug value seems fresh after a loss that leaves no gap". | 13 traced to a lost birth, and 7 matched by the judge's label |
| A copy takes a lost birth's place | `TestCopiesOfBirthsBringNothingBack` | 44003093 | A wrong age. The same issue. | Traced |
| A birth overtakes data within a tick | `TestConformingNodesWithCoarseClocksStayTrue` | 44002779 | A wrong value. The same issue. | Traced |
| Late changes follow a birth | `TestLateChangesStayTrueBesideAnotherStationAndThroughStops` | 44000027, 44000719, 44004132, 44004142 | A needless refusal. Known: "A Sparkplug sensor can be unknown just after a birth". | The first two traced, and the others matched by the label |
| A stop is shorter than a round trip | `TestReadsAgeWhileTheirStationsClockStandsStill` | 17 of 5,000, such as 44000354 | A needless refusal. Known: "A paused field machine can mark a sound max_rate as broken". | 11 traced, and 6 matched by the message |
| A stall follows a stop | `TestExactAgesKeepTheirOrderThroughRepeatedStops` | 44001873 | A sound rate is marked. A **new form** of that issue. | Traced |
| A Modbus unit stays slow after noise | `TestNoisySpellLeavesNoPause` | 44002096, 44004801 | Needlessly slow reads. **New.** | The first one's requests were traced, but not the driver's state. The second was matched. |
| A refused rank names a sound sensor | `TestSplitSiteRepliesAsAWholeOneDoes` | 44001710 | A due refusal with a needless blocker. **New.** | Traced to a boundary between samples, but not through the planner |
| A removed server had a full disk | `TestChaosWithFullDisksInAChangeOfServers` | 44003408, which several batches share | A change has an unknown outcome. Known: "A removed server can cause one election". | Matched by the message, the removal and the full disk |
| Reordered messages prove a false stop | `TestPromisesHoldOverTheSensorLink` | 44003083 | A needless refusal, after a fault that a TCP connection cannot have. | Traced |
| A nearly exact rank is refused between centres | `TestPromisesHoldWhileClocksStopInDistantCentres` | 30044004503, 130044004503 | A needless refusal. Probably known: "An exact query can be refused between distant centres". | Matched by its narrow blockers and its moved instant. Why the judge did not excuse it was not traced. That morning's code fails both. |
| A probed sensor stays silent, 10 s after the last edit | `TestPromisesHoldWhileEveryColumnIsEdited` | 5544004510 | A refusal that the judge calls needless. No known issue has been shown to cover it. | Only replayed, and **not traced**. That morning's code fails too. It has no expected failure. |
| A dithering OPC UA value settles | `TestValueThatDithersUnderStampsForItsChangesIsKnownOnceItSettles` | 11 of the 500 from 44001500, where 10 may be unknown | A needless refusal. Known: "Some sound polled devices are often unknown". | Matched. The code of that morning has the same 11. Of 3,000 seeds, 34 are unknown, which is within the test's 2%. |

## The new ones

**A stall after a stop.** The clock stood still for 1.63 s, and the server's last message within that proved 1.19 s. The process then stalled for 3 s, so the next messages came too late to prove more. The jump needed 1.41 s.
That morning's code fails too. The test is `TestKnownBugStallJustAfterAStopMarksASoundRate`.

**A Modbus unit after noise.** For 75 s after the line was repaired, the unit kept a pause of 550 ms, and a block took up to 32 requests. It then recovered by itself.
That morning's code passes 44002096. But on 4,000 more seeds both fail just 44010104 and 44012247, so the fault is older. The test is `TestKnownBugPauseOutlastsANoisySpell`.

**A sound blocker.** A `topk` was rightly refused for a sensor that was cut off. A boundary came 55 ms after it was sent, and the undivided site also named a sensor that it knew to within two samples.
Both sites gave the same interval. The test is `TestKnownBugRefusedRankNamesASoundSensor`.

## Notes on the others

**Seed 44003093 has no label.** The broker lost both births of the node, delivered its device's second birth, and then copies of the first births. The judge forgets a loss at the next message that is delivered.
The station saw the gap, and the copies then mended it. The device's second birth was a sign that a fix could use.

**Short stops.** Each traced seed had a stop too short to prove, and 50 to 140 of its 200 rates were distrusted. Most went on having refusals. All 11 passed once their stops were made longer than the round trip.

**Seed 44003083** has no stop at all. `clock.Stops` counts on a link's messages coming in order, and the simulated network let one be overtaken by 2 s. The next message on that link came 9 s later, and seemed to prove a stop of 2.2 s.
That ended every device's session while a query was waiting. The seed first fails with the change that has [an idle station show a stop](bug-r3-34-idle-station-keeps-a-stop-to-itself.md), which sends more frames and leaves the proof as it was.
It has no expected failure, since a connection keeps its order. False stops can also excuse a real jump, so runs that reorder messages are a weaker check of broken rates.
