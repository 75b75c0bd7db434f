// Package station is the field side of the protocol. A station relays its sensors' reports,
// hears their signals, and vouches for their promises. It does no I/O and reads no clock.
//
// # Choosing a server
//
// A process ranks the servers by a hash, so that processes spread evenly over them, and pings an idle link every 3 s.
// It leaves its server, or returns to it, by these rules.
//
//   - The link closes, its server stops serving, or another server calls it over: It moves at once. If its frames may only be in a
//     queue, it first pings the caller.
//   - Acknowledgements are 30 ms later than usual: It pings its server, then all of them, and then each in turn. It moves to one that is
//     much quicker. It stays while its link is working through a long queue, or if the spare's answer has been in one too. It leaves a
//     narrow link that still brings orders only after a second without an answer.
//   - A ping has had no answer for 10 s: It dials that link again.
//   - Its server's round trip to a majority is over twice another server's, and 40 ms longer: It moves to another, if one answers.
//   - It is away from its first choice: It tries that server again after 4 to 8 s. The wait doubles with each try, up to 20 minutes,
//     because a link that is still poor may answer one ping well.
//
// After a move, the process resends what was not acknowledged. If that is over a second old, and takes more bytes than a snapshot, it sends
// a snapshot instead. On a terse link, that age is 2.5 s.
//
// A server protects itself from a crowd in two ways. It greets up to 1,024 connections at a time, and makes room by closing one that has
// been silent for a second. And once it has over about 10,000 messages a second, it names a gap that each process must leave between
// messages. A process then also waits for each answer. The gap is 0.2 ms for each busy link, up to 160 ms.
//
// # A narrow link
//
//   - A link that has owed an answer for 250 ms, and for longer than usual, is given a message only every 25 ms. A second later it is
//     given none until it answers.
//   - A server that finds a queue of 100 ms names a gap, and says how long the queue is. The process then waits for the answer to each message,
//     unless the link is so long that none could have come yet. So a message takes all that has gathered, and a queue holds one of each process.
//   - If the queue has passed 250 ms, the process also cuts its messages to what keeps it at 70 ms. Its stations go first in a fixed order, and
//     an eighth of each message goes round them all. The servers are told, so that they do not take the steady queue for the link's own delay.
//     If the least messages leave the delay long, it tries larger ones, and goes back only if they lengthen it.
//
// # When a sample was read
//
// So that a server can tell which sample was current, the station says three things about each sensor that has reported.
//
//   - Its lateness is the longest that the last sample may stay the latest once a new period has begun. The station raises it with the
//     first evidence that breaks it, and lowers it after eight reads that are well inside it. So a steady line spends no bytes on it.
//   - Its earliness is the longest before its period that a recent sample was measured, going by the sample's timestamp. It is sent with
//     the lateness, and sampled_after needs it.
//   - A vouch or a probe's reply may mark it as unread, which says until when the device had not been asked in this period. A probe of
//     such a device is answered at once, with the sample before.
//
// If a server needs a device that the last vouch left out, it asks again, about once for each read on that device's line.
//
// A read on demand allows for rounding by giving an earlier time, so that its rate widens it more. Its margin says by how much, and
// sampled_after leaves that out of its age. A server that skips the margin gives the same interval, but waits longer for a new sample.
//
// # Telling the time
//
// A process echoes the server's clock, and tells its own. From that round trip, the server bounds each station's clock. It allows for
// that clock having stood still between two frames.
//
// Each process tells a hash of its kernel's boot id, by which a lone server recognises its own machine. A query about only that machine's
// stations does not wait for a distant witness, unless it has linked or on-demand sensors, or gives an age_ms. The server tells such
// a process of each stop that its witness proves, so that a sensor's move during the stop does not count against its max_rate. The
// process waits 2 s for that before it marks a rate as broken.
//
// A new process cannot speak for the time before it was first heard. It becomes a witness once an older one has spoken for that time. If
// none can, the server relates all the clocks anew, which takes a round trip or two.
//
// # Rows
//
// Once bands have cost about two contacts a sensor more than readings would have, the station sends rows. They leave out sensors that no
// question has needed. A link that takes over a second to answer starts with rows. A station that sends rows tries bands again from time
// to time, and may spend a sixteenth of the rows' bytes on that.
//
// # Terse links
//
//   - A push waits for its station's vouch, if one is due for that sample. It waits until 85 ms into the sample at the most, or an
//     eighth of the period if that is less.
//   - A frame that holds only a vouch or replies to probes is acknowledged with the link's next message, or after 1.5 s. Pushes are
//     still acknowledged at once.
//   - After such a frame, the process asks TCP whether it has arrived. If it has not, the process looks for another server as quickly as
//     it would on an ordinary link.
//
// # Partitions
//
// A process keeps a generation, and a link in use, for each partition that has some of its stations.
//
//   - A server greets a new link for partition 0. The process then pings it for each other partition that it needs.
//   - A server that does not hold a partition says so in its answer. If it later comes to hold that partition, it greets the link for
//     it.
//   - A hello or a frame from a station of another partition is answered with a redirection. The station says hello there. It first
//     drops its sensors, unless they are simulated.
//   - If no server serves a partition, and one says that the site no longer has it, its stations go back to partition 0.
//
// # Witnesses
//
// The server in use sends a new witness as soon as a change is committed, even to an idle process. During a long run of changes it sends
// one each second. The process shows it to the other servers. A running cluster will not pass a witness's generation of 2^45 or more,
// unless one of its own keys signed that witness.
package station
