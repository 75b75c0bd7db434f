package chaos

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/model/wire"
)

// In this seed a row with a device's newest sample crosses a probe for its last four.
func TestRowDoesNotAnswerAProbeForOlderSamples(t *testing.T) {
	if _, err := survive(LateReadSeeds+EditSeeds+20069, nil); err != nil {
		t.Error(err)
	}
}

// Only the newest row of each frame arrives, as when one that was made for a vouch crosses a probe.
func TestRoundMovesOnToARowThatBeginsAfterItsInstant(t *testing.T) {
	m := meter{id: "a", station: "s", reads: counting, timed: slices.Repeat([]sim.Read{{Taken: time.Millisecond, Answered: 2 * time.Millisecond}}, sceneSeconds)}
	s, stripped := newScene(t, m), 0
	s.keepAsking("sum(load)", 0, 30, api.Answer)
	s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
		for i := range up.Frames {
			if f := &up.Frames[i]; len(f.Rows) > 1 {
				f.Rows, stripped = f.Rows[len(f.Rows)-1:], stripped+1
			}
		}
		return 0
	}
	s.Weather.Reach = 80 * time.Millisecond
	for sent := 45950 * time.Millisecond; sent < 95*time.Second; sent += 12010 * time.Millisecond {
		s.RunUntil(sent)
		if reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 2000}); reply.Status != api.Answer {
			t.Errorf("at %v: %+v", sent, reply)
		}
	}
	if stripped == 0 {
		t.Error("no row was left out")
	}
}

// In this seed such a row once had a healed site refuse a quantile, with most of its deadline left.
func TestHealedSiteAnswersDespiteACrossingRow(t *testing.T) {
	if _, err := survive(PartitionSeeds+AnyStopSeeds+92008403, nil); err != nil {
		t.Error(err)
	}
}
