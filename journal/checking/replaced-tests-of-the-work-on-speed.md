# Replaced tests of the work on speed

A tester who wrote none of these changes compared each test with its successor.

## Devices and the publisher

| old test | successor | verdict |
| --- | --- | --- |
| `TestKnownBugAnalogWithNoTypeLosesItsFraction` | `TestAnalogWithNoTypeKeepsItsFraction` | Stricter. |
| `TestEachKindOfPointIsReadInOneRequest`, with 21 requests | The same, with 22 | As strict. The count is still exact. |
| dnp3-when-asked.case | The same, with `type=int32` | **Weaker.** No case read the default source when asked any more, and on a slow line that had gone blind. dnp3-slow-line-with-no-type.case now does. |
| `TestKnownBugValueThatIsLeftOutForBeingZeroLeavesTheLastStanding` | `TestMessageThatMayBeTheSensorsAndHasNoValueEndsTheLast` | Stricter. |
| `TestWordThatAMeterIsBadCountsWithAnyValueAndStamp` | The same, with `partial_messages` for the other messages | **Weaker.** Six shapes name another tag or object, and need no fact. They still held, and `TestOtherTagsMessagesNeedNoFact` checks them again. |
| `TestMarkBesideAnotherSensorsValueIsThatSensors`, `TestKnownBugAnotherMessagesCodeBlindsASensor` | The same, with that fact | As strict. Without it the same bytes must end the value, which is tested. |
| `TestKnownBugRestOfAScanIsShownRepliesFromBeforeAPause`, `TestAMasterThatKeepsItsConnectionIsShownNothingFromBeforeAPause` | `TestNothingLeavesFromBeforeAPause` | Stricter where two servers are listed. It failed when stops were ignored, when one witness sufficed, and when MQTT did not wait. It leaves out a sole server beside the publisher, which [got worse](../bugs/the-server-beside-the-publisher-hid-a-pause.md). |
| `TestAGoodMessageIsRepeatedOnlyAfterALaterPoll` | `TestNothingLeavesFromBeforeAPause` | **Weaker.** The package passed with no repeats, with endless repeats, and with a new cause left unsent. `TestMessageIsSentAtAChangeAndOtherwiseEachSecond` fails for all three. |
| `TestAScanSharesOnePoll`, `TestAScanInAnyOrderSharesItsPollsButNotWithTheNext` | `TestReadNeedsNoPollWhileTheClockRuns` | As strict while the servers' clocks can be had. The loss without them is a recorded cost. |

The new rows for a null quality and for `nodata` had never been run on the old code. Four of each fail there, and the other four guard what was right before.

## What held on real processes

- An OPC UA server whose hidden limit changed eight times was answered 180 times of 180, and never while it stood by.
- A restored alarm never said `no` inside its margin: with `--each`, after its removal, from a backup of the release, with a server paused, and through later edits and restarts.
- The new publisher showed nothing old after a pause with servers of the release, and the release's publisher worked with new servers.
- Messages shaped like those of Shelly, Tasmota, Zigbee2MQTT and a ThingsBoard gateway were answered at each step of an upgrade from both earlier releases. Shelly's events and a Tasmota smart meter's total need `partial_messages`, which can be stated only once the leader is upgraded.
