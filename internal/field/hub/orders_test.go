package hub

import (
	"testing"
	"time"

	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/sensorlink"
)

// pair is a bench with a device, which has room for so many points. Its next losses datagrams are lost, and it has sent spoken in all.
type pair struct {
	*bench
	device               *sensorlink.Device
	now                  clock.Time
	room, losses, spoken int
}

func newPair(periods ...time.Duration) *pair {
	p := &pair{bench: newBenchOf(periods...), now: noon.Add(10 * ms), room: sensorwire.MaxPoints}
	p.restart()
	return p
}

func (p *pair) restart() {
	p.device = testtool.MustGet(sensorlink.NewDevice(sensorlink.Config{Name: "d", Nonce: uint32(p.spoken + 1), Read: func(string) (float64, time.Duration) { return 1, 0 }}))
}

func (p *pair) pass(d time.Duration) {
	for end := p.now.Add(d); p.now < end; p.now = p.now.Add(ms) {
		for _, m := range p.sent {
			m.Points = m.Points[:min(len(m.Points), p.room)]
			p.device.Receive(p.now.Sub(noon), m.Append(nil))
		}
		p.sent = nil
		for datagram := p.device.Next(p.now.Sub(noon)); datagram != nil; datagram = p.device.Next(p.now.Sub(noon)) {
			if p.spoken, p.losses = p.spoken+1, p.losses-1; p.losses < 0 {
				p.Receive(p.now, p, datagram)
			}
		}
		p.Tick(p.now)
	}
}

func (p *pair) probe(sensor uint16, terms wire.Terms) (answered bool) {
	k := p.now.Sample(p.stations[0].points[sensor].spec.Period)
	p.reports = nil
	p.Command(p.now, 0, &wire.Command{Sensor: sensor, Probe: true, From: k, Through: k, Terms: terms})
	p.pass(500 * ms)
	return len(p.reports) > 0
}

func TestLostFirstNewsIsAskedForAgain(t *testing.T) {
	for losses := range 4 {
		p := newPair(time.Second)
		p.pass(ms)
		p.losses = losses
		if p.pass(3 * time.Second); !p.probe(0, wire.Terms{}) {
			t.Errorf("after %d losses, the device does not answer", losses)
		}
	}
}

func TestNewSessionSkipsOnlyASampleThatWasShown(t *testing.T) {
	for _, shown := range []bool{false, true} {
		p := newPair(time.Hour)
		if p.pass(time.Second); shown {
			p.probe(0, wire.Terms{})
		}
		if p.restart(); p.probe(0, wire.Terms{}) == shown {
			t.Errorf("with a sample that was shown: %t, the new session gave %v", shown, p.reports)
		}
	}
}

func TestPointBeyondRoomIsSilentAlone(t *testing.T) {
	p := newPair(time.Second, time.Second)
	p.room = 1
	p.probe(1, wire.Terms{})
	if p.pass(10 * time.Second); p.due[0] < p.now || p.due[1] > p.now.Add(-5*time.Second) || p.spoken > 5 {
		t.Errorf("the points are due in %v and %v, after %d datagrams", p.due[0].Sub(p.now), p.due[1].Sub(p.now), p.spoken)
	}
}

func TestDeviceSignalsAtThePaceOfItsOwnSamples(t *testing.T) {
	const every, lasts = 100 * ms, 2 * time.Minute
	for _, periods := range [][]time.Duration{{5 * time.Second}, {30 * time.Second}, {333 * ms, time.Second}} {
		p, samples := newPair(periods...), 0
		for i, period := range periods {
			p.probe(uint16(i), wire.Terms{Rule: wire.Priced, Price: 1, PushFor: 1000})
			samples += int(lasts / period)
		}
		p.spoken = 0
		for range lasts / every {
			p.vouches = station.Vouches{Beat: clock.StartOf(p.now.Sample(every), every), Until: p.now.Add(time.Second), Every: every}
			p.pass(every)
		}
		if p.spoken < samples/2 || p.spoken > 5*samples/2 {
			t.Errorf("with periods of %v, %d samples took %d datagrams", periods, samples, p.spoken)
		}
	}
}

func TestUnlistedDeviceIsForgottenOnceItFallsSilent(t *testing.T) {
	p := newPair(time.Second)
	p.pass(time.Second)
	p.Enrol(p.now, 0, nil, nil)
	if p.pass(10 * time.Minute); len(p.byName) != 1 {
		t.Error("a device that still says hello was forgotten")
	}
	p.losses = 1000
	if p.pass(10 * time.Minute); len(p.byName)+len(p.agenda) > 0 {
		t.Error("a silent device was kept")
	}
}
