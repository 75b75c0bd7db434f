// Package node is one server's part in one partition, with no I/O and no clock: a replica of the evidence, a gateway for its share of the
// field, and a planner for the queries that reach it. No server has a role that the others lack.
//
// Its keeper, in the package of that name, has the breaches and the traces of sensors, which must outlast the evidence.
//
// The invariant: the store holds exactly what this replica has applied or copied, so a new replica gets an empty one.
//
// # Keeping up
//
// One goroutine runs a node's replica, link holder and planner, so they share the evidence without locks. It takes frames first. The
// planner then works for 2 to 8 ms at a time. It takes urgent work before work that can wait, small before large, and light callers
// before heavy ones. While it is behind, prices are worked out on another core.
//
// A round over more than 2,048 sensors does its work in pieces of that size. Once such rounds have had 1.5 ms of a turn, the one that is
// running pauses, so that frames, beats and small questions need not wait for it. It goes on in the next turn with what it had read. One
// large step cannot pause, which is the copying of the evidence when the node's sensors change.
//
// Scripts that ask in lockstep make a crowd: at least 256 more queries in hand than twice the usual number. In a crowd, deadlines of up
// to 250 ms go first, copies of a question share their rounds, and most pricing waits. A flood of frames gets helpers on other cores. Two
// apply routine frames, each for its own stations, and one chooses the bands to offer. The outcome does not depend on how they run.
//
// Three things keep a large round cheap.
//
//   - A round reads its sensors in parts of up to 32, each from one station.
//   - A set of sensors that is counted often has an index, which holds each member's interval in one machine word. A count with any
//     threshold passes over those words.
//     It goes to the evidence only for the parts that have changed, or that are waiting for a vouch or a probe.
//   - A large plan first ranks the sensors by their cost for each unit of width, and looks closely at only the cheapest.
//
// # Losing a server
//
// A server calls a field process over once a majority has heard nothing from that process's server for 40 ms, and repeats the probes that
// have had no reply. A server that has been out of touch with a majority for 60 ms gives no_quorum as the reason for any refusal. After
// 0.4 s it refuses at once, and turns the field away.
package node
