// Package wire is the messages between sensors, stations and servers, and their encoding.
//
// # A station's life on the link
//
//  1. Its process says hello, with a digest of the sensors that it believes the station has.
//  2. The server gives it a higher incarnation, and the list of sensors if the digest differs.
//  3. The station sends a snapshot of every sensor's promise and health. That replaces what the servers knew, except that a silent sensor
//     stays silent until it is heard.
//  4. It then numbers its frames, and keeps each until a majority of the servers holds it.
//
// A frame with an unknown sensor or an impossible time harms only its own station, whose sensors stand at their limits until its next snapshot.
//
// # Changing a link
//
// A site runs two releases at once while it is upgraded. So on the field link and between servers, an older program must either skip a
// change or be shut out by a new level.
//
// An older reader drops what it does not know, even from a frame that it passes on. So an addition needs no level only if replies stay
// true without it, and its zero value means "not told". A new value of an enumeration, a new meaning and a removal all need one.
//
//   - A field between servers, or in a preamble or a list of sensors: Append it to its struct, and run go generate. Never insert or
//     reorder fields, or change a type.
//   - A field of an Up, a Down, a Frame or an Order: Append it to that type's list in additions.go.
//   - A message: Append a pointer to node.Message or to a call's envelope, or add a messageKind in package cluster or a noticeKind in
//     package fieldlink.
//   - Another kind of traffic between servers: Open a stream with peer.Typed, declare its structs with msgp:vartuple, and give the
//     message to linktest.Check.
//
// A forwarded change must never be skipped in part, so it goes in an operation, a URL parameter or a JSON field, which an older leader
// refuses, and not in rpc.Call. A new field may count towards a digest only where it is not zero. An entry of the log must do the same
// on every server, and what is stored must open in the older release.
//
// To add a level, raise Highest in Supported. Always read the new form, but send or store it only once the registry's LevelInForce has
// reached that level. On a field link check its preamble too, since an older link stays open for up to a second. A field process learns
// the level when it connects, so add to Down if it must act sooner. To delete the old form in a later release, raise Lowest.
//
// After an addition, the tests fail until testdata/links has a new recording. Leave the older ones, which stand for older releases.
//
//	RECORD_LINKS=1 go test ./internal/... -run 'PassBetweenReleases|RecordedConnections'
package wire
