# An old or dead Sparkplug value seemed fresh

The checks of brokers, of real gateways' habits and of the journal's own admissions found eight forms. One was also a known issue.

| how it showed | cause | fix |
| --- | --- | --- |
| A device that was 10 s behind passed for current. | Any message renewed every metric up to the node's newest timestamp. | Each metric and device has a lateness, which is taken off its renewals (`lateness.go`). |
| Of two changes 80 ms apart, the older stood. | A tolerance for payloads was applied to values. | Any change that goes back makes that metric unknown. |
| Deaths were ignored, in two ways. | Any other `bdSeq` was taken for an earlier connection's. | Every death counts until the node is heard to outlive it (`will.go`). |
| A value under an unknown alias renewed the old one. | It looked like a metric that nobody reads. | It counts as a gap. |
| A restarted station believed an old birth. | Any first timestamp was news. | A birth must be stamped after the subscription. |
| Copies of births were believed, in two ways. | Equal births could stand for each other. | That shortcut is gone. A birth that is no news must be the only one before the next news (`sequence.go`). |
| A copy of data from the future became news. | Only births' future timestamps were remembered. | The digests of all such messages are, up to 256. |

Payloads' timestamps now order messages, also refused ones. The station counts every host's requests against the births that come, and asks for a birth every ten minutes.

The tests are in `mqtt/node_test.go` and `nodeCases`. The simulation has four new searches, in `conforming_test.go`. These are the failures in seeds 900000 to 900499.

| searches | old code | new code |
| --- | --- | --- |
| Late changes, beside another station | 226 | 2 |
| Answers owed to sound nodes | 329 | 0 |
| Two with conforming nodes | 4 | 1 |
| The four earlier ones with brokers | 6 | 5 |

We traced those eight. Six are births that were lost with no gap, or whose gap a copy filled. Two are a single bad sample just after a birth.

## What we changed in the prototype

The prototype trusted a payload's timestamp alone to make a birth new, and so believed an old birth that was stamped again. We kept the need for a new metric timestamp, and that fault stays in the simulation.

Its seed 500842 gave 77 wrong replies. A station restarted, and subscribed between a true birth and a bridge's copy of one from 0.4 s before. So a station that can ask allows no earlier timestamp than its subscription, less the clocks' skew.

It also dropped a whole node at each doubt. A doubt now only stops renewals, and takes back a value that is contradicted. So an audit seldom costs an answer, and a node that ignores requests is read again after three.

## Wrong guesses

- One flushed queue made a metric seem 3 s late for a minute, which refused `sampled_after`. A prompt change now ends a backlog.
- One historical value made its whole device seem a minute late, which the test with the Tahu client showed. History, and anything from before the birth, no longer counts for a device.
- A request that was lost long ago still counted as owed, and caused a needless birth. A later request from any host now takes its place.
- A change with the same timestamp as its birth can be the older, if the node stamps whole seconds and lags.

## Cost

Each node sends a birth every 7.5 to 10 minutes, unless its sources say `rebirth=needed`. A changing metric whose timestamps lag, or are in whole seconds, can be unknown for about a second after each. A late will costs one message or birth. A node whose births have no new metric timestamp is not renewed after two births in a row, until it has been asked again.

## Signs of a loss with no gap

The second reader named two, and `mqtt/losses_test.go` failed for each.

- A silence that could hide a birth and the messages after it is doubted until a birth comes (`rhythm.go`). At first that took a node's pause between scans for a loss, as a tester found. A node must now have been watched for three times as long.
- Another node's gap near a birth brings the audit forward (`recheck.go`). While gaps keep coming, the first data is doubted too, for three births at most.

We did not try a jump in an aliased metric. A birth that is lost alone, with no other sign, is still believed.

The nine searches then ran on several ranges of 2,000 new seeds. Their other failures had these causes, and each has a test in package mqtt that failed first.

| seed | how it showed | cause |
| --- | --- | --- |
| 9400541 | A late metric was dated too new. | Its lateness was counted from when a queued message was sent. |
| 9400512 | A value inherited a later date. | An empty birth in a backlog was dated by the pings. |
| 9600635 | An old value was renewed after a move. | A birth from the old subscription was kept, and the next fell between the two. |
| 9700804 | A copy of a birth was believed. | A historical message took the number that would have exposed it. |
| 9400384 | A node with a coarse clock stayed unknown. | Its births tied with its data, and were asked for at even gaps. |
| 9400496 | Two stations kept a node unknown. | An old delay between requests was kept, and they asked at once. |

Our first cure for the tie believed a birth that its own data had overtaken (seed 9400225).

| failed runs in 18,000 | before | after, on other seeds |
| --- | --- | --- |
| A loss with no gap | 20 | 12 |
| A sound sensor was unknown just after a birth | 5 | 3 |
| Other causes | 9 | 0 |

Seed 9601252 showed another open form: one change that is queued for under a second ages its device's values for a minute.

## A birth that is lost early

A silence counted only once its node had been watched for three times as long. It now also counts if it breaks an even pace of six messages and 3 s. `TestEarlySilenceThatCouldHideABirthRenewsNothing` failed before.

We first doubted any such silence after 2 s of data. That brought back `pause-between-scans-is-taken-for-a-loss`, with 93 answers of 115. These are the extra births of sound nodes in their first five minutes, as a mean of 30 runs:

| node | before | after any 2 s | after an even pace |
| --- | --- | --- | --- |
| random gaps of 1 s | 0.03 | 0.17 | 0.03 |
| random gaps of 10 s | 0 | 1.5 | 0 |
| five messages, then a pause | 0 | 3 | 0 |
| two timers | 0 | 0.6 | 0 |

A node whose scans are even and longer than 3 s is asked for one birth, at its first pause. A loss among a node's first five messages, or before an uneven node has been watched for long, still shows nothing.

## What remains

- A metric's first delay looks like steadiness, and a birth may only repeat a gateway's cache. A steady device sends the same bytes.
- A loss can still leave no gap, or a copy fill it. That now lasts ten minutes at most, if the node obeys requests.
- With `rebirth=wait`, a birth with a new payload timestamp is believed at the next news, unless its metrics' timestamps go back.
