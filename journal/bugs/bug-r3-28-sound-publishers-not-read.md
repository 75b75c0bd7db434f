# Sound publishers were not read

The checks of brokers, and of what people have met with real ones, found nine forms. A check of edits under load found the last.

| how it showed | cause | fix |
| --- | --- | --- |
| A gateway with a lag of 1 s was never known. | A change stamped before its birth dropped the whole node. | Only that metric waits for its next change. |
| Two stations kept a node in doubt. | Both asked at once, each time. | Another host's request serves for ours, and hosts that share a node ask at random pings. |
| A well-stamped birth was taken for a copy. | It was compared with a device's faster clock. | One metric that bears out the payload's timestamp is enough. |
| A node that omits `seq` 0 was never read. | A missing number was a gap. | It is 0. |
| Clocks that were set back together blinded a broker. | Timestamps from before were kept. | Those in the future are forgotten. |
| A compressed birth stalled the station. | Each metric was formatted for a digest. | That digest is gone. |
| Silent nodes took every request for a birth. | Each round began at the top. | It goes on from where it stopped. |
| One forbidden topic blinded its broker. | The broker closed each connection that asked for it. | Suspect filters are tried on a connection of their own (`trial.go`), and so are requests for births (`errand.go`). |
| RabbitMQ's topics were called silent. | It turns dots into slashes. | The station allows for that, and reports any other stray topic. |
| After many quick edits, a new metric was unknown for 25 s. | Each edit's request lengthened the wait for the next. | A node that has answered is asked again within a second. |

The tests are in `mqtt/node_test.go` and `mqtt/broker_test.go`. `TestSoundNodesAreAnsweredBesideAnotherStation` demands answers from lagging, coarse and old-stamped nodes that lose a message.

A forbidden topic costs a connection every 10 s.

## Two faults that came with these fixes

A tester found that two stations asked a silent node for its birth once a second, for ever. Each took the other's request for a new need, and began its back-off again.
Every host's request now lengthens the same wait, unless this station needed no birth. `TestStationsThatShareANodeAskItLessAndLessOften` counted 128 requests in 150 s before the fix, and allows 6.
It also covers a node that answers with births which cannot be used.

A reader saw that the rule about unknown aliases blinds a node whose encoder leaves out alias 0. A value with neither name nor alias now belongs to the birth's only metric without an alias.
It is ignored if no sensor reads any such metric. It is still a gap if it could be either of two, or if the birth spelt out a 0. The test is `TestNodeMayLeaveOutAliasZero`.

## What remains

- A metric stays unknown if every birth is followed by a different value that is stamped before it, and by no later one. Nothing shows which is the newer. The first draft of the search had such a node by accident.
