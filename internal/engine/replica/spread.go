package replica

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// Spread is how far this server's stream has been exchanged with the other servers'.
type Spread struct {
	// Every peer in touch, and so a majority, has said that it holds the entries up to Exchanged.
	// This server holds all that those peers then held, of any stream.
	Exchanged uint64
	// WithMajority is the same for the quickest peers that make a majority with this server.
	WithMajority uint64
	// Servers counts those that are listed, and Whole says that all of them are in touch.
	Servers int
	Whole   bool
}

// Appended is the number of the last entry in this server's stream.
func (r *Replica) Appended() uint64 { return r.stream(r.self).held() }

// Spread is as the latest beats have it. Exchanged may be less than it was.
func (r *Replica) Spread(now clock.Time) Spread {
	s := Spread{Exchanged: r.Appended(), Servers: 1, Whole: true}
	inTouch := func(p *peer) bool { return p.live() && p.heardWithin(now, SuspectAfter) }
	each := append(make([]uint64, 0, 8), s.Exchanged)
	for _, p := range r.peers {
		if !r.listed(p.Server) {
			continue
		}
		switch s.Servers++; {
		case !inTouch(p):
			s.Whole = false
		case slices.ContainsFunc(p.latest.Positions, r.lacks):
			s.Exchanged = 0
		default:
			held := p.latest.position(r.self).Held
			s.Exchanged, each = min(s.Exchanged, held), append(each, held)
		}
	}
	if slices.Sort(each); len(each) > s.Servers/2 {
		s.WithMajority = each[len(each)-1-s.Servers/2]
	}
	if !r.majority(r.live, inTouch) {
		s.Exchanged, s.WithMajority = 0, 0
	}
	return s
}

func (r *Replica) lacks(p Position) bool {
	return !r.isRetired(p.Stream) && p.Held > r.stream(p.Stream).held()
}
