package workload

import "time"

// Series is one sensor's true values. Sample k holds from Phase + k*period until the next.
type Series struct {
	Phase time.Duration
	// Values is empty for a generated series, which never ends.
	Values []float64

	signal *signal
	seed   uint64
}

// At returns sample k. Before its first value a series has the first, and after its last the last.
// NaN is a bad reading.
func (s *Series) At(k int64) float64 {
	k = max(k, 0)
	if s.signal != nil {
		return s.signal.at(s.seed, k)
	}
	return s.Values[min(k, int64(len(s.Values)-1))]
}
