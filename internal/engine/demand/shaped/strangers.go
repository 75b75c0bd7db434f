package shaped

import (
	"math"
	"math/bits"
	"slices"
)

const (
	// Thresholds are taken not to recur once strangerRun have come that did not. One that does makes up for returnWorth.
	strangerRun, returnWorth = 128, 16
	// One that is within followReach of the range from one of the last few is moving, and its marks do tell where it goes next.
	followReach = 0.002
	// So many of the latest are kept, to tell when one does come back.
	strangersKept = 1024
	// The cost of the next is expected from the last strangerMemory, or from those of strangerSamples if they are more.
	// Bands take samples to follow a price, and one that moved faster would swing between too wide and too narrow.
	strangerMemory, strangerSamples = 512, 5
	// A count that probes also keeps its caller waiting, and takes several times the planner's time. Bands that are a
	// little narrower spare most of that, so they are priced in full once one stranger in probedWeight probes.
	probedWeight = 32
)

// strangers is the new thresholds of a count, while those hardly ever come back. A mark for one would speak only of the past,
// and would have to be priced, sent and weighed at every contact. They put a price on width instead.
type strangers struct {
	run  int
	last [4]float64
	// latest is a hash table in which a newcomer takes the place of another.
	latest *[strangersKept]float64
	// paid is as for a threshold, over the latest strangers. Each counts for weight.
	paid   [costLevels]float32
	weight float32
}

func (s *strangers) prevail() bool { return s.latest != nil }

// came notes a threshold that is new.
func (s *strangers) came(at, reach float64) {
	if slices.ContainsFunc(s.last[:], func(last float64) bool { return math.Abs(at-last) <= reach }) {
		s.count(-1)
	} else {
		s.count(1)
	}
	copy(s.last[1:], s.last[:])
	s.last[0] = at
}

// cameBack notes one that is asked for the second time.
func (s *strangers) cameBack() { s.count(-returnWorth) }

func (s *strangers) count(more int) {
	switch s.run = min(max(s.run+more, 0), 2*strangerRun); {
	case s.run == 0:
		s.latest = nil
	case s.run >= strangerRun && s.latest == nil:
		s.latest = new([strangersKept]float64)
		for i := range s.latest {
			s.latest[i] = math.NaN()
		}
		for i := range s.paid {
			s.paid[i] = 1
		}
	}
}

func (s *strangers) placeOf(at float64) *float64 {
	const scatter = 0x9e3779b97f4a7c15
	place, _ := bits.Mul64(math.Float64bits(at)*scatter, strangersKept)
	return &s.latest[place]
}

func (s *strangers) has(at float64) bool { return s.prevail() && *s.placeOf(at) == at }

func (s *strangers) add(at, perSample float64) {
	*s.placeOf(at), s.weight = at, float32(1/max(strangerMemory, strangerSamples*perSample))
	for i := range s.paid {
		s.paid[i] -= s.paid[i] * s.weight
	}
}

func (s *strangers) probed(dearest float64) {
	cost := 1.0
	for i, was := range s.paid {
		s.paid[i] = min(1, was+float32(probedWeight*min(1, dearest/cost))*s.weight)
		cost *= costRatio
	}
}
