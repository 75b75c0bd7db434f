package node

import "time"

// Worked says that the caller rested for idle, and was then busy with inputs and a Tick. A leader paces its rounds by that.
func (n *Node) Worked(idle, busy time.Duration) {
	if e := n.engine(); e != nil {
		e.Worked(idle, busy)
	}
}
