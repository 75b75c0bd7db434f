package engine

import (
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/shape"
	"halden.example/bracket/internal/wire"
)

// unknownStation stands for one that the inventory does not name.
const unknownStation = -1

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
		return nil, e.store.Fits(now, station, f)
	}
}

// apply changes only what belongs to the frame's station.
func (e *Engine) apply(now clock.Time, a *arrival) {
	station, f := a.station, a.Frame
	if a.remedy, a.accepted = e.admit(now, station, a.session, f); !a.accepted {
		return
	}
	l, own := &e.links[station], &e.store.Inventory.Stations[station]
	recoveries := e.store.Stations[station].Recoveries
	a.vouchCost = e.store.Apply(a.arrived, station, f, func(sensor int32, text string) { a.alarms = append(a.alarms, alarm{sensor, text}) })
	a.troubled = len(a.alarms) > 0 || e.store.Stations[station].Recoveries != recoveries || now.Sub(l.owedSince) >= evidence.Overdue
	a.first = l.session == 0
	e.revisions[station]++

	a.queued = l.learnTrip(now, max(0, a.arrived.Sub(f.Echo)-f.Held))
	l.session, l.seq, l.route = a.session, f.Seq, a.from
	l.owedSince, l.replyDue = clock.Never, clock.Never
	if f.Snapshot {
		clear(e.probes[own.First:own.End])
		e.inheritLease(now, station, f.VouchEvery)
	}
	for i := range f.Reports {
		sensor := own.First + int32(f.Reports[i].Sensor)
		e.probes[sensor].answeredBy(now, &f.Reports[i])
		e.newestProbes[e.store.Sensors[sensor].Bank].join(&e.probes[sensor])
	}
}

// answer does the rest: the order that goes back, and what is kept for the whole site.
func (e *Engine) answer(now clock.Time, a *arrival) {
	if a.remedy != nil {
		a.remedy.Station = a.Station
		e.outbox.add(a.from, a.session, *a.remedy)
	}
	if !a.accepted {
		return
	}
	for _, alarm := range a.alarms {
		e.Out.Alarm(e.store.Inventory.Sensors[alarm.sensor].ID, alarm.text)
	}
	e.trouble.stale = e.trouble.stale || a.troubled
	if l := &e.links[a.station]; l.lost {
		l.lost, e.trouble.returned = false, append(e.trouble.returned, a.Station)
	}
	e.totals.frame(a.Frame, a.vouchCost)
	e.pacer.Timed(a.queued)
	if a.first {
		e.synced(now)
	}
	order := e.orderFor(a.station)
	order.Ack = a.Seq
	for i := range a.Reports {
		if r := &a.Reports[i]; r.Pushed {
			sensor := e.store.Inventory.Stations[a.station].First + int32(r.Sensor)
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
		offer.Number = r.Promise.Number
		if offer != r.Promise {
			offer.Number = 2*r.Seq + 1
			ack.Offer = offer
			state.Offered(offer)
		}
	}
	return ack
}
