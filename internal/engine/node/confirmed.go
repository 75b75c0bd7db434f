package node

import (
	"halden.example/bracket/internal/model/clock"
)

// ConfirmedFor is how long after a tick ConfirmsInventory still holds. The other servers wait longer for one that is silent.
const ConfirmedFor = longestTick

// ConfirmsInventory reports whether the grid's inventory is known to be the one in force, for replies that get no barrier.
// What was read just after a pause may have been sent before it, so that takes one barrier first.
func (n *Node) ConfirmsInventory(now clock.Time) bool {
	if n.replica == nil || now.Sub(n.tickedAt) > ConfirmedFor {
		return false
	}
	confirmed := n.replica.Confirmed()
	return (n.awayAt == clock.Never || confirmed > n.awayAt) && n.replica.HasNewestInventory(now)
}

// BarrierAt is when the latest barrier that has passed began. Unlike ConfirmsInventory, it rests on no clock's running.
// It is Never for a lone server, whose inventory nobody else can change.
func (n *Node) BarrierAt() clock.Time {
	switch {
	case n.replica == nil:
		return -clock.Never
	case n.replica.Alone():
		return clock.Never
	}
	confirmed := n.replica.Confirmed()
	return confirmed
}

// WantBarrier has the next tick begin one.
func (n *Node) WantBarrier() {
	if n.replica != nil {
		n.replica.Confirm()
	}
}

// Removed reports whether this server is known to have been taken out of the cluster.
func (n *Node) Removed() bool { return n.replica != nil && n.replica.Removed() }
