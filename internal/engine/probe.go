package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/pacer"
	"halden.example/bracket/internal/wire"
)

const (
	// A round trip is taken to fall between these multiples of its typical time.
	luckyTrip, tailTrip, overdueTrip = 0.8, 1.4, 1.8
	// probeBackoff is how long a probe that got no usable reply is left before another is tried.
	probeBackoff = 1500 * time.Millisecond
	// smallDoubt is as long as a probe may be made to wait at the sensor, for a sample that may have begun.
	smallDoubt = 10 * time.Millisecond
)

// probe is the latest probe of one sensor. It is free to every query whose instant it covers, and no query can cancel it.
type probe struct {
	// While a probe is waiting, sentAt is the earliest that it may leave.
	sentAt                  clock.Time
	through                 int64
	sent, inFlight, waiting bool
}

// leaves is when the probe left, or the earliest that it still can.
func (p *probe) leaves(now clock.Time) clock.Time {
	if p.waiting {
		return max(now, p.sentAt)
	}
	return p.sentAt
}

// covers reports whether the probe's reply speaks about an instant.
func (p *probe) covers(view *evidence.View, instant clock.Time) bool {
	return p.sent && (p.through >= view.Last || p.sentAt >= instant)
}

// join makes p cover whatever q does.
func (p *probe) join(q *probe) {
	if !p.sent {
		*p = *q
	} else if q.sent {
		p.sentAt, p.through = max(p.sentAt, q.sentAt), max(p.through, q.through)
	}
}

func (p *probe) answeredBy(now clock.Time, r *wire.Report) {
	if p.inFlight && r.Sample >= p.through {
		p.inFlight, p.waiting, p.through, p.sentAt = false, false, r.Sample, min(p.sentAt, now)
	}
}

// roundTrip is the typical time that a probe of the sensor takes.
func (e *Engine) roundTrip(sensor *evidence.Sensor, station int32) time.Duration {
	return 2*sensor.Lag + e.links[station].roundTrip
}

// grace is how late a reply from the field may be before it is asked for again, or made up for.
func (e *Engine) grace() time.Duration { return slack + 2*e.pacer.Delay() }

// probe asks a sensor for its samples from the instant on. The probe leaves no sooner than its turn, and counts as under way from now.
func (e *Engine) probe(now, instant, turn clock.Time, sensor int32) {
	bank := e.store.Sensors[sensor].Bank
	station, current := e.store.Banks[bank].Station, e.store.View(bank, now)
	through := current.First
	// Asking again for a sample that was already probed would tell nothing, however long the next one may be in coming.
	if last := &e.probes[sensor]; current.Doubt < smallDoubt || last.sent && last.through >= through {
		through = current.Last
	}
	d := pacer.Departure{Sensor: sensor, Turn: turn, From: e.store.View(bank, instant).First}
	atOnce := e.pacer.Clears(now, turn)
	switch {
	case atOnce:
	case e.probes[sensor].waiting: // The pacer has held it past an earlier sample. It keeps its place.
		turn = e.probes[sensor].leaves(now)
	default:
		turn = e.pacer.Enqueue(now, d)
	}
	e.probes[sensor] = probe{sentAt: turn, through: through, sent: true, inFlight: true, waiting: true}
	e.newestProbes[bank].join(&e.probes[sensor])
	e.revisions[station]++
	if atOnce {
		e.sendProbe(now, d)
	}
}

func (e *Engine) sendProbe(now clock.Time, d pacer.Departure) {
	sensor := d.Sensor
	station := e.store.Banks[e.store.Sensors[sensor].Bank].Station
	e.probes[sensor].sentAt, e.probes[sensor].waiting = now, false
	e.pacer.Sent()
	order := e.orderFor(station)
	order.Commands = append(order.Commands, wire.Command{
		Sensor: uint16(sensor - e.store.Inventory.Stations[station].First),
		Probe:  true, From: d.From, Through: e.probes[sensor].through,
		Terms: e.policy.Terms(now, sensor, false),
	})
	e.totals.Probes++
	e.totals.SensorCost += e.store.Sensors[sensor].Cost
}

// renew probes a sensor for the sake of later queries, unless that was tried lately or cannot work.
func (e *Engine) renew(now clock.Time, sensor int32) {
	state, last := &e.store.Sensors[sensor], &e.probes[sensor]
	bank := &e.store.Banks[state.Bank]
	// A sensor that samples often shows by its signals when it is back, and need not be tried.
	knownSilent := state.SilentSince != clock.Never && bank.Period <= probeBackoff
	if knownSilent || state.OutOfService || now >= e.links[bank.Station].replyDue {
		return
	}
	if !last.sent || now.Sub(last.leaves(now)) > probeBackoff+scaled(e.roundTrip(state, bank.Station), overdueTrip) {
		e.probe(now, now, now, sensor)
	}
}
