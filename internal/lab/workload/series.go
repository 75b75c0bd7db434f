package workload

import (
	"slices"
	"time"

	"halden.example/bracket/internal/base/prefetch"
)

// Series is one sensor's true values. Sample k holds from Phase + k*period until the next.
type Series struct {
	Phase time.Duration
	// Values is empty for a generated series, which never ends.
	Values []float64
	// Times, unless it is empty, says when each of Values was really taken, by a clock that was not exact.
	Times []time.Duration
	// Retaken is when a device measured its current sample anew, in order. It needs Times.
	Retaken []time.Duration
	// Lapses is for the reads of a when-asked sensor, which need Times too. It says when each of Values ceased to stand.
	Lapses []time.Duration

	family *family
	// gridSeed and place, a share of the way along the network, decide which events strike the sensor.
	seed, gridSeed uint64
	place          float64
}

// SampleAt numbers the sample that is current now. The first one also covers all time before it.
func (s *Series) SampleAt(now, period time.Duration) int64 {
	if len(s.Times) == 0 {
		return int64(max(0, (now-s.Phase)/period))
	} else if last := len(s.Times) - 1; now >= s.Times[last] {
		return int64(last) + int64((now-s.Times[last])/period)
	}
	taken, _ := slices.BinarySearch(s.Times, now+1)
	return int64(max(0, taken-1))
}

// TakenAt is the time of sample k.
func (s *Series) TakenAt(k int64, period time.Duration) time.Duration {
	if last := int64(len(s.Times) - 1); last >= 0 {
		return s.Times[min(k, last)] + time.Duration(max(0, k-last))*period
	}
	return s.Phase + time.Duration(k)*period
}

// Measured returns when the sensor was last measured, and when it next will be.
func (s *Series) Measured(now, period time.Duration) (last, next time.Duration) {
	k := s.SampleAt(now, period)
	last, next = s.TakenAt(k, period), s.TakenAt(k+1, period)
	past, _ := slices.BinarySearch(s.Retaken, now+1)
	if past > 0 {
		last = max(last, s.Retaken[past-1])
	}
	if past < len(s.Retaken) {
		next = min(next, s.Retaken[past])
	}
	return last, next
}

// Prefetch asks for the memory that At will read.
func (s *Series) Prefetch(k int64) {
	if k >= 0 && k < int64(len(s.Values)) {
		prefetch.Of(&s.Values[k])
	}
}

// At returns sample k. Before its first value a series has the first, and after its last the last.
// NaN is a bad reading.
func (s *Series) At(k int64) float64 {
	k = max(k, 0)
	if s.family == nil {
		return s.Values[min(k, int64(len(s.Values)-1))]
	}
	at, event := s.Phase+time.Duration(k)*s.family.period, 0.0
	if s.family.signal.surge != 0 {
		event = eventStrength(s.gridSeed, s.place, at)
	}
	sample := s.family.signal.at(s.seed, k, event)
	if s.family.story == nil {
		return sample
	}
	return s.family.signal.metered(s.family.story(sample, moment{s.gridSeed, s.place, at.Seconds()}))
}
