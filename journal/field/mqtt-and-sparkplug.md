# MQTT and Sparkplug B

Utilities already have their values in brokers. A feeder could bridge them, but it would have to get retained messages, queues and Sparkplug's sequence right by itself.
The comment of `internal/field/mqtt` lists what a broker and a node may do.

## Which library

| option | why, or why not |
| --- | --- |
| Paho's whole client | It owns the socket, the timers and the pings. It cannot run in the simulation, and does not tell where a ping's answer falls among the messages. |
| Paho's `packets`, under our own session | Chosen. A subscriber at QoS 0 sends only five kinds of packet. We cut the stream ourselves, so that one huge retained message is skipped and does not end every connection. |
| Generated code for Sparkplug's payload | It builds every metric of a message at once, which can take many times the message's bytes. We need about twenty fields, and read them with `protowire`. |

Only the second was built. Eclipse Tahu's client is the independent encoder in the tests.

## Dating a message

A broker writes to a client in order. So a message that comes after the answer to a ping was read by the broker after that ping left. That covers the network, the broker's queue for us and our own pauses, with no clock but ours.

It does not cover the broker's own pause, in which messages wait unread in its publishers' sockets. We stopped a real Mosquitto, published 20,000 messages, and woke it. It answered our pings while it worked through them.

| pause | true age of the last value | age given, with no time to catch up | age given now |
| --- | --- | --- | --- |
| 1 s | 4.0 s | 3.0 s | 4.1 s |
| 3 s | 6.0 s | 3.0 s | 6.1 s |
| 8 s, in which the station connects again | 13.0 s | 13.3 s | 13.3 s |

These are the seeds of 150 that fail with each rule taken out in turn. With all of them, 2,000 seeds pass.

| rule | seeds that fail without it |
| --- | --- |
| A plain message that is stamped earlier than the last is ignored. | 89 |
| A retained message with no timestamp is ignored. | 87 |
| A sample waits until the connections have been drained. | 77 |
| A message is dated by the pings, and not by its arrival. | 42 |
| A bad message leaves the date of the last value alone. Otherwise a late value inherits the newer date. | 15 |
| A node's timestamps are used. | 10 |
| A gap in the sequence ends a node's values. | 3 |
| So does a new connection, although the sequence may seem unbroken. | 1 |
| A new connection waits a second before it subscribes. | 1 |
| A node's timestamps may not go back. | 0 |
| A broker is given time to catch up. | 0 |

The last two have tests of their own. The simulated broker catches up too quickly to show the second.

## Choices

- **A gap puts a node's sensors at their limits at once.** Letting them stand for their heartbeat is allowed, but the station then knows that it has missed a change. Waiting for a reordered message would suit a clustered broker, and was not built.
- **A timestamp can only make a value older.** A wrong clock then mostly refuses. One that is over a second ahead is refused outright, since it would otherwise block the true values that follow it.
- **Passwords are kept by host.** With one file for each user, as OPC UA has, an edit of the inventory could send a password to any host with a public certificate.
- **Each topic has its own subscription.** A wildcard would start sooner, but would bring every topic below it, and needs wider rights.

## Wrong guesses

- **A pause shows as a late answer.** It may begin just after one answer and end just after the next ping. We first had two rules, one for each case, and a search over all pauses and phases found a hole between them at 170 ms.
  One rule replaced both: the broker may have been paused ever since its last answer.
- **Each late answer should put the date off again.** If every answer was late, the date then stood still. Now a date waits only for the stalls that came before it.
  We found that while asking why 100,000 topics a second were all refused. They still are on busy cores, where the station spent 20 s of a 30 s run waiting for a core.
- **A birth can be asked for as soon as a sensor is added.** It was then dated from a ping before the sensor was taken up, did not count, and was asked for again. Following the guide showed that in the log.

## Two wrong answers that a tester found

The simulation had missed both. Its publishers stamped in milliseconds, its nodes stamped a payload when they queued it, and no check said that a replaced value must stay replaced.
With those added, the old rules fail 26 seeds of 150. The new ones pass, and answer 13,909 of about 51,000 queries where the old answered 13,930.

- **A retained value came back after a reconnection,** although a will or a value with the same timestamp had replaced it. We had let the order of arrival break ties, but a retained message arrives again at every subscription.
  Now a retained message wins no tie, and after a will it must be stamped later than the will came. Ignoring every tie would have hidden a real change within one second.
