// Package custody keeps two field processes from polling one device while it moves between them. Each would take the other's replies.
//
// A process's Holder claims a station's devices from every server, and reads one only once it has been granted. A server's Keeper
// grants it when the registry's Ledger records the claim. The holder withdraws a claim after its last request has ended, and so lets go.
//
// A tenure is stale once the registry no longer gives its process the station, or the station one of its devices. The invariant:
// while a stale tenure is reading, a station that has moved goes to no other process, and its stale devices to no station that lacked them.
// It ends only by a word from its holder, from a later start in the same place, or from an operator.
//
// A device is known by its address. Many stations may use one private address, so a station that has had a device never waits for another.
//
// A station is shared once two live processes are known to host it. Either may then take it when the other falls silent,
// so its holder polls only within a Lease of sending a frame that was acknowledged, and a rival waits for longer than that.
// The ledger tells the holder of a standby, and counts the station as shared only once the holder knows.
// The process's later starts inherit that, until an operator says that it is stopped.
//
// A cloned machine has its twin's place. So a later start there waits like any rival once both are known to have run together.
//
// Two cases are granted without that proof, since nothing has been moved and waiting could blind sound devices for good:
//
//   - A process that starts with another's unshared station takes over when that one lets go, or after RivalWait at the most.
//   - If the log takes nothing for RecordWait, a server grants what is free in the latest copy that it can get. No move can be made meanwhile either.
//     A server that is only parted from the leader goes by another's copy, and reaches the log through that one.
package custody
