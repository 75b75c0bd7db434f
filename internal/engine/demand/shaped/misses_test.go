package shaped

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/query"
)

// countedSite has slow sensors with a rate, of which the first four are counted above 52 in 200 ms.
func countedSite(t *testing.T, readings ...float64) (s *site, ask func()) {
	s = newSite(t, len(readings))
	for i, reading := range readings {
		state := s.store.Sensor(int32(i))
		state.Step, state.Lag, state.Reading = 0.5, 400*time.Millisecond, reading
		state.Latest.Lo, state.Latest.Hi = reading-0.1, reading+0.1
	}
	q := &query.Question{Aggregate: query.Count, Test: query.Comparison{Operator: query.Above, Limit: 52}, Sets: []*query.Set{set(0, 4)}}
	return s, func() {
		s.Policy.Asked(s.now, &evidence.Asked{Question: q, Width: 1, Deadline: 200 * time.Millisecond})
	}
}

func TestOnlySensorsThatAQuestionNeedsAfreshAreMissed(t *testing.T) {
	s, ask := countedSite(t, 40, 51.7, 40, 40, 40)
	s.store.Sensor(2).Step = math.Inf(1)
	s.pass(10, func() { ask(); s.Asked(s.now, least, set(3, 4), 1, time.Second) })
	for sensor, want := range []bool{false, true, true, true, false} {
		if s.Misses(s.now, int32(sensor), time.Second) != want {
			t.Errorf("sensor %d should be missed: %v", sensor, want)
		}
	}
	if !s.Misses(s.now, 0, 30*time.Second) {
		t.Error("a sensor is not missed although its rate would take it past the threshold")
	}
}
