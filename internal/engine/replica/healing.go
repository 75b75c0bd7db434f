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
	standing *Standing
}

// Standing is what a server that beats may still lack for a partition to work there.
type Standing struct {
	// Placed is the revision of the placement that its log has brought, and FieldLinks counts the field processes that are connected to it.
	Placed, FieldLinks uint64
}

// SetStanding takes this server's.
func (r *Replica) SetStanding(s Standing) { r.standing = &s }

// Standing is what a server has told of that lately. An earlier release tells nothing.
func (r *Replica) Standing(now clock.Time, server int) (s Standing, told bool) {
	if p := r.peer(server); p != nil && p.heardWithin(now, giveUpAfter) && p.latest.Placed != 0 {
		return Standing{p.latest.Placed - 1, p.latest.FieldLinks - 1}, true
	} else if server == r.self.Server && r.standing != nil {
		return *r.standing, true
	}
	return s, false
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

func (p *peer) lags(agreed uint64) bool { return !p.live() || p.latest.Built < agreed }

func (r *Replica) lagging(now clock.Time) (servers []int) {
	agreed := r.Agreed()
	for _, p := range r.peers {
		if p.heardWithin(now, SuspectAfter) && p.lags(agreed) {
			servers = append(servers, p.Server)
		}
	}
	return servers
}

// Health reports whether a majority finds a server well, or finds it away. It may do neither, as when some beat is late.
// One that is heard is away too while it has not caught up, lacks the inventory in force, or hears no majority itself.
// If only others hear it, they tell of the first two.
func (r *Replica) Health(now clock.Time, server int) (well, away bool) {
	p := r.peer(server)
	switch {
	case !r.InTouch(now, SuspectAfter):
		return false, false
	case server == r.self.Server:
		lacks := r.built < r.Agreed()
		return r.live && !lacks, lacks
	case p == nil:
		return false, true
	}
	heard := p.heardWithin(now, SuspectAfter)
	hears := func(b *Beat, other int) bool { return !slices.Contains(b.Suspects, other) }
	most := func(want bool) bool {
		return r.majority(heard == want, func(q *peer) bool { return q.heardWithin(now, SuspectAfter) && hears(q.latest, server) == want })
	}
	if heard && (p.lags(r.Agreed()) || !r.majority(hears(p.latest, r.self.Server), func(q *peer) bool { return hears(p.latest, q.Server) })) {
		return false, true
	}
	findsLagging := func(q *peer) bool {
		return q.heardWithin(now, SuspectAfter) && slices.Contains(q.latest.Lagging, server)
	}
	if !heard && slices.ContainsFunc(r.peers, findsLagging) {
		return false, true
	}
	return most(true), most(false)
}

// Link reports whether two servers hear each other, by the word of those of them that this one hears. With no word it is neither well nor cut.
func (r *Replica) Link(now clock.Time, a, b int) (well, cut bool) {
	if !r.InTouch(now, SuspectAfter) {
		return false, false
	}
	told := false
	for _, ends := range [][2]int{{a, b}, {b, a}} {
		if p := r.peer(ends[0]); p != nil && p.heardWithin(now, SuspectAfter) {
			told, cut = true, cut || slices.Contains(p.latest.Suspects, ends[1])
		} else if ends[0] == r.self.Server {
			told, cut = true, cut || r.Silence(now, ends[1]) > SuspectAfter
		}
	}
	return told && !cut, cut
}
