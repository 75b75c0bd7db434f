package engine

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/shape"
	"halden.example/bracket/internal/wire"
)

// unknownStation stands for one that the inventory does not name.
const unknownStation = -1

// link is the leader's conversation with one station.
type link struct {
	// session is zero until the station's first snapshot.
	session, seq uint64
	route        Route
	roundTrip    time.Duration
	timedAt      clock.Time
	// owedSince is when the station was first asked for a reply that has not come, and replyDue is when that
	// reply is overdue. Both are Never if it owes none.
	owedSince, replyDue, solicitedAt clock.Time
	// The station vouches unasked once in leaseEvery, until leaseUntil.
	leaseUntil           clock.Time
	leaseEvery, patience time.Duration
	// order is one more than the index of the station's order in the outbox, or zero.
	order int32
}

// time learns a round trip. One slow trip may be a stray, but one quick trip proves that the link can be quick.
func (l *link) time(now clock.Time, trip time.Duration) {
	l.timedAt, l.roundTrip = now, min(l.roundTrip, 4*trip+slack)
	l.roundTrip += (min(trip, 2*l.roundTrip+20*time.Millisecond) - l.roundTrip) / 4
}

// Frames takes a field message that arrived at the given time. Its session must have been issued for this engine.
func (e *Engine) Frames(now, arrived clock.Time, from Route, up *wire.Up) {
	var room [fetchBatch]int32
	for batch := range slices.Chunk(up.Frames, fetchBatch) {
		for i, station := range e.fetchFrames(batch, room[:0]) {
			f := &batch[i]
			if order, ok := e.admit(now, station, up.Session, f); order != nil {
				order.Station = f.Station
				e.outbox.add(from, up.Session, *order)
			} else if ok {
				e.accept(now, arrived, station, from, up.Session, f)
			}
		}
	}
}

// admit reports whether a frame is the station's next. If not, it may return an order that will put that right.
func (e *Engine) admit(now clock.Time, station int32, session uint64, f *wire.Frame) (remedy *wire.Order, ok bool) {
	if station == unknownStation {
		if f.Snapshot && f.Digest == emptyDigest {
			return &wire.Order{Ack: f.Seq}, false
		} else if f.Snapshot {
			return &wire.Order{Roster: &wire.Roster{Digest: emptyDigest}}, false
		}
		return &wire.Order{Resync: true, Rejected: f.Seq}, false
	}
	l := &e.links[station]
	switch {
	case session < l.session, session == l.session && f.Seq <= l.seq:
		return nil, false
	case !f.Snapshot && (session != l.session || f.Seq != l.seq+1):
		return &wire.Order{Resync: true, Rejected: f.Seq}, false
	case f.Snapshot && (f.Incarnation < e.store.Stations[station].Incarnation || f.Incarnation > session):
		// An incarnation is a past session. One from the future would shut out every later start of the station.
		return nil, false
	case f.Snapshot && f.Digest != e.Grid.digests[station]:
		return &wire.Order{Roster: e.Grid.roster(station)}, false
	default:
		e.fetchStation(station, f)
		return nil, e.store.Fits(now, station, f)
	}
}

func (e *Engine) accept(now, arrived clock.Time, station int32, from Route, session uint64, f *wire.Frame) {
	l, first := &e.links[station], e.store.Inventory.Stations[station].First
	upsets := e.store.Upsets[station]
	vouchCost := e.store.Apply(arrived, station, f, func(sensor int32) {
		e.Out.Alarm(e.store.Inventory.Sensors[sensor].ID, "changed faster than its max_rate, which is no longer trusted")
	})
	e.revisions[station]++
	e.upsets += uint64(e.store.Upsets[station] - upsets)
	e.totals.frame(f, vouchCost)

	if l.session == 0 {
		e.unsynced, e.syncDue = e.unsynced-1, now.Add(syncGap)
	}
	l.session, l.seq, l.route = session, f.Seq, from
	l.time(now, max(0, arrived.Sub(f.Echo)-f.Held))
	l.owedSince, l.replyDue = clock.Never, clock.Never
	if f.Snapshot {
		clear(e.probes[first:e.store.Inventory.Stations[station].End])
		e.inheritLease(now, station, f.VouchEvery)
	}
	order := e.orderFor(station)
	order.Ack = f.Seq
	for i := range f.Reports {
		r := &f.Reports[i]
		sensor := first + int32(r.Sensor)
		e.probes[sensor].answeredBy(now, r)
		e.newestProbes[e.store.Sensors[sensor].Bank].join(&e.probes[sensor])
		if r.Pushed {
			e.totals.Pushes++
			e.totals.SensorCost += e.store.Sensors[sensor].Cost
			order.Commands = append(order.Commands, e.acknowledge(now, sensor, r))
		}
	}
}

// acknowledge uses a push's acknowledgement, which is free, to give the sensor a promise that suits today's demand.
func (e *Engine) acknowledge(now clock.Time, sensor int32, r *wire.Report) wire.Command {
	ack, state := wire.Command{Sensor: r.Sensor}, &e.store.Sensors[sensor]
	if state.OutOfService {
		return ack
	}
	ack.Terms = e.policy.Terms(now, sensor, true)
	if state.Bad || r.Seq != state.Seq {
		return ack
	}
	if offer, ok := shape.Choose(&ack.Terms, &r.Profile, state.Limits, r.Sample, r.Values[len(r.Values)-1]); ok {
		if offer.Number = r.Promise.Number; offer != r.Promise {
			offer.Number = 2*r.Seq + 1
			ack.Offer = offer
			state.Offered(offer)
		}
	}
	return ack
}
