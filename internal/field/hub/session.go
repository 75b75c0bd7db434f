package hub

import (
	"fmt"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/sensorwire"
)

const (
	ms = time.Millisecond
	// unknownTrip is assumed until a device has been heard.
	unknownTrip = 300 * ms
	// rounding is what a device's whole milliseconds can hide.
	rounding = 2 * ms
	// A device's estimate falls behind by one part in driftParts, until it is next told the time.
	driftParts = 990
	// An exchange that is over twice as slow as usual, and oddTrip more, may mean that the device's clock has stood still.
	oddTrip = 20 * ms
	// A device that signals freely is told the time so often, which keeps its samples prompt.
	tellTimeEvery = 10 * time.Second
)

// device is what a hub knows of one.
type device struct {
	name source.DeviceName
	// points is as many of those that are listed as a device may have.
	listed, points []*point
	// path is nil until it has been heard.
	path            Path
	keepAlive, trip time.Duration
	heardAt, sentAt clock.Time
	// retriedAt is when something was last sent again, for want of an answer that had been missing from overdueSince on.
	retriedAt, overdueSince clock.Time
	// endedAt is when it last had a session that it had confirmed.
	endedAt clock.Time
	session

	wake  clock.Time
	place int
}

// session is zero while there is none.
type session struct {
	number, nonce uint32
	began         clock.Time
	// confirmed says that the device has used it. newest is then the highest clock that it has sent.
	confirmed bool
	newest    int64
	free      bool
	// answerDue and askDue say what the next datagram is needed for.
	answerDue, askDue bool
	// The device was last asked at askedAt. It signals at each multiple of every before until.
	askedAt, until clock.Time
	every          time.Duration
}

func reset(session uint32) []byte {
	return (&sensorwire.Message{Kind: sensorwire.Reset, Session: session}).Append(nil)
}

func (h *Hub) endSession(now clock.Time, d *device) {
	if delete(h.bySession, d.number); d.confirmed {
		d.endedAt = now
	}
	d.session, d.retriedAt = session{}, -clock.Never
	for _, p := range d.points {
		p.exchange = newExchange()
	}
	h.agenda.set(d, now)
}

// greet answers a hello. One that was held up ends a newer session, which costs only another hello.
func (h *Hub) greet(now clock.Time, from Path, hello *sensorwire.Message) {
	d := h.byName[source.DeviceName(hello.Device)]
	switch {
	case !from.SpeaksFor(hello.Device):
		h.Warn(fmt.Errorf("a device calls itself %q, but its credentials are another's", hello.Device))
		return
	case d == nil || len(d.points) == 0:
		if slices.ContainsFunc(h.stations, func(s linkedStation) bool { return len(s.points) > 0 }) {
			h.Warn(fmt.Errorf("no sensor of this process's stations has device %q in its source", hello.Device))
		}
		if from.Send(reset(0)); d != nil {
			d.path, d.heardAt, d.keepAlive = from, now, time.Duration(hello.KeepAlive)*ms
		}
		return
	case d.number == 0 || d.nonce != hello.Nonce:
		h.endSession(now, d)
		for d.number == 0 || h.bySession[d.number] != nil {
			d.number = h.random.Uint32()
		}
		h.bySession[d.number], d.nonce, d.began, d.askedAt = d, hello.Nonce, now, now
		d.free = !slices.ContainsFunc(d.points, func(p *point) bool { return !p.source.Free })
	case d.confirmed:
		return
	}
	d.path, d.heardAt, d.retriedAt, d.keepAlive = from, now, now, time.Duration(hello.KeepAlive)*ms
	d.sendSetup(now)
}

func (d *device) sendSetup(now clock.Time) {
	setup := &sensorwire.Message{Kind: sensorwire.Setup, Nonce: d.nonce, Free: d.free}
	for _, p := range d.points {
		setup.Points = append(setup.Points, p.described(now))
	}
	d.send(now, setup)
}

func (d *device) send(now clock.Time, m *sensorwire.Message) {
	m.Session, m.Clock, d.sentAt = d.number, now.Sample(ms), now
	d.path.Send(m.Append(nil))
}

// hear takes news of the present session.
func (h *Hub) hear(now clock.Time, d *device, from Path, m *sensorwire.Message) {
	// behind bounds how far the device's estimate was behind this clock when the news left, and at all times before.
	behind := now.Sub(clock.StartOf(m.Clock, ms))
	if behind < 0 || behind > now.Sub(d.began)+2*rounding {
		d.path = from
		h.endSession(now, d)
		return
	}
	if !d.confirmed || m.Clock > d.newest {
		d.path, d.newest, d.heardAt = from, m.Clock, now
		h.timeTrip(now, d, max(0, behind-now.Sub(d.sentAt)/driftParts))
	}
	d.confirmed = true
	d.answerDue = d.answerDue || m.WantsAnswer || d.free && now.Sub(d.sentAt) > tellTimeEvery
	for _, s := range m.Signals {
		if p := h.sampled(now, d, s.Point, m.Clock, s.Timing); p != nil {
			h.takeSignal(now, p, behind, s)
		}
	}
	for i := range m.Reports {
		if r := &m.Reports[i]; int(r.Point) < len(d.points) {
			h.sampled(now, d, r.Point, m.Clock, r.Timing)
			h.takeReport(now, d.points[r.Point], m.Clock, r)
		}
	}
	d.noteAbsent(m)
}

// noteAbsent keeps the silence of one point from counting against the rest. It may be only a loss, so the device is asked again now and then.
func (d *device) noteAbsent(m *sensorwire.Message) {
	for _, p := range d.points {
		if p.absent {
			d.askDue = d.askDue || m.WantsAnswer
		} else if !p.sampled && len(m.Signals) > 0 && len(m.Reports) == 0 && clock.StartOf(m.Clock, ms).Sample(p.spec.Period) > p.shown {
			p.absent, d.askDue = true, true
		}
	}
}

func (h *Hub) timeTrip(now clock.Time, d *device, took time.Duration) {
	switch odd := 2*d.trip + oddTrip; {
	case !d.confirmed:
		d.trip = took
	case took > odd:
		// Asking tells it the time, and the answer shows whether the link is really so slow.
		d.trip, took, d.askDue = odd, odd, d.askDue || h.mayRetry(now)
	case took < d.trip/2:
		d.trip = min(d.trip/2, 2*took+oddTrip)
	default:
		d.trip += (took - d.trip) / 8
	}
	for _, p := range d.points {
		h.Host.Trip(now, p.station, p.index, took)
	}
}
