package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/wire"
)

const (
	// A round trip is taken to fall between these multiples of its typical time.
	luckyTrip, tailTrip, overdueTrip = 0.8, 1.4, 1.8
	// probeBackoff is how long a probe that got no usable reply is left before another is tried.
	probeBackoff = 1500 * time.Millisecond
	// Of one plan, probesAtOnce leave at once. The rest of all plans queue, and leave at most mostAtOnce in a step and
	// probeGap apart, or fast enough to cover the site in two seconds. A burst would delay the vouches of every other query.
	probesAtOnce, mostAtOnce, probeGap = 320, 4096, 20 * time.Microsecond
	longQueue                          = 2048
	// With at most fewPending queries in hand there is hardly anyone to delay, and the queue is not spaced.
	fewPending = 4
	// smallDoubt is as long as a probe may be made to wait at the sensor, for a sample that may have begun.
	smallDoubt = 10 * time.Millisecond
)

// probe is the latest probe of one sensor. It is free to every query whose instant it covers, and no query can cancel it.
type probe struct {
	sentAt   clock.Time
	through  int64
	sent     bool
	inFlight bool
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

func (p *probe) answeredBy(r *wire.Report) {
	if p.inFlight && r.Sample >= p.through {
		p.inFlight, p.through = false, r.Sample
	}
}

// roundTrip is the typical time that a probe of the sensor takes.
func (e *Engine) roundTrip(sensor *evidence.Sensor, station int32) time.Duration {
	return 2*sensor.Lag + e.links[station].roundTrip
}

func scaled(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }

// probe asks a sensor for its samples from the instant on.
func (e *Engine) probe(now, instant clock.Time, sensor int32, mayWait bool) {
	bank := e.store.Sensors[sensor].Bank
	station, current := e.store.Banks[bank].Station, e.store.View(bank, now)
	through := current.First
	// Asking again for a sample that was already probed would tell nothing, however long the next one may be in coming.
	if last := &e.probes[sensor]; current.Doubt < smallDoubt || last.sent && last.through >= through {
		through = current.Last
	}
	e.probes[sensor] = probe{sentAt: now, through: through, sent: true, inFlight: true}
	e.newestProbes[bank].join(&e.probes[sensor])
	e.revisions[station]++
	if p := (heldProbe{sensor, now, e.store.View(bank, instant).First}); mayWait {
		e.heldProbes = append(e.heldProbes, p)
	} else {
		e.sendProbe(now, p)
	}
}

// heldProbe was decided on at some time, and counts as sent from then on.
type heldProbe struct {
	sensor int32
	at     clock.Time
	from   int64
}

// releaseProbes sends the held probes that are due after so much time, apart from any that a snapshot has cancelled.
func (e *Engine) releaseProbes(now clock.Time, elapsed time.Duration) {
	gap := min(probeGap, 2*time.Second/time.Duration(len(e.probes)+1))
	if e.pending <= fewPending {
		gap = 1
	}
	due := min(len(e.heldProbes), int(elapsed/gap), mostAtOnce)
	for _, p := range e.heldProbes[:due] {
		if last := &e.probes[p.sensor]; last.inFlight && last.sentAt == p.at {
			last.sentAt = now
			e.revisions[e.store.Banks[e.store.Sensors[p.sensor].Bank].Station]++
			e.newestProbes[e.store.Sensors[p.sensor].Bank].join(last)
			e.sendProbe(now, p)
		}
	}
	if e.heldProbes = e.heldProbes[due:]; len(e.heldProbes) == 0 {
		e.heldProbes = nil
	}
}

func (e *Engine) sendProbe(now clock.Time, p heldProbe) {
	sensor := p.sensor
	station := e.store.Banks[e.store.Sensors[sensor].Bank].Station
	order := e.orderFor(station)
	order.Commands = append(order.Commands, wire.Command{
		Sensor: uint16(sensor - e.store.Inventory.Stations[station].First),
		Probe:  true, From: p.from, Through: e.probes[sensor].through,
		Terms: e.policy.Terms(now, sensor, false),
	})
	e.unbilled += probeWork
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
	if !last.sent || now.Sub(last.sentAt) > probeBackoff+scaled(e.roundTrip(state, bank.Station), overdueTrip) {
		e.probe(now, now, sensor, false)
	}
}
