package node

// BeatOnGrid has routine beats leave at the multiples of replica.Grid, where those of a server's nodes can share a write.
func (n *Node) BeatOnGrid(wanted bool) {
	if n.replica != nil {
		n.replica.OnGrid = wanted
	}
}
