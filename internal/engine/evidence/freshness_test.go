package evidence

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

func TestHoldDoublesWhileFreshQueriesKeepComingBack(t *testing.T) {
	s := &Store{sampleGroups: make([]SampleGroup, 1)}
	for _, step := range []struct{ at, hold int }{{-100, 30}, {-90, 30}, {-50, 60}, {20, 120}, {150, 240}, {400, 240}, {1000, 30}} {
		now := clock.Time(time.Duration(step.at) * time.Second)
		s.NoteFresh(now, &Need{})
		if own, beside := s.sampleGroups[0].FreshFor(now); own.Seconds() != float64(step.hold) || beside != 0 {
			t.Errorf("at %d s it is held for %v, and for %v beside", step.at, own, beside)
		}
	}
}
