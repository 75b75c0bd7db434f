package station

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestPushWaitsForTheStillUnlessItIsNewsOrAVouchIsWanted(t *testing.T) {
	stills := wire.Order{VouchEvery: 4500 * time.Millisecond, VouchPhase: 4 * time.Second, VouchFor: 10 * time.Second, Patience: 50 * time.Millisecond}
	asked := stills
	asked.VouchNow = true
	for name, c := range map[string]struct {
		value float64
		then  *wire.Order
		waits bool
	}{
		"ordinary":           {0, &stills, true},
		"a bad reading":      {math.NaN(), nil, false},
		"beyond the limits":  {1e9, nil, false},
		"a vouch is wanted":  {0, &asked, false},
		"the stills are off": {0, &wire.Order{}, false},
	} {
		y := newYard()
		pushes := func(d time.Duration) (n int) {
			for end := y.now.Add(d); y.now < end; {
				for sensor := range uint16(2) {
					y.Signal(y.now, 0, sensor, wire.Signal{Sample: y.now.Sample(time.Second), Promise: firstPromise})
				}
				y.pass(10 * time.Millisecond)
				for _, f := range y.frames() {
					ack := stills
					ack.Ack, n = f.Seq, n+len(f.Reports)
					y.order(ack)
				}
			}
			return n
		}
		y.Report(y.now, 0, &wire.Report{Seq: 2, Values: []float64{0}}) // That is its only value inside the limits.
		y.order(stills)
		pushes(1100 * time.Millisecond)
		y.Report(y.now, 0, &wire.Report{Seq: 3, Pushed: true, Sample: y.now.Sample(time.Second), Values: []float64{c.value}})
		if c.then != nil {
			y.order(*c.then)
		}
		if soon, later := pushes(time.Second), pushes(time.Second); soon+later != 1 || (later == 1) != c.waits {
			t.Errorf("%s: %d left at once, and %d later", name, soon, later)
		}
	}
}

func TestLinkedDeviceIsGivenNoBeatOfStills(t *testing.T) {
	y, beat := newYard(), wire.StillBeat(time.Second, 4500*time.Millisecond, time.Second)
	s, relayed := &y.stations[0], 0
	s.members[0].linked = true
	ack := wire.Command{Terms: wire.Terms{Rule: wire.Priced, Beat: beat}, Offer: wire.Promise{Number: 2*s.members[0].seq + 1, Beat: beat, Ease: 1}}
	s.obey(&wire.Order{Commands: []wire.Command{ack}}, y.now, func(c *wire.Command) {
		if relayed++; c.Terms.Beat.OfStills() || c.Offer.Live() {
			t.Errorf("it relayed %+v", c)
		}
	})
	if relayed != 1 {
		t.Errorf("it relayed %d commands", relayed)
	}
}