- **A queued Sparkplug message renewed the other metrics as of its arrival.** We had trusted the payload's timestamp, which may be missing or be the time of sending. Births and a device's death had the same hole.
  One date now serves the whole message: the newest timestamp of any metric since the birth, or the payload's if that is earlier. The oldest would be needlessly early, since a birth may give each metric's last change.
  A birth with only old timestamps looks like a queued one, so it now waits for the next message.

## A clock that is ahead

A station uses only values that were measured after it took the sensor up. We took timestamps at their word, although the manual lets a publisher's clock be 100 ms ahead.
On real processes, with a clock 95 ms ahead, 8 of 200 topics went from 90 or `offline` back to a retained 10 when they moved to another station.
A Sparkplug birth was dated too late in the same way, and a retained value could seem newer than the will that followed it. A feeder gives an age, so no second clock is involved.

Now every timestamp is judged against the latest time that a publisher's clock may show. A margin at the taking up alone would have left the will, and would have delayed feeders too.
The price is that a stamped value may seem up to 100 ms older. A birth is asked for no sooner than 200 ms after a sensor list, so that it counts even if the node's clock is behind.

The simulation had no skew, and forgave a date that was 100 ms late. With skew, and no such allowance for stamped values, the old rule fails 61 seeds of 150 and the new one none.
Without skew, 14,370 of about 51,000 queries are answered, where 13,865 were. We did not look into why that rose.

## No value from a retained message

That was the second mend of retained messages, and it left a third hole. A retained 10 and an unretained 90 are published after a station takes a sensor up, but before its subscription takes effect.
The station then gets only the 10, which is recent enough to count. At a new site's first start, the two could be of any age within the heartbeat. We first wrote this down as an assumption.

Each mend had asked whether a retained message was recent. That was the wrong question, since no timestamp can show that nothing has followed it.

| option | why, or why not |
| --- | --- |
| A retained message never gives a value. | Chosen. It deletes the rule for ties, the time of the last will, the subscribing again for a retained message, and the wait before subscribing. |
| A source may declare that its publisher retains everything. | It would keep all those rules for a small gain. A value counts only if it was measured after the take-up, so a retained one helped only at a first start and after a lost connection. |
| A lost connection also ends a topic's value, as it does a node's. | A meter that publishes every 15 minutes would be unknown for that long after each reset. A value is promised to stand for its heartbeat, and a broker may drop a message on a sound connection too. |
| A retained message is ignored altogether. | After a reconnection, the station would go on answering 10 although it had just been sent a later 90. So one that differs, and is not stamped earlier, takes the value back. |

The simulation had no check for a value that was replaced unseen. With one, the old rule fails 99 seeds of 150, and the new one none. The old rule also fails against Mosquitto.
Of about 51,200 queries, 13,813 are now answered, where 14,370 were. With skew, 11,656 of about 44,200 are, where 11,713 were. `bracket check` must now wait for a topic's next message.

This also narrows what is assumed of a publisher's clock. A live message is never dated later than the broker got it, so a clock that is ahead now matters only for a message that was queued or sent again.

Seeds 1000 to 2999 were then run with and without skew. One run failed, seed 1787 with skew, and it fails in the same way on the old rule.
A Sparkplug node was born, and the broker lost both its next message and the second birth that the station had asked for. So message 1 of the new life seemed to follow the first birth.
That is the stated assumption that a loss leaves a gap, since a data message does not say which birth it follows. We left the check as it is.
Distrusting a node from each request until its next birth would cover this seed, but not a birth that nobody asked for, and would blind a node that ignores requests. We did not build it.

## Speed

A message takes 1.1 µs from bytes to value, or 4.3 µs as JSON with a timestamp (`BenchmarkMessageToValue`). [Performance](../../docs/performance.md) has whole sites.
At 100,000 topics a second Mosquitto itself is near the end of its one core, so we did not tune the parsing. Moving that off the station's one goroutine would be the next step.

## Left

- MQTT 5, WebSockets, Sparkplug's templates and its primary host.
- A user's name may hold only what a file's name safely can, which rules out some cloud brokers' logins.
- A station that loses all its sensors, or is displaced, keeps its subscriptions until it gets another list.
