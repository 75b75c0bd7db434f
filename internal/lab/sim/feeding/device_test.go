package feeding

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/sensorlink"
)

// Package chaos tries the sensor link under all other faults, but its devices stand still with their station.
func TestLinkedSensorsStayTrueWhileOnlyTheStationsClockStops(t *testing.T) { try(t, newLinkedWorld) }

// The device takes that sample during the stop. By the station's clock, its datagram then comes in good time.
func TestLinkedSensorsStayTrueWhenTheClockStopsJustBeforeASample(t *testing.T) {
	try(t, newWorldThatStopsBeforeSamples)
}

// Few seeds ask about a sample at whose very start the clock stood. These do, though a change of timing can move some.
func TestStopWithinATickJustBeforeASampleVoidsIt(t *testing.T) {
	for _, seed := range []uint64{199, 493, 547, 629, 709, 891, 941, 1519} {
		w := newWorldThatStopsBeforeSamples(seed)
		w.suffer(30 * time.Second)
		if w.examine(); len(w.faults) > 0 {
			t.Errorf("seed %d: %v", seed, w.faults[0])
		}
	}
}

func newWorldThatStopsBeforeSamples(seed uint64) *world {
	w := newLinkedWorld(seed)
	w.device.queues = seed%2 == 0
	for at := 3 * time.Second; at < 26*time.Second; at += w.between(3*time.Second, 6*time.Second) {
		w.after(at, w.stopBeforeASample)
	}
	return w
}

func (w *world) stopBeforeASample() {
	untilSample := time.Second - w.machine.now().Sub(0)%time.Second
	w.after(untilSample-oneOf(w, 0, 0, step, 2*step, 5*step), func() {
		w.machine.stoppedUntil = w.now.Add(w.between(300*ms, 3*time.Second))
		w.tracef("stopped clock, until %v", w.machine.stoppedUntil.Sub(0))
	})
}

func newLinkedWorld(seed uint64) *world {
	w := newWorld(seed)
	for _, q := range w.quantities {
		q.onDemand, q.deadband = false, 0
	}
	w.serverRestarts, w.device = true, newDevice(w)
	w.nextGrid()
	w.startServer()
	return w
}

// device has a machine of its own, whose clock tells the true time.
type device struct {
	*world
	link      *sensorlink.Device
	signals   string
	starts    uint32
	downUntil clock.Time
	// queues says that the network keeps what comes during a stop, and passes it on in the moments after.
	queues bool
}

func newDevice(w *world) *device {
	d := &device{world: w, signals: oneOf(w, "asked", "free")}
	d.restart(w.now)
	return d
}

func (d *device) restart(at clock.Time) {
	w := d.world
	read := func(point string) (float64, time.Duration) {
		q := w.quantity(point)
		q.samples = append(q.samples, sample{measured: w.now, taken: w.now})
		return q.at(w.now), 0
	}
	d.link = testtool.MustGet(sensorlink.NewDevice(sensorlink.Config{Name: "d", KeepAlive: 2 * time.Second, Nonce: d.starts << 16, Read: read}))
	d.starts, d.downUntil = d.starts+1, at
}

func (d *device) delay() time.Duration {
	if d.healed || d.IntN(10) > 0 {
		return d.between(2*ms, 10*ms)
	}
	return d.between(10*ms, 5*time.Second)
}

func (d *device) turn() {
	if d.now < d.downUntil {
		return
	}
	for datagram := d.link.Next(d.now.Sub(0)); datagram != nil; datagram = d.link.Next(d.now.Sub(0)) {
		delay := d.delay()
		if d.queues && d.now < d.machine.stoppedUntil {
			delay += d.machine.stoppedUntil.Sub(d.now)
		}
		d.after(delay, func() {
			// A machine that is stopped may lose what comes, or find it waiting.
			if d.now >= d.machine.stoppedUntil || d.machine.stoppedUntil%2 == 0 {
				d.process.datagrams = append(d.process.datagrams, datagram)
			}
		})
	}
}

func (d *device) Send(datagram []byte) {
	d.after(d.delay(), func() { d.link.Receive(d.now.Sub(0), datagram) })
}
func (*device) SpeaksFor(string) bool { return true }

func (p *process) readDatagrams(now clock.Time) {
	for _, datagram := range p.datagrams {
		p.hub.Receive(now, p.device, datagram)
	}
	p.datagrams = nil
}

// checkLinked wants a sample that was the device's latest in the query's window, or else the live value, to which a rate widens.
// Servers ignore a stop of up to feed.Prompt.
func (w *world) checkLinked(a *asking, q *quantity, x api.Explanation) {
	if a.sent > q.unwitnessed && x.Low == x.High {
		q.unwitnessed = 0
	}
	proven := q.rated && holds(x, q.at(a.sent))
	for i, s := range q.samples {
		proven = proven || holds(x, q.at(s.taken)) && (i+1 == len(q.samples) || q.samples[i+1].taken >= a.sent.Add(-feed.Prompt))
	}
	if !proven {
		w.failf("%s was said to be in [%v, %v] from %v on, when it was %v", q.id, x.Low, x.High, a.sent.Sub(0), q.at(a.sent))
	}
}
