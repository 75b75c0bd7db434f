// Package host holds one server's nodes, one for each partition that it has a replica of, and passes each its messages.
//
// It has no I/O, goroutine or clock of its own. Each node has a Loop, which queues its inputs and decides when its Runner
// takes a turn. A real server's loop is a goroutine, and the simulation steps its loops in an order that a seed decides.
// Nodes share nothing that changes, so their turns may overlap, and one that stalls holds up no other.
//
// # The site's node
//
// Every server has each partition's sensors, called its slice, in its registry. So any server can check a query, and an edit is one
// atomic change.
//
// Partition 0 is on every server. It holds all the stations until the site is split, and none afterwards. Its node stays even then, and
// is called the site's node. Every reply waits for the site's barrier as well as for those of its partitions. The reason is that a
// partition's majority may be cut off from the other servers, and so miss an edit.
//
// The site's node gives replies their version, relates the servers' clocks, and carries the clients' budgets. The other nodes of its
// server follow it in these ways.
//
//   - A partition takes on a new inventory only once the site has put it in force. If its own slice is unchanged, it keeps its evidence
//     and its prices.
//   - A partition shows a breach only once the site has agreed on it too. Any server therefore knows the stretched limits of a partition
//     that it cannot reach.
//   - A partition tells the site of each breach that the log still lacks. A sensor that moves takes its last evidence, for the check of
//     its rate, and its silence to its new partition.
//   - On a lone server, only the site's node asks the field for the time. Every partition allows for the stops of the clock that it
//     finds.
//
// # Stations
//
// Every station first says hello to partition 0, which redirects it to its own partition. It is also redirected when an edit moves it. A
// station obeys one partition at a time, and its sensors stand at their limits in the new one until its snapshot arrives.
//
// Each time that the servers welcome a station, they give it a higher number, called its incarnation. A move raises that number too, even
// if the station was down at the time, so that its reports never seem to go backwards.
package host
