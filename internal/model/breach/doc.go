// Package breach describes the ways in which sensors have broken what the inventory declares: a reading outside the
// limits, or a change faster than the max_rate. They are the only evidence that is kept in the replicated log, since
// a station that is out of reach cannot tell of them again, and a server that forgot one would give wrong answers.
//
// Any server may propose an amendment, and it may commit late or twice. So amendments state facts about places in a
// station's frames, which stay true, and never "set this entry".
//
// # The life of a breach
//
//  1. Each server that sees a breach widens the sensor at once. After a jump, it puts the sensor at its limits. After a reading outside
//     them, it opens the limits on that side.
//  2. The registry's leader adds the breaches that it has seen to the log, in batches. Any other server sends the leader those that are
//     still missing after 0.3 s.
//  3. The committed change is announced in a stream. Once that announcement is stable, replies show the breach, and the sensor's push is
//     acknowledged.
//  4. When the sensor reads inside its limits again, that is logged in the same way, within about 0.5 s. Both entries name a frame of
//     the station, so a late entry of this kind cannot remove a newer breach.
//
// An edit that narrows a sensor's limits logs the old ones in the same entry, like a breach that only a value under the new version ends.
// So nobody need remember where the sensor last was.
//
// A server can also know of a breach without a frame. Its old disk may hold one that the log has lost, or a leader of level 1 may have
// narrowed limits without logging the old ones. The server then tells all the others at once, and they open those limits until the log
// has the breach. A server that starts copies such breaches along with the evidence.
//
// It is the station that finds a real device's jump, by comparing each good value with the last. Its process remembers that value through
// edits, moves between its stations and renewals, because replies may show both sides of a jump. An edit of the sensor's source, max_rate
// or period_ms begins a new comparison. When another process takes the sensor over, the servers compare its first value with their last
// evidence.
//
// A value also seems to jump when its station's machine has been paused. So the station first compares its clock with a server's, and the
// rate is not used meanwhile. If a pause explains the jump, nothing is stored, and the rate is used again: at once for a sensor that is
// read on demand, and after 10 s for any other. This needs a server that the station had used, and that ran through the pause.
//
// While a reading keeps rising, the log takes a bound that is twice as far outside the limits, so that it need not take every sample.
// Replies still give the latest reading. For a sensor that is read on demand, they add what its max_rate allows in the read's age, two
// periods and 5 s.
//
// # When the log cannot take one
//
// A server that rejoins adds the breaches that only its own log has, unless the cluster has seen them end. Until the cluster has stored
// them, it keeps a copy in the file recalled-breaches in its --data folder. Its old log is not replaced before that copy is safe. A
// breach that the log cannot take within 0.4 s goes into that file too. On a full disk it goes into the name of an empty file,
// unlogged-.... So does a logged breach that this server's own log has no room for. Those names are links to the file unlogged, since a
// full disk may take no new file. Once it takes no more names, breaches overwrite the file unlogged.spare. That is made in advance, with
// room for two breaches a sensor and 131,072 at most, which take 32 MiB. A full disk that copies on write, such as ZFS, may refuse even
// that. If the copy is damaged, the server takes part in no founding. It rejoins once the others have a leader, and sets the file aside.
// A lone server refuses to start.
package breach
