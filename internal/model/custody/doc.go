// Package custody keeps two field processes from polling one device. Each would take the other's replies.
//
// A process's Holder claims a station's devices from every server, and reads one only once it has been granted. A server's Keeper
// grants it when the registry's Ledger records the claim. The invariant: while the ledger has a tenure as reading, its station goes to
// no other start, and the devices that the station has lost go to no station that lacked them. Silence ends no tenure. These do:
//
//   - The holder withdraws its claim, after its last request has ended.
//   - A later start sees that the holder no longer runs on their machine. Or that machine has restarted, and its device folder lists the holder.
//   - The holder keeps to a lease, and that has lapsed. This is not enough for a station or a device that has been moved.
//   - An operator says that the process is stopped.
//
// A device is known by its address and, once an edit has taken it from a station, by the ids of its sensors and of their successors too.
// Many stations may use one private address, so that alone keeps no station that has had a device from reading it.
// But a Modbus unit that is known to be at several stations is read from only one place at a time, wherever its parts go.
//
// A station is shared once two live processes are known to host it. Either may then take it when the other falls silent,
// so its holder polls only within a Lease of sending a frame that was acknowledged, and a rival waits for longer than that.
// The ledger tells the holder of a standby, and counts the station as shared only once the holder knows.
// The process's later starts inherit that, until an operator says that it is stopped.
// A paused clock can stretch a lease, so one that takes over from a silent holder no longer counts on being the only master.
// Other stations have no lease, since one that is cut off is still the only witness of a broken rate.
//
// A cloned machine may have its twin's place. So a later start there waits like any rival once both are known to have run together.
//
// Three kinds of reader have no claim in the ledger:
//
//   - A site that is raised to the level of the ledger presumes a tenure for each station, until its process is heard.
//   - A restore or a rollback forgets the later moves. So a process remembers the heirs of its devices, and then waits for those.
//   - If the log takes nothing for RecordWait, a server lends what is free in the latest copy that it can get, unless another place had it last.
//     The borrower keeps to a lease until its claim is recorded, and the servers' Hearsay has all but restarts wait for that.
//     A server that is only parted from the leader goes by another's copy, and reaches the log through that one.
package custody
