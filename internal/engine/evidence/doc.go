// Package evidence is what a server can prove: for each sensor and recent sample, an interval that holds its value.
// It also keeps what has been asked of the field and is still on its way.
//
// The invariant: silence proves nothing. A promise becomes evidence only for the samples that a vouch covers, and
// evidence is about numbered samples, so it never goes stale. It only stops being about the present.
//
// # Changing the store
//
// Other packages read it through accessors and views, and change it only through its methods. Inside it, a sensor's evidence and health
// change only in Store.write, which refreshes what repeats them. A change that a reader must come back for also needs a revision.
// The build tag "invariants" checks both at each tick.
//
// # Kinds of sensor
//
// A band ends at the first sample outside it. One signal therefore proves the earlier samples too, and a lost signal is made good by the
// next. Two kinds of sensor give their evidence differently.
//
//   - A sensor that is read on demand has no band. A real one has no samples of its own either, so the code counts its time in samples
//     of one millisecond.
//     Its read is kept as an interval about the middle of the time in which the value can have been true. One request to a device may
//     read several sensors, so the planner chooses among requests. One server reads ahead for recurring questions.
//   - A fed sensor's readings and bands are widened by its deadband as they become evidence. Every aggregate therefore allows for the
//     deadband in the same way.
//
// # Which sample is current
//
// A reply must be true at one instant, so a server needs to know which sample each station had reached by then. It relates its own clock
// to each station's by timing round trips, and allows the two to drift by 0.1%. The timings ride on messages that are sent anyway, and no
// wall clock is read for them. A station also says when it reads its real devices. If either of two samples may have been current, the
// server uses an interval that covers both.
//
// A clock can also stand still, as it does in a paused virtual machine. Old evidence would then look new. So every age is measured by two
// clocks, and the greater age counts.
//
//  1. The first clock is the server's own. The server dates each frame from a message of its own that surely came before it. Its clock
//     then spans the frame's whole journey, whichever other servers passed it on.
//  2. The second clock belongs to another machine, called a witness. clock.Witnesses adds whatever time that clock has gained on the
//     server's.
//
// The witnesses are usually the other servers. A lone server asks a field process instead. A read on demand is also widened for any time
// that its station's clock may have lost.
package evidence
