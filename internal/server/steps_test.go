package server

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

func TestLongestStepOutlastsAScrapeAndIsThenForgotten(t *testing.T) {
	var s steps
	at := clock.Time(3*stepWindow - 1)
	s.note(at, 90*time.Millisecond, time.Millisecond)
	s.note(at.Add(time.Second), 3*time.Millisecond, 2*time.Millisecond)
	if elapsed, cpu := s.longest(at.Add(stepWindow)); elapsed != 90*time.Millisecond || cpu != 2*time.Millisecond {
		t.Errorf("one window later: %v, and %v of CPU", elapsed, cpu)
	}
	if elapsed, _ := s.longest(at.Add(2 * stepWindow)); elapsed != 3*time.Millisecond {
		t.Errorf("two windows later: %v", elapsed)
	}
}
