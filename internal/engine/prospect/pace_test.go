package prospect

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

func TestPlanGoesFasterOnlyIfThatMakesItsDeadline(t *testing.T) {
	const probes = 20_000
	for within, want := range map[time.Duration]time.Duration{
		5 * time.Second: probes * probeGap, 300 * time.Millisecond: 300 * time.Millisecond, 100 * time.Millisecond: probes * probeGap,
	} {
		s := &Pending{probePace: clock.Rested}
		pace := PaceOf(probes, within)
		for i := range probes - 1 {
			s.takeTurn(0, s.NextTurn(0, pace, i))
		}
		if last := s.NextTurn(0, pace, probes-1); last > want || last < want-2*probeBurst {
			t.Errorf("with %v, the last probe leaves after %v, want about %v", within, last, want)
		}
	}
}

func TestUrgentProbesHoldOthersUpOnlyBriefly(t *testing.T) {
	s := &Pending{probePace: clock.Rested}
	for range 100_000 {
		s.takeTurn(0, 0)
	}
	if wait := s.NextTurn(0, Pace{Overlong: true}, 0); wait == 0 || wait > 2*probeBurst {
		t.Errorf("the next waits %v", wait)
	}
}

func TestPlansThatFitTheirDeadlinesMakeThemHoweverManyComeTogether(t *testing.T) {
	const probes, within = 2000, 100 * time.Millisecond
	s := &Pending{probePace: clock.Rested}
	for plan := range 20 {
		for i := range probes {
			wait := s.NextTurn(0, PaceOf(probes, within), i)
			if s.takeTurn(0, wait); wait > within {
				t.Fatalf("probe %d of plan %d waits %v", i, plan, wait)
			}
		}
	}
	if wait := s.NextTurn(0, Pace{Overlong: true}, 0); wait > within+2*probeBurst {
		t.Errorf("all have left after %v, but the next waits %v", within, wait)
	}
}
