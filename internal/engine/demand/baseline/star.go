package baseline

import (
	"math"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

var starSettings = []setting{
	{"budget", 1.2, 0.01, 100},    // the widths' total, in accuracies; probes make up any excess
	{"period", 1, 0.5, 600},       // seconds between allotments
	{"notify", 3, 1, math.Inf(1)}, // a band this many times its allotment is worth a contact to narrow
	{"asks", 3, 1, 10_000},        // recent asks that make an accuracy a standing one
}

// star is STAR (Jain and others, 2007) for the members of recurring sums, and adaptive for all other sensors.
// Each sum's accuracy is split by the cube root of each member's cost times its variance, which is the best split
// for random walks. Every band follows the sensor's own forecast of its slope.
type star struct {
	*adaptive
	standingSums
	period         time.Duration
	budget, notify float64
	// widths is each sensor's allotment, or zero if it is in no standing sum.
	widths []float64
	next   clock.Time
}

func newStar(store *evidence.Store, v values) Policy {
	return &star{
		adaptive: newAdaptive(store, v), standingSums: newStandingSums(v),
		period: time.Duration(v["period"] * float64(time.Second)), budget: v["budget"], notify: v["notify"],
		widths: make([]float64, store.NumSensors()),
	}
}

func (s *star) Asked(now clock.Time, q *query.Question, set *query.Set, width float64, _ time.Duration) {
	s.note(now, q, set, width)
}

func (s *star) Terms(now clock.Time, sensor int32, pushed bool) wire.Terms {
	if width := s.widths[sensor]; width > 0 {
		return wire.Terms{Rule: wire.Sloped, Width: width}
	}
	return wire.Terms{Rule: wire.Sloped, Width: s.adaptive.Terms(now, sensor, pushed).Width}
}

func (s *star) Renewals(now clock.Time) []int32 {
	renewals := s.adaptive.Renewals(now)
	if now < s.next {
		return renewals
	}
	s.next = now.Add(s.period)
	s.allot(s.standing(now, s.budget))
	for i, width := range s.widths {
		if promise := s.store.Expected(s.store.Sensor(int32(i))); width > 0 && promise.Live() && promise.Hi-promise.Lo > s.notify*width {
			renewals = append(renewals, int32(i))
		}
	}
	return renewals
}

// allot scales each sensor's weight by the least that any of its sums allows. Further rounds hand out
// what a sum has left over because some of its members are in a tighter one.
func (s *star) allot(sums []*standingSum) {
	const rounds = 6
	clear(s.widths)
	for _, sum := range sums {
		for _, i := range sum.members {
			s.widths[i] = s.weight(i)
		}
	}
	scales := make([]float64, len(s.widths))
	for range rounds {
		clear(scales)
		for _, sum := range sums {
			total := 0.0
			for _, i := range sum.members {
				total += s.widths[i]
			}
			for _, i := range sum.members {
				if scale := max(sum.budget, math.SmallestNonzeroFloat32) / total; scales[i] == 0 || scale < scales[i] {
					scales[i] = scale
				}
			}
		}
		for i, scale := range scales {
			s.widths[i] *= scale
		}
	}
}

// weight leaves jumps out of the variance, since no likely band would hold them.
func (s *star) weight(sensor int32) float64 {
	state := s.store.Sensor(sensor)
	step := s.first * state.Limits.Width() / 10
	if p := &state.Profile; p.Known() {
		step = math.Hypot(float64(p.Noise), float64(p.Wander))
	}
	return math.Cbrt(state.Cost*step*step/s.store.SampleGroup(state.SampleGroup).Period.Seconds()) + math.SmallestNonzeroFloat32
}
