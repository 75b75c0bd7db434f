// Package placement says which servers hold each partition, and in which generation.
//
// The table is one value in the registry's log. Its leader proposes the next, which counts only if it follows the present one.
// The invariant: within an era, any majority of a partition's servers shares a server with any majority of those before.
// So a new generation cannot begin to work until the last has stopped. The package does no I/O.
//
// # Renewals
//
// If two of a partition's servers restart together, the partition has lost its evidence. Once two are running again, it asks the
// registry's leader for a new generation, and only its own stations send snapshots. That takes an election, but does not change version.
//
// A new generation of the whole site is called an era. It renews every partition, and no node answers a round of another era.
//
// # Moving replicas
//
// Replicas are dealt to the servers in turn. If there are three or more centres, each partition gets servers in three different ones.
// When a server is added or removed, partitions move to their new places one at a time, except that those which were on a removed server
// do not wait. A move has three steps, and no station sends a snapshot for it.
//
//  1. The leader gives the partition a fourth server, which copies a peer's evidence.
//  2. Once that server counts towards the majority, the leader takes the old server off the list.
//  3. The old server hands over its links, and drops its node 3 s later.
//
// If an operator removes two dead servers of one partition, no move can finish. The site then begins a new era, and places every
// partition afresh.
//
// # Healing
//
// From level 2, the leader marks a server absent once a majority has found it away for a minute. Raft's members stay as they are.
// Each of its seats then gets a stand-in by the same three steps, and nothing else moves. It gets them back after ten minutes of health.
// A server is passed over while the log does not reach it, the field does not know it, or its link to one of the partition's others is cut.
//
// A partition works if one of its servers hears a majority of them, and those have the inventory and know of their seats. One that has not
// worked for 10 s is rebuilt, if there are servers on which it would. The old ones may only be cut off, and run on as a majority. So this is
// the one exception to the invariant, and takes two steps.
//
//  1. The leader gives the partition a fence, which voids its generation. The site's beats carry every fence.
//  2. Once a majority of the site knows that fence, the leader begins a new generation on running servers, all of which start empty.
//
// Every reply waits for a barrier of the site, which therefore brings the fence of any generation that has been replaced.
//
// A server that has restarted is not ready until its replicas have caught up. It waits only 3 s for a partition that has no majority.
package placement
