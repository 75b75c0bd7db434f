package node

// Work counts what a node has done since it was made. A simulation turns that into time.
type Work struct {
	// Read is in sensors that the planner has read, Applied in reports, and Visited in sensors that the policy has priced.
	Read, Applied, Visited int
}

// Work may also be called during a tick, by the Stopwatch.
func (n *Node) Work() Work {
	n.work.Read = n.planner.Spent()
	return n.work
}
