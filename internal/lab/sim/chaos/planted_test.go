package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// acknowledgeEarly acknowledges frames as they arrive, while they still wait to be kept.
func acknowledgeEarly(up *wire.Up, reply func(*wire.Down)) time.Duration {
	down := &wire.Down{Generation: up.Generation, Serving: true, Sent: up.Echo}
	for _, frame := range up.Frames {
		down.Orders = append(down.Orders, wire.Order{Station: frame.Station, Incarnation: frame.Incarnation, Ack: frame.Seq})
	}
	if len(down.Orders) > 0 {
		reply(down)
	}
	return 30 * time.Millisecond
}

// trustSilence lets a vouch cover the sensors that the station has not heard from.
func trustSilence(up *wire.Up, _ func(*wire.Down)) time.Duration {
	for _, frame := range up.Frames {
		if frame.Vouch != nil {
			frame.Vouch.Behind = nil
		}
	}
	return 0
}

// readPatternsLate has each pattern begin one sample after its promise.
func readPatternsLate(up *wire.Up, _ func(*wire.Down)) time.Duration {
	for _, frame := range up.Frames {
		for i := range frame.Reports {
			frame.Reports[i].Promise.Pattern <<= 1
		}
	}
	return 0
}

// numberBlind takes every signal to be about the promise in the sensor's last report.
type numberBlind struct {
	sim.Host
	promises map[[2]int]uint32
}

func (h numberBlind) Report(now clock.Time, station int, r *wire.Report) {
	h.promises[[2]int{station, int(r.Sensor)}] = r.Promise.Number
	h.Host.Report(now, station, r)
}

func (h numberBlind) Signal(now clock.Time, station int, sensor uint16, s wire.Signal) {
	s.Promise = h.promises[[2]int{station, int(sensor)}]
	h.Host.Signal(now, station, sensor, s)
}

func TestPlantedBugsAreCaught(t *testing.T) {
	most := max(300, *seeds)
	wrong := func(r *check.Result) int { return r.Wrong }
	for _, bug := range []struct {
		name  string
		seams Seams
		shows func(*check.Result) int
	}{
		{"acknowledging before the evidence is kept", Seams{Up: acknowledgeEarly}, func(r *check.Result) int { return r.Stale }},
		{"trusting silence", Seams{Up: trustSilence}, wrong},
		{"reading patterns a sample late", Seams{Up: readPatternsLate}, wrong},
		{"ignoring the promise number in a signal", Seams{Host: func(h sim.Host) sim.Host { return numberBlind{h, map[[2]int]uint32{}} }}, wrong},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+most; seed++ {
				if result, err := Trial(seed, bug.seams, nil); err != nil && bug.shows(result) > 0 {
					t.Logf("caught by seed %d", seed)
					return
				}
			}
			t.Errorf("%d seeds did not catch it", most)
		})
	}
}
