package workload

import "time"

// Series is one sensor's true values. Sample k holds from Phase + k*period until the next.
type Series struct {
	Phase time.Duration
	// Values is empty for a generated series, which never ends.
	Values []float64

	family *family
	// gridSeed and place, a share of the way along the network, decide which events strike the sensor.
	seed, gridSeed uint64
	place          float64
}

// At returns sample k. Before its first value a series has the first, and after its last the last.
// NaN is a bad reading.
func (s *Series) At(k int64) float64 {
	k = max(k, 0)
	if s.family == nil {
		return s.Values[min(k, int64(len(s.Values)-1))]
	}
	event := 0.0
	if s.family.signal.surge != 0 {
		event = eventStrength(s.gridSeed, s.place, s.Phase+time.Duration(k)*s.family.period)
	}
	return s.family.signal.at(s.seed, k, event)
}
