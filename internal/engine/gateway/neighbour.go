package gateway

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A server that is alone in its centre has only distant peers to check its clock. Every round must then wait for the samples
// that begin up to a round trip after its instant. A field process in the same centre spares it that.

const (
	// A neighbour's round trip is at most one part in neighbourShare of the nearest peer's.
	neighbourShare = 3
	// One that has missed that for mostMisses requests in a row is given up.
	mostMisses = 8
)

// neighbour is a field process that is near this server, but on another machine.
type neighbour struct {
	// link is nil if there is none.
	link    *link
	reading clock.Reading
	askedAt clock.Time
	misses  int
	// within is the longest round trip that is of use, or zero if no neighbour is wanted.
	within time.Duration
}

func (n *neighbour) hear(l *link, t clock.Trip) {
	if n.within == 0 || l.local || t.Back.Sub(t.Sent)-t.Spoke.Sub(t.Heard) > n.within {
		return
	}
	if n.link == nil {
		n.link, n.misses, n.askedAt = l, 0, -clock.Never
	} else if n.link == l && n.misses > 0 && t.Sent >= wire.AsSent(n.askedAt) {
		n.reading, n.misses = clock.Reading{Process: l.process, Trip: t}, 0
	}
}

// AskNeighbour keeps the neighbour's reading newer than any peer's, until the barrier that began at the given time has passed.
// peerTrip is the round trip to the nearest peer, or zero if that is near enough.
func (g *Gateway) AskNeighbour(now, barrierAt clock.Time, peerTrip time.Duration) {
	n := &g.neighbour
	if n.within = peerTrip / neighbourShare; n.within == 0 || n.link == nil || n.link.closed {
		n.link = nil
		return
	}
	switch {
	case n.askedAt > barrierAt.Add(wire.Tick) || n.askedAt > now.Add(n.within-peerTrip):
	case n.misses == mostMisses:
		n.link = nil
	default:
		n.askedAt, n.misses = now, n.misses+1
		g.askClock(now, n.link)
	}
}

// Neighbour is the last reading that was asked for. It has no Process if there has been none.
func (g *Gateway) Neighbour() clock.Reading { return g.neighbour.reading }

// SeeksNeighbour reports whether this gateway should overhear the other partitions' messages, to find one.
// There may be none, so it looks only for an eighth of the time, and out of step with the seconds of samples.
func (g *Gateway) SeeksNeighbour(now clock.Time) bool {
	return g.neighbour.within > 0 && g.neighbour.link == nil && now.Sample(137*time.Millisecond)%8 == 0
}
