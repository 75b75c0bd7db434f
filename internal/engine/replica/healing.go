package replica

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// healing is what the site's replicas tell each other so that lost partitions can be placed again.
type healing struct {
	// fences is shared with beats, so it is replaced and never changed. That last happened at fencedAt.
	fences   []uint64
	fencedAt clock.Time
	nodeLoad float32
}

// SetFences takes, by partition, the lowest generation that still counts. They only rise, and every beat passes them on.
// So once a majority knows one, every later barrier brings it, even to a server whose log is behind.
func (r *Replica) SetFences(now clock.Time, fences []uint64) {
	for partition, fence := range fences {
		if fence == 0 || partition < len(r.fences) && fence <= r.fences[partition] {
			continue
		}
		raised := make([]uint64, max(len(r.fences), partition+1))
		copy(raised, r.fences)
		raised[partition] = fence
		r.fences, r.fencedAt, r.news = raised, now, r.news+1
	}
}

// Fences must not be changed.
func (r *Replica) Fences() []uint64 { return r.fences }

// FencesInForce reports whether a majority knows all that this server does.
func (r *Replica) FencesInForce() bool { return r.Echoed() > r.fencedAt }

// Echoed is when this server sent the latest beat that a majority has answered. It knows every fence that was in force by then.
// Unlike a barrier, that takes no message of its own. It is Never for a lone server.
func (r *Replica) Echoed() clock.Time {
	return clock.Time(byMajority(r.lists, func(server int) uint64 {
		if p := r.peer(server); p != nil && p.live() {
			return uint64(max(0, p.echoed))
		} else if server == r.self.Server && r.Live() {
			return uint64(clock.Never)
		}
		return 0
	}))
}

// Outdate ends a replica whose generation is void.
func (r *Replica) Outdate() { r.outdated = true }

// SetNodeLoad takes the share of this server's cores that one of its nodes takes, on average.
func (r *Replica) SetNodeLoad(share float64) { r.nodeLoad = float32(share) }

// NodeLoad is what a server last told of that.
func (r *Replica) NodeLoad(server int) float64 {
	if p := r.peer(server); p != nil && p.latest != nil {
		return float64(p.latest.NodeLoad)
	} else if server == r.self.Server {
		return float64(r.nodeLoad)
	}
	return 0
}

// Health reports whether a majority finds a server well, or finds it away. It may do neither, as when some beat is late.
// One that is heard is away too while it has not caught up, or hears no majority itself.
func (r *Replica) Health(now clock.Time, server int) (well, away bool) {
	p := r.peer(server)
	switch {
	case !r.InTouch(now, SuspectAfter):
		return false, false
	case server == r.self.Server:
		return r.live, false
	case p == nil:
		return false, true
	}
	heard := p.heardWithin(now, SuspectAfter)
	hears := func(b *Beat, other int) bool { return !slices.Contains(b.Suspects, other) }
	most := func(want bool) bool {
		return r.majority(heard == want, func(q *peer) bool { return q.heardWithin(now, SuspectAfter) && hears(q.latest, server) == want })
	}
	if heard && !(p.live() && r.majority(hears(p.latest, r.self.Server), func(q *peer) bool { return hears(p.latest, q.Server) })) {
		return false, true
	}
	return most(true), most(false)
}
