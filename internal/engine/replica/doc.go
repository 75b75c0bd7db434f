// Package replica gives every server the same facts about the field, with no leader.
//
// Each start of a server writes one stream of batches, and all servers hold all streams. The invariant: a batch is applied
// only once a majority holds it, and once a barrier has passed, this server has applied every batch that any server
// had applied when the barrier began. No minority can hold up either. The package does no I/O, and is told the time.
//
// # Streams and beats
//
// Each server numbers what it receives from the field. That numbered sequence is its stream, and each start of a server begins a new one.
//
// Every few milliseconds, a server sends each of the others a beat. A beat carries the new entries of its stream, says how much of every
// stream the sender holds, and echoes the last beat that it received. If a peer has lacked an entry for a round trip, any server that has
// the entry passes it on.
//
// An entry is stable once a majority holds it. A server applies only stable frames, in their station's order.
//
// # When servers restart or change
//
// A restarted server has forgotten what it held. So each start gets a higher identity from the registry's log, and what an earlier start
// claimed to hold stops counting.
//
// A server that has restarted, or is over 5 s behind, copies a peer's evidence station by station. It counts towards the majority again
// once it has passed a barrier among a majority of the others. An added server is listed only once it has caught up. While servers are
// being added or removed, a majority of the old list and a majority of the new one are both needed.
//
// # When the inventory changes
//
// Each server first builds its tables for the new inventory. The inventory takes effect on all of them together, once every running
// server has built it. After 5 s, a majority is enough. The evidence of each unchanged sensor is kept. If its station's list of sensors
// has changed, though, that evidence is used again only after the station's next snapshot.
//
// # The model
//
// The tests try orders of events: lost or late beats, restarts, copies, new inventories and changes of servers. In every order, a barrier
// must bring in all that any server had applied. Three servers are searched in full, with one kind of fault at a time. Clusters of up to
// six get random walks.
package replica
