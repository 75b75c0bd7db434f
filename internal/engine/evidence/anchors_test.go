package evidence

import (
	"math"
	"testing"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

func TestJumpBetweenTwoProcessesBreaksTheRate(t *testing.T) {
	now := midway(1)
	afresh := func(b *bench) (last *Store) {
		last, b.Store = b.Store, NewStore(b.Inventory, b.Layout)
		b.Open(now)
		b.ClockLost(clock.Loss{At: now, Most: clock.AnyLoss})
		return last
	}
	copied := func(b *bench) {
		last := afresh(b)
		b.Import(now, now, Moment{now, now}, new(last.Export(Instant{At: now}, last.Cursors[0])), b)
	}
	excursion := func(b *bench) {
		b.hear(1, wire.Frame{Reports: []wire.Report{{Sensor: rated, Seq: 2, Sample: 1, Values: []float64{150}}}})
	}
	for name, between := range map[string]func(*bench){
		"nothing": func(*bench) {},
		"a bad reading": func(b *bench) {
			b.hear(1, wire.Frame{Reports: []wire.Report{{Sensor: rated, Seq: 2, Sample: 1, Values: []float64{math.NaN()}}}})
		},
		"an edit":                      func(b *bench) { b.edit(func(s *inventory.Sensor) { s.Limits.Hi = 200 }) },
		"a stop of the server's clock": func(b *bench) { b.ClockLost(clock.Loss{At: now, Most: clock.AnyLoss, Proven: true}) },
		"a new witness":                func(b *bench) { b.ClockLost(clock.Loss{At: now, Most: clock.AnyLoss}) },
		"an excursion":                 excursion,
		"a copy":                       copied,
		"an excursion and a copy":      func(b *bench) { excursion(b); copied(b) },
		"a new generation":             func(b *bench) { last := afresh(b); b.Inherit(last) },
		"a move": func(b *bench) {
			departing := afresh(b).Departing(now, &Edition{Site: inventory.SiteOf(b.Inventory)})
			b.Adopt(Moment{now, now}, wire.SitePartition, departing)
		},
	} {
		for _, value := range []float64{50 + 2*6, 90} {
			b := newBench(t)
			between(b)
			first := wire.Frame{
				Station: "s", Incarnation: 2, Seq: 1, Snapshot: true, Digest: b.stations[0].WantedDigest, Sampling: midway(0),
				Reports: []wire.Report{{Sensor: rated, Seq: 1, Values: []float64{value}}},
			}
			b.Take(midway(5), 1, Moment{midway(5), midway(5)}, &Batch{Arrivals: []Arrival{{Process: 2, Move: 1, Frames: []wire.Frame{first}}}}, b)
			if want := value == 90 && name != "a stop of the server's clock"; b.sensors[rated].JumpWithheld != want {
				t.Errorf("with %s between 50 and %v, a jump is found: %v", name, value, !want)
			}
		}
	}
}

func TestJumpInDoubtAtARestartIsJudgedByTheServersClock(t *testing.T) {
	for value, broken := range map[float64]bool{50 + 2*10: false, 95: true} {
		b := newBench(t)
		b.take(10, wire.Frame{
			Station: "s", Incarnation: 1, Seq: 2, Sampling: midway(1), Health: []wire.Health{{Sensor: rated, RateDoubted: true}},
			Reports: []wire.Report{{Sensor: rated, Seq: 2, Sample: 1, Values: []float64{value}}},
		})
		first := wire.Frame{Station: "s", Incarnation: 2, Seq: 1, Snapshot: true, Digest: b.stations[0].WantedDigest, Health: []wire.Health{{Sensor: rated}}}
		b.Take(midway(11), 1, Moment{midway(11), midway(11)}, &Batch{Arrivals: []Arrival{{Process: 2, Move: 1, Frames: []wire.Frame{first}}}}, b)
		if b.sensors[rated].TrustsRate() == broken {
			t.Errorf("after a stop of 9 s and a move from 50 to %v, the rate is trusted: %v", value, broken)
		}
	}
}
