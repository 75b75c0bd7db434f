package gateway

import (
	"container/heap"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	// Among fewer than manyLinks, each is usually busy enough to fill its messages, and a failed one matters too much to trust TCP with it.
	manyLinks = 100
	// An acknowledgement renews its station's lease, so it leaves leaseMargin before that ends.
	leaseMargin = 400 * time.Millisecond
)

// heldAcks is the acknowledgements that a terse link owes.
type heldAcks struct {
	stations []int32
	due      clock.Time
}

// SetManyLinks changes how many links it takes to make them terse. Simulations make it tiny.
func (g *Gateway) SetManyLinks(links int) { g.manyLinks = links }

// tellTerse says so once. A ping that follows a routine frame may mean that this was lost, so its answer says so again.
func (g *Gateway) tellTerse(l *link, d *wire.Down) {
	if !d.AskClock {
		d.Terse = !l.terse && len(g.links) >= g.manyLinks || len(l.held.stations) > 0 && len(d.Orders) == 0
		l.terse, l.toldGap = l.terse || d.Terse, d.Gap > 0
	}
}

// holdAck reports whether a frame's acknowledgement can wait. A process that keeps a gap sends nothing more until it is answered.
func (g *Gateway) holdAck(now clock.Time, l *link, station int32, f *wire.Frame) bool {
	s := g.store.Station(station)
	if !l.terse || l.toldGap || !f.Routine() || s.LeaseUntil <= now.Add(leaseMargin+s.Process.RoundTrip) {
		return false
	}
	if due := min(now.Add(wire.LongestAckDelay), s.LeaseUntil.Add(-leaseMargin-s.Process.RoundTrip)); len(l.held.stations) == 0 || due < l.held.due {
		l.held.due = due
		heap.Push(&g.releases, clock.Due[*link]{At: due, Value: l})
	}
	if !slices.Contains(l.held.stations, station) {
		l.held.stations = append(l.held.stations, station)
	}
	return true
}

// releaseAcks puts in the outbox those that are due, and those whose link is about to carry a message anyway.
func (g *Gateway) releaseAcks(now clock.Time) {
	if len(g.releases) == 0 {
		return
	}
	for _, station := range g.outbox.stations {
		if l := g.linkOf(g.store.Station(station).Process); l != nil {
			g.release(l)
		}
	}
	for len(g.releases) > 0 && g.releases[0].At <= now {
		l := g.releases[0].Value
		if heap.Pop(&g.releases); l.held.due <= now {
			g.release(l)
		}
	}
}

func (g *Gateway) release(l *link) {
	for _, station := range l.held.stations {
		if s := g.store.Station(station); s.Synced && g.linkOf(s.Process) == l {
			g.orderFor(station).Ack = s.Seq
		}
	}
	l.held.stations = l.held.stations[:0]
}

// dropHeldAcks is for a new store, in which stations have other indexes. Their next frames are acknowledged instead.
func (g *Gateway) dropHeldAcks() {
	for _, release := range g.releases {
		release.Value.held = heldAcks{}
	}
	g.releases = nil
}
