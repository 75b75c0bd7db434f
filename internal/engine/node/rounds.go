package node

import (
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/planner"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
)

// FromFront takes a message about a query that some server has, which may be this one. Its probes are paid for from the site replica's budgets.
func (n *Node) FromFront(now, arrived clock.Time, m *deal.Message, budgets *Budgets, send func(*deal.Message)) {
	n.now = now
	partition, round, era := m.Partition, m.Round, m.Era
	if n.isBelow(m.Fence) {
		send(&deal.Message{Partition: partition, Round: round, FromReplica: true, Unready: true})
		return
	}
	answer := func(a *deal.Message) {
		if era != n.Era() {
			a = new(deal.Message) // Its inventory's version would mean something else to the asker.
		}
		if a.Partition, a.Round, a.FromReplica, a.Unready = partition, round, true, n.unready() || era != n.Era(); a.Reply != nil {
			if a.Reply.Sent = n.now; a.Reply.Reply != nil {
				n.stamp().Date(a.Reply.Reply, a.Reply.Instant)
			}
		}
		a.Load = n.load
		send(a)
	}
	if era != n.Era() || (m.Open != nil || m.Ask != nil) && n.unready() {
		answer(new(deal.Message))
	}
	if era == n.Era() {
		n.planner.Take(now, planner.Letter{Message: m, Arrived: min(arrived, now), Budgets: budgets, Answer: answer})
	}
}

// Allowance is the time that all a server's partitions may take together.
type Allowance = planner.Allowance

// NewAllowance is the planner's.
var NewAllowance = planner.NewAllowance

// SetAllowance is for the node of a partition.
func (n *Node) SetAllowance(a *Allowance) { n.planner.SetAllowance(a) }

// SetLoad takes the share of the time that its turns have taken lately.
func (n *Node) SetLoad(share float64) { n.load = uint8(100 * share) }

// unready is false of a node that is only working off a backlog. The other replicas may well have one too, and asking them all would treble it.
func (n *Node) unready() bool {
	return !n.Answering(n.now) && (n.awayAt == clock.Never || !n.Ready(n.now) || !n.replica.InTouch(n.now, replica.SuspectAfter))
}

// Vantage is as of the last tick.
func (n *Node) Vantage(now clock.Time) *deal.Vantage {
	v := n.planner.Vantage()
	v.SiteBegan = n.siteBegan
	if v.At, v.Stamp, v.Era = now, n.stamp(), n.Era(); n.replica != nil {
		v.Fences = n.replica.Fences()
		for id, heard := range n.replica.Heard() {
			v.Peers = append(v.Peers, deal.Peer{Origin: n.origin(id), Sent: heard.Sent, Arrived: heard.Arrived, Trip: heard.Trip})
		}
	}
	return v
}
