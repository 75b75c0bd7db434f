package node

import "slices"

// tendOnDemand does for on-demand sensors what no query in hand would.
func (n *Node) tendOnDemand() {
	if !n.Ready(n.now) {
		return
	}
	n.store.Lapse(n.now, func(silent int32) {
		if n.gateway.Holds(n.store.StationOf(silent)) {
			n.planner.Recheck(n.now, silent)
		}
	})
	// One server reads ahead for all, since two could choose different reads for the same need.
	if !slices.ContainsFunc(n.replica.Servers(), func(server int) bool { return server < n.Self && n.replica.Serving(n.now, server) }) {
		n.planner.ReadAhead(n.now)
	}
}
