// Package mqtt subscribes to brokers, and gives a feed.Sampler the values of plain topics and of Sparkplug B nodes.
// It speaks MQTT 3.1.1, with clean sessions and at QoS 0, so no broker keeps a queue for it. It does no I/O, and is told the time.
//
// # What a broker may do
//
// Replies stay true if a broker, or the network on the way to it, does any of these at any time:
//
//   - It refuses a connection or a subscription, closes, even for that, restarts, or falls silent for good.
//   - It pauses or is held up for any time, and then delivers all that has waited, in pieces of any size.
//   - It drops messages, or gives a retained one of any age, which others may have followed. It need not mark that.
//   - It leaves a listener's mount point before each topic.
//   - It lets one topic overtake another, or repeats a Sparkplug message that has a timestamp.
//   - It sends a message of any size, or to a topic that was not asked for. That harms no other topic.
//   - It sends what is not MQTT. That ends the connection.
//
// # What a publisher may do
//
//   - It publishes anything at all, at any pace, or stops without a word.
//   - If its messages tell their time, it publishes them late, again or out of order.
//
// # What an edge node may do
//
//   - It is born at any time, with other metrics, types or aliases than before. So is a device behind it.
//   - It gives the metrics of a birth timestamps of any age. If it stamps them, any of its births may come again.
//   - It dies, and its will comes at once, late, after its next birth, or never.
//   - It ignores a request for a birth, skips or repeats a number of its sequence, or sends what it queued while it was cut off.
//   - If it stamps its metrics, it stamps each payload as that is made, as it is sent, or not at all.
//   - It sends a metric's changes late or out of order, with their true timestamps.
//   - It sends historical values, nulls and bad qualities, and compresses any payload.
//
// # What is taken on trust
//
//   - Each fact that a source states. That turns off the guesses which stood in for it.
//   - A message that tells no time reached the broker promptly, once, and in order. Queues of publishers and bridges cannot be seen.
//     Unless its source states that, one that follows a silence is checked against what the broker has retained, and against its topic's pace.
//   - A Sparkplug payload whose metrics tell no time was stamped when it was made, unless the source has stamps=use.
//   - A broker's answer to a ping overtakes no message, except while it catches up after a stall. That takes no longer than the stall did, and at most a second.
//     A lookout checks that while a connection is busy with messages that nothing else dates.
//   - A clock that stamps messages agrees with the station's to within maxSkew. Only one that is over a second ahead is noticed.
//   - A birth has the values that held when it was made.
//   - A node reports each change beyond its deadband no later than it has lately reported others of that metric or device, and tells of a device that it has lost.
//   - Lost messages leave a gap in their node's sequence. A loss of just 256, or of a birth and just as many as had followed the last, leaves none.
//     That does harm for at most auditEvery, if the node can be asked for a birth. A break in its pace, or another node's gap, brings that forward.
//
// # Plain topics
//
//   - A retained message, which the broker had stored: It gives no value, since it may have been replaced. If it differs from the
//     station's value, the sensor is unknown until the next one.
//   - null, a bad quality, text such as offline, or an empty payload: The sensor is unknown until the next value. That holds with any
//     timestamp, since a last will has an old one, and for a mark beside the place of a value that is left out.
//   - A message with the object that should hold the value, but not the value: The sensor is unknown until the next value, since a
//     zero may have been left out. omission.go has the exceptions.
//   - Any other message that lacks the value, or is stamped earlier than the last: It is ignored.
//   - A timestamp that is missing, unreadable, or over a second in the future: The sensor is unknown until the next value.
//   - The connection to the broker is lost: The sensor is unknown until the next value.
//
// A source with neither time nor prompt_delivery gets some rough checks instead. It may ignore a retained message that follows a long
// silence, and a busy one takes a second connection.
//
// If two sources of a process reach one value by different paths, only the one that chooses more names gets it.
//
// # Marks of quality
//
// The station looks for a mark beside the value, and in each object that holds it. Letter case, _ and - do not count in a mark's name,
// and it may begin with the value's own name, as load_quality does. One bad mark is enough. If a source states its quality, the other
// marks still count, except for numeric qualities. A value is not used in these cases:
//
//   - Any of those below: It begins with bad, uncertain, invalid, questionable, stale, offline, disconnected, not connected,
//     unavailable, timeout, error, fault or fail.
//   - q: It is false or no. A number is taken for reactive power, so state a q that is a code.
//   - valid, isValid, good, isGood, online, connected: It is false, no, 0, null or empty.
//   - validity: It is false, no, null, empty, or any number but 0.
//   - status, statusCode: It is an OPC UA code for bad or uncertain.
//   - quality, qual, qualityCode, opcQuality, dataQuality: It is false, no, null, empty, or any number.
//
// # Sparkplug messages
//
//   - Any message in sequence: It renews the heartbeat of every metric of the node and of its living devices, as of the newest timestamp
//     on any metric.
//   - A change that is sent later than it was measured: More may be on their way, so its device's metrics are renewed only as of that
//     much earlier.
//   - A gap in the sequence, an unreadable payload, an undeclared alias, a payload stamped out of order, or the loss of the broker: All
//     the node's sensors are unknown until its next birth.
//   - The death of a node or a device: Its sensors are unknown until its next birth.
//   - A null, a Quality other than 192, a timestamp that goes back or lies in the future, or history that is newer than the value: That
//     sensor is unknown until its next value.
//   - A birth with no new timestamp, or data with its birth's own timestamp: It may be left over from an earlier life, so it counts only
//     once a later message has followed in sequence.
//   - A retained message, or older history: It is ignored.
//
// A node that does not answer a request for a birth is asked less often, down to twice a minute.
//
// # Connections
//
//   - If two names or ports at one IP address have a topic in common, the station briefly makes a second connection to each, to see
//     whether they are one broker.
//   - If a broker ends the connection over a forbidden topic, the station leaves that topic out, and tries it again every 10 s.
//   - RabbitMQ turns each dot in a topic into a slash. The station allows for that, except in the names of Sparkplug groups, nodes and
//     devices.
//   - If the broker is silent for the station's --wait, the station connects again, at least every 4 s.
package mqtt
