package replica

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// localize puts an entry of the peer's last beat on this server's clock, in a way that no stop of the peer's can mislead.
// Each field message is made to echo one of this server's beats: the last quick one that the peer had heard before it.
func (p *peer) localize(e Entry) Entry {
	sealed, _ := p.date(p.arrivedAt, e.Sealed)
	if len(e.Batch.Arrivals) == 0 {
		return Entry{sealed, e.Batch}
	}
	batch := *e.Batch
	batch.Arrivals = slices.Clone(batch.Arrivals)
	for i := range batch.Arrivals {
		a := &batch.Arrivals[i]
		sent, held, ok := p.clock.Since(e.Sealed.Earliest.Add(-a.EchoAge))
		if a.Undated = a.Undated || !ok; !a.Undated {
			a.EchoAge, a.Relayed = sealed.Earliest.Sub(sent), a.Relayed+held
		}
	}
	return Entry{sealed, &batch}
}

// date bounds a moment of the peer's clock that had passed by a time. The lower bound takes this server's clock to have run since echo.
func (p *peer) date(passed clock.Time, m evidence.Moment) (local evidence.Moment, echo clock.Time) {
	if local.Latest = passed; p.latest != nil && m.Latest <= p.latest.Sent {
		local.Latest = min(passed, clock.NoLater(p.arrivedAt, m.Latest.Sub(p.latest.Sent)))
	}
	local.Earliest, echo = local.Latest.Add(-clock.AnyLoss), -clock.Never
	if sent, held, ok := p.clock.Since(m.Earliest); ok {
		local.Earliest, echo = min(clock.After(sent, held), local.Latest), sent
	}
	return local, echo
}

// Date puts a past reading of a peer's clock on this server's. The lower bound takes that to have run since echo.
func (r *Replica) Date(now clock.Time, server int, reading clock.Time) (local evidence.Moment, echo clock.Time) {
	return cmp.Or(r.peer(server), &peer{}).date(now, evidence.Moment{Earliest: reading, Latest: reading})
}

// Heard is a peer's latest beat, which it Sent by its own clock, and which Arrived by this server's. Trip is the quickest round trip of late.
type Heard struct {
	Sent, Arrived clock.Time
	Trip          time.Duration
}

// Heard lists the peers that have sent a beat.
func (r *Replica) Heard() iter.Seq2[Identity, Heard] {
	return func(yield func(Identity, Heard) bool) {
		for _, p := range r.peers {
			if p.latest != nil && !yield(p.Identity, Heard{p.latest.Sent, p.arrivedAt, min(p.trips.newer, p.trips.older)}) {
				return
			}
		}
	}
}

// ShareSiteAge moves back the time at which the site began, to the earliest that a peer tells, and tells it on from then.
// So all servers come to share one clock, which outlasts any of them. It is only roughly right, and no reply rests on it.
func (r *Replica) ShareSiteAge(began *clock.Time) {
	for _, p := range r.peers {
		if p.latest != nil && p.latest.SiteAge > 0 {
			*began = min(*began, p.arrivedAt.Add(-p.latest.SiteAge))
		}
	}
	r.siteBegan = began
}
