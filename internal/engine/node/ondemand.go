package node

import "slices"

// tendOnDemand looks after the on-demand sensors that have stopped answering.
func (n *Node) tendOnDemand() {
	if !n.Ready(n.now) {
		return
	}
	n.store.Lapse(n.now, func(silent int32) {
		if n.gateway.Holds(n.store.StationOf(silent)) {
			n.planner.Prober.Recheck(n.now, silent)
		}
	})
}

// readAhead is done by one server for all, since two could choose different reads for the same need.
func (n *Node) readAhead() {
	if n.planner.Ahead.Due(n.now) && n.Ready(n.now) && !slices.ContainsFunc(n.replica.Servers(), func(server int) bool { return server < n.Self && n.replica.Serving(n.now, server) }) {
		n.planner.Ahead.Read(n.now)
	}
}
