package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

func TestDeadbandExcusesAJumpButNotAClimb(t *testing.T) {
	for _, c := range []struct {
		values []float64
		broken bool
	}{{[]float64{10, 15, 10, 15, 16}, false}, {[]float64{10, 15.5}, true}, {[]float64{10, 13, 16, 19}, true}, {[]float64{19, 16, 13, 10}, true}} {
		r, broken := newRate(wire.Spec{Period: time.Second, Source: "feed://a?deadband=2"}), false
		r.trail, r.step, r.laterStep = newTrail(r.declared), 1, 1
		for k, v := range c.values {
			over, _ := r.trail.take(&r, read{truth: interval.Point(v).Widen(r.deadband), sample: int64(k)}, int64(k))
			broken = over > 0 || broken
		}
		if broken != c.broken {
			t.Errorf("%v gave %v", c.values, broken)
		}
	}
}

func TestAgesOfFedValuesAreBoundedCloselyAndSeldomTold(t *testing.T) {
	for _, gap := range []int64{1, 2, 60} {
		m, told := newMember(wire.Spec{Period: time.Second, Source: "feed://a?heartbeat_ms=120000"}, 0), int64(0)
		for k := range int64(600) {
			start, measured := clock.StartOf(k, time.Second), clock.StartOf(k-k%gap, time.Second).Add(-700*time.Millisecond)
			if m.timeFedValue(k, measured, start); m.latenessChanged || m.measuredChanged {
				told, m.latenessChanged, m.measuredChanged = told+1, false, false
			}
			known := start.Add(-m.lateness.Early)
			if m.dated {
				known = max(known, m.measured.At)
			}
			if off := measured.Sub(known); off < 0 || off > time.Second/4 {
				t.Fatalf("with a value each %d s, sample %d is dated %v early", gap, k, off)
			}
		}
		if told > 600/gap+9 || gap == 1 && told > 1 {
			t.Errorf("with a value each %d s, ages were told %d times", gap, told)
		}
	}
}
