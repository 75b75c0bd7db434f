package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
)

// Dossier lets another engine carry on the conversation with a station from its next frame.
type Dossier struct {
	Station string
	Digest  uint64
	// The rest is empty if the station has sent no snapshot.
	Session, Seq uint64
	Route        Route
	RoundTrip    time.Duration
	// These are the standing order for vouches, as in wire.Order.
	VouchEvery, VouchFor, Patience time.Duration
	// OwedFor is how long the station has owed a reply, if that is overdue.
	OwedFor  time.Duration
	Evidence evidence.Extract
}

// Stations is how many stations the inventory has.
func (e *Engine) Stations() int { return len(e.links) }

// Dossier describes a station, counted from 0.
func (e *Engine) Dossier(now clock.Time, station int32) Dossier {
	e.takeInFrames(now)
	l := &e.links[station]
	d := Dossier{Station: e.store.Inventory.Stations[station].Name, Digest: e.Grid.digests[station]}
	if l.session == 0 {
		return d
	}
	d.Session, d.Seq, d.Route, d.RoundTrip, d.Evidence = l.session, l.seq, l.route, l.roundTrip, e.store.Extract(now, station)
	d.Patience = l.patience
	if now < l.leaseUntil {
		d.VouchEvery, d.VouchFor = l.leaseEvery, l.leaseUntil.Sub(now)
	}
	if now >= l.replyDue {
		d.OwedFor = now.Sub(l.owedSince)
	}
	return d
}

// Inherit takes a dossier that was made after notBefore and before arrived, ahead of any frame from its station.
// It reports false, and takes nothing, unless both inventories give the station the same sensors.
func (e *Engine) Inherit(notBefore, arrived clock.Time, d *Dossier) bool {
	station, known := e.Grid.stations[d.Station]
	if !known || d.Digest != e.Grid.digests[station] {
		return false
	}
	if own := &e.store.Inventory.Stations[station]; d.Session == 0 || len(d.Evidence.Sensors) != int(own.End-own.First) {
		return d.Session == 0
	}
	e.store.Inherit(notBefore, arrived, station, &d.Evidence)
	e.revisions[station]++
	e.synced(arrived)
	e.Heard(arrived, d.Session)
	l := &e.links[station]
	l.session, l.seq, l.route, l.roundTrip, l.timedAt = d.Session, d.Seq, d.Route, d.RoundTrip, arrived
	l.usual = d.RoundTrip
	l.owedSince, l.replyDue = clock.Never, clock.Never
	if d.OwedFor > 0 {
		l.owedSince, l.replyDue = arrived.Add(-d.OwedFor), arrived
	}
	l.leaseUntil, l.leaseEvery, l.patience = notBefore.Add(d.VouchFor), d.VouchEvery, d.Patience
	e.inheritLease(arrived, station, d.VouchEvery)
	return true
}

// ExpectSnapshots has rounds wait for the stations that have sent none, as they do when an engine is new.
func (e *Engine) ExpectSnapshots(now clock.Time) {
	for i := range e.links {
		if l := &e.links[i]; l.session == 0 {
			l.owedSince = now
			e.revisions[i]++
		}
	}
}

// InHand visits every query that has had no reply, as it would be asked now.
func (e *Engine) InHand(now clock.Time, visit func(Origin, Ask)) {
	each := func(waiters []*waiter) {
		for _, w := range waiters {
			ask := w.ask
			ask.Left, ask.Waited = w.replyBy.Sub(now), ask.Waited+now.Sub(w.arrived)
			visit(w.origin, ask)
		}
	}
	for _, r := range e.rounds {
		each(r.waiters)
	}
	for _, l := range e.queued {
		each(l.waiters)
	}
}
