// Package iec104 reads RTUs over IEC 60870-5-104.
//
// The hard part is to know that a reply is no older than its reading. An RTU, with its gateway, is taken to
//
//   - reply to a request at most once, however late, and on any later connection;
//   - keep the order of its interrogations, and of its reads, and end no interrogation before an earlier read;
//   - confirm and refuse either at once or in turn, and serve, refuse or ignore the interrogation of a group;
//   - give a frame the originator address of its request, of the latest request, its own, or 0;
//   - repeat its last reply on a new connection;
//   - pass on the replies to other masters, whose interrogations it confirms at once;
//   - queue interrogations that overlap, or restart them.
//
// So each request is a debt in a ledger, which is stored before the request leaves. A reply counts if the earliest debt that it fits
// is of the reading in hand. With k owed, asking k+1 times is therefore always safe. But the debts then stay, and so a reading
// in doubt first sends a marker: the interrogation of another group, whose termination ends every earlier debt.
//
// Another master's reply may be on its way unseen. So an RTU that numbers nothing gets a marker before each interrogation, if its line
// has the time. Even its refusal follows every earlier confirmation. An RTU that does not answer markers is interrogated twice instead.
// Once another master has been seen, it is also sent a read of no object first, if it refuses those.
// With any RTU, a frame that does not acknowledge our request is no reply to it.
//
// Those last ways are guesses, so a source must do one of two things. With proof=required, the marker is never skipped, and a reply
// that neither a marker nor a number vouches for is dropped. With sole_master, only doubt about our own requests calls for a marker.
//
// An RTU that serves no group needs two assumptions more. What no ledger lists on a new connection comes within Options.Wait.
// And a reply's number is true unless a second reply has it within that time.
//
// The type account makes all these decisions, and model_test.go searches them against the list above.
//
// # Backing off
//
// An RTU that serves no group and numbers no reply gains a debt with each try that it misses. So once it has been read,
// and then misses three replies in a row, the time between tries doubles. One that closes the connection when it is sent a marker
// is read on the next connection as if it ignored markers. After three such closings it is sent one only rarely.
//
// If an RTU refuses or drops an interrogation that follows another too soon, the station learns to pause between them.
//
// # An RTU that serves no group
//
// Such an RTU costs more when a reading is in doubt:
//
//   - If it repeats the originator address, the station waits for Options.Wait on its first connection, and after each missing reply. It
//     waits twice as long if another master is answered meanwhile.
//   - If it does not, and its sources have ask=read or a group, the station waits between 1 s and Options.Wait on each new connection.
//     It makes a full interrogation after each missing reply.
//   - If it does not, and it is interrogated in full, the station waits in the same way. Each lost reply also adds one request to every
//     later reading, and after about 60 the sensors are unknown.
//
// The guesses against another master also begin under sole_master, if the station sees one all the same.
package iec104
