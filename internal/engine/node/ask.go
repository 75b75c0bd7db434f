package node

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
)

// Ask takes a client's query. A ticket is never used twice.
func (n *Node) Ask(now clock.Time, ticket uint64, ask Ask) {
	n.now = now
	sampledAfter := clock.Never
	if id := ask.Request.SampledAfter; id != "" {
		sampledAfter = min(clock.NoLater(now, -ask.Waited), n.Vantage(now).MadeAt(id))
	}
	n.noteHabit(&ask)
	n.planner.Ask(now, ticket, ask, sampledAfter)
}

func (n outputs) Reply(ticket uint64, r *api.Reply, instant clock.Time) {
	if r == nil {
		n.Out.Reply(ticket, nil)
		return
	}
	if instant == clock.Never {
		r = r.WithoutBounds() // What may be said without evidence is for the desk to decide.
	}
	stamp := n.stamp()
	if n.replica != nil {
		n.replies++
		stamp.Name(r, n.now, n.replies)
	}
	n.Out.Reply(ticket, stamp.Date(r, instant))
}

func (n outputs) Fallback(ticket uint64, r *api.Reply, instant clock.Time) {
	n.Out.Fallback(ticket, n.stamp().Date(r, instant))
}

// versionBase is above the versions of releases that had the generation in the high bits, and leaves room for every epoch below 2^53.
const versionBase = 1<<53 - 1<<46

func (n *Node) stamp() (s deal.Stamp) {
	if n.replica != nil {
		s.Origin, s.Version, s.WallClockOffsetMs = n.origin(n.replica.Self()), versionBase+n.replica.Generation(), n.wallClockOffsetMs
	}
	return s
}

// origin names a start of a server in the IDs of its replies. Its low byte is the server.
func (n *Node) origin(id replica.Identity) uint64 {
	return n.replica.Generation()<<43 | id.Start<<8 | uint64(id.Server)
}
