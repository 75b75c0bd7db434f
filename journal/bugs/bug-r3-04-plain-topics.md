# A plain topic gave a dead meter's value, another tag's, or an old one

The checks of brokers, and of what people have met with real gateways, found six forms. All came from taking any number that arrived at a path for that sensor's present value.

| how it showed | cause | fix |
| --- | --- | --- |
| `"v": 0, "q": false` was answered as 0. | Nothing read a quality. | The usual quality fields count by default, and `quality` names any other. |
| A tag at 480 got its neighbour's 22. | A source could give only a place in a list. | A source can choose by name. One that gives a place fails for good once a second name is seen there, and the names are stored. |
| A copy brought a value back after a `null` with its timestamp. | A bad value cleared `withdrawn`. | It now sets it. |
| A stored message passed for a live one. | Some brokers do not mark it. | A topic's first message counts as retained until pings show that half a second has passed. |
| A bridge sent a dead thermometer's value again. | No broker marks that. | After a silence, the station subscribes again, and uses the message only if it is not the retained one. |
| A backlog of 19 s was hidden. | The broker's answers to pings overtook its queue. | A second connection samples a busy topic, and its messages date those of the first. |

The tests are `TestFieldGivesOnlyItsOwnGoodValue`, the first three of `mqtt/broker_test.go`, and `TestLessonsOfEveryProcessOutlastARestartAndACutLine`.

## Cost

- A live message in the first half second of a subscription is lost. So is the first after an outage, if it is retained and has no `time`.
- A retained topic with no `time`, whose value is steady and which is published less often than its heartbeat, is never answered. The log says what to change.
- A busy broker gets a second connection, with about two subscriptions a second.

## What the search found in the fix

`TestGatewaysPassOffNoBadOrStoredValue` fails 27 of its first 40 seeds on the old code. It and the other searches also found three faults in our first version:

- A sampled message that was only lost made every value seem old for good, once no unstamped topic was left to sample.
- A live message could come between a second subscription and the unmarked retained one, which then passed for live.
- The second connection took an unmarked retained message for a sample.

## A chosen tag of another device

A tester had `tags[id=P].v` give one meter's value for another's. The check of names stopped at the chosen entry, as if a tag's name were unique across devices.
It now covers every step of the path. That includes the chosen entry itself, where `[name=P].v` mixed up phases in the same way. Choices can be chained to say which is meant.

Four rows of `TestFieldGivesOnlyItsOwnGoodValue` failed before the fix, and four show that sound sources are still read.
The cost is that renaming a device above a chosen tag makes its sensor unknown until the source is changed.

## A quality that was always 0

The second reader rejected the proof for `quality-that-was-always-zero`. Each source learnt alone, and took a first 0 for good.
A tester also found the opposite fault, `quality-in-percent-is-called-bad`: 85% was read as an uncertain code.

Lessons are now shared among a broker's topics, by the mark's name (`codes.go`). A 0 needs a sign that it is good. That is any value other than 0, or a move of the source's own value if the broker also has marks for which 0 is bad.
Eleven rows of `TestNumericQualityIsJudgedByAllThatItsBrokerHasShown` failed before.

The cost falls on two kinds of sound source, until they move or say `good=0`: a 0 at a broker that has shown no other value, and a steady value beside a classic gateway.
A lone percentage that has only ever looked like a classic code is still refused. A tester found that one which began at 0 was never learnt, and now it is.

## Two paths to one entry

The second reader saw that in `first-list-is-partial`, a place and a name lead to one entry. Twins were found only by the text of their paths.
Each message now shows which sources choose each value (`rivals.go`), and only the path with the most names gets it. `TestTwoPathsToOneEntryDoNotBothGiveItsValue` failed four rows before.

## Marks that were missed

The check of the connectors found four more forms, and gave two leads. New rows of `TestFieldGivesOnlyItsOwnGoodValue` failed for each.

| how it showed | cause | fix |
| --- | --- | --- |
| `M1.Load_quality` and `load_quality` beside a list were missed. | The value's name was the path's last part. | Names come from each step of the trail. A list of marks is matched by place. |
| `quality=validity` believed a 1, and any stated quality hid `online: false`. | A stated mark was always a code, and replaced the others. | Its name says what it means, and the others still count. |
| Codes in hex, and a nested `validity`, were believed. | Only decimals were read, under the outer name. | Both are read. |
| An entry with no quality or time borrowed another's. | They were found from the top of the payload. | They are found within the value's own entry. |
| A 3, and a 0 after `true`, were believed. | Neither was in the rules. | 2 and 3 are bad once the mark is known. `true` is a code for good. |

## A bridge's third copy

A bridge that gets through only now and then brings a changed, old value each time. From the third, that passed for a slow publisher's habit.
The topic's own bytes are the same, but Mosquitto tells of each connection of a bridge under `$SYS`. The station now looks there once it has refused a copy, and a connection suspends the habit for 3 s (`bridges.go`).

On two real brokers, four of six copies were answered before, and none now. `TestBridgeThatTellsOfItsConnectionsMakesNoHabit` is at the cause. A slow topic loses a message that comes in those 3 s.
We first kept the notices on a second connection, and made each message wait for them. That would have lost the second of two quick messages, so they now come on the main one.

## Options that we rejected for the backlog

We built none of these. Sending an unsubscription in place of a ping would satisfy the mock, but we expect a broker that answers pings ahead of its queue to answer that so too.
Stopping the date while messages follow each answer closely would blind any busy broker. Publishing a marker needs a right that users have not given.

## What remains

- The first name seen at a place may be the wrong one. A list with no names cannot be checked, nor can a bare `id` outside a list, which often numbers messages.
- A quality of 0 is believed beside a value other than 0, until that mark has said good in another way at that broker. A sound OPC UA gateway sends the same bytes.
- A bridge's copy that comes within a heartbeat of the last message is believed. A steady publisher sends the same bytes.
- A backlog shows only once a sampled message is overdue, and not at all if payloads repeat.

## An attempt at a lone 0 beside another value

We tried believing a quality of 0 only once some value beside it had moved. That cured both forms in `TestKnownBugPlainMessageThatTellsTooLittleIsBelieved`, and refused six sound rows of the tests of qualities.
Among them were a steady value, a feeder that is switched off, and an idle feeder beside a loaded one. Nothing would ever end that for a gateway of set points or switches whose 0 is good, as in OPC UA. So it was left out.

That gateway and a classic one with a lost meter both repeat `{"v": 480, "quality": 0}`, and a plain topic cannot be asked for more.

## A counter called `serial` passed for a name

A tester of the connectors found that a lone meter stayed unknown if its `serial` counted updates, as that of a first-generation Shelly does.

A Shelly's status is now known by its `has_update` and `mac`, and the `mac` is compared in place of the `serial`. Two rows of `TestFieldGivesOnlyItsOwnGoodValue` failed before.

Any other counter of that name still needs `names=ignore`, and the manual now says so. Excusing every `serial` beside a `mac` was argued, not run: a gateway that numbers its meters 1 and 2 would then give one meter's value for the other.
