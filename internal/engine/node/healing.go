package node

import (
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
)

// A partition may be rebuilt on other servers while a majority of its old ones runs on, cut off or paused. A fence voids their generation.
// No reply rests on a generation below a fence that the site's barrier has brought, and no such generation welcomes a station.

// A partition turns the field away once its server has not heard the site's majority for siteLease, since it could welcome no station.
const siteLease = 5 * time.Second

// fencing is the fences that the site's node knows, which are all that were in force at echoed.
type fencing struct {
	fences *deal.Fences
	echoed clock.Time
}

func (f fencing) fenceOf(partition uint64) uint64 {
	if f.fences == nil {
		return 0
	}
	return f.fences.Of(partition)
}

func (n *Node) fencing() fencing {
	if n.replica == nil || !n.isSite() {
		return fencing{echoed: -clock.Never}
	}
	f := fencing{echoed: min(n.now, n.replica.Echoed())}
	if fences := n.replica.Fences(); fences != nil {
		f.fences = new(deal.Fences(fences))
	}
	return f
}

// withSite lowers a time to the latest at which this node's generation is known to have counted.
// A new process that a void one welcomed would have its readings acknowledged while replies came from its forerunner's.
func (n *Node) withSite(at clock.Time) clock.Time {
	if n.isSite() {
		return at
	}
	return min(at, n.site.echoed)
}

func (n *Node) isBelow(fence uint64) bool { return n.replica != nil && n.replica.Generation() < fence }

// The rest are for the site's node. The replica's methods of the same names say what they do.

// SetFences takes those of the registry's log.
func (n *Node) SetFences(now clock.Time, fences []uint64) {
	if n.replica != nil {
		n.replica.SetFences(now, fences)
	}
}

// FencesInForce is false until the node has members.
func (n *Node) FencesInForce() bool { return n.replica != nil && n.replica.FencesInForce() }

// Peers is what the node has heard of the other servers. It is nil until the node has members.
func (n *Node) Peers() *replica.Replica { return n.replica }
