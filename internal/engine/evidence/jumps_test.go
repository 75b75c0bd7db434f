package evidence

import (
	"math"
	"testing"

	"halden.example/bracket/internal/model/wire"
)

func TestValueAfterAJumpWaitsForTheLogOrAnExcuse(t *testing.T) {
	for _, verdict := range []wire.Health{{RateBroken: true}, {RateDoubted: true, JumpExcused: true}, {}} {
		b := newBench(t)
		b.hear(1, wire.Frame{
			Reports: []wire.Report{{Sensor: rated, Seq: 2, Sample: 1, Values: []float64{70}, Promise: wire.Promise{Number: 4, Start: 1, Lo: 65, Hi: 75}}},
			Health:  []wire.Health{{Sensor: rated, RateDoubted: true}},
		})
		b.vouch(2)
		expectWithheld := func() {
			t.Helper()
			b.expect(rated, midway(0), 50, 50)
			b.expect(rated, midway(1), 0, 100)
			if b.expect(rated, midway(2), 0, 100); !b.sensors[rated].AwaitsLog() {
				t.Error("its push may be acknowledged")
			}
		}
		expectWithheld()
		if b.hearUnlogged(2, wire.Frame{Health: []wire.Health{verdict}}); verdict.RateBroken {
			expectWithheld()
			b.commit(2, b.Amendment(math.MaxInt, false))
		}
		b.expect(rated, midway(1), 70, 70)
		if b.expect(rated, midway(2), 65, 75); b.sensors[rated].AwaitsLog() {
			t.Errorf("after %+v, its push must still wait", verdict)
		}
	}
}
