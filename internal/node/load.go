package node

import "time"

// Worked says how long the caller has rested and worked since the last call, and whether inputs are still waiting.
// A leader paces its rounds by that.
func (n *Node) Worked(idle, busy time.Duration, behind bool) {
	if e := n.engine(); e != nil {
		e.Worked(idle, busy, behind)
	}
}
