package timetable

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

func TestRepliesAreSpreadOnlyWhenManyAreDueTogether(t *testing.T) {
	alone := For(&api.Request{DeadlineMs: 500}, new(query.Question))
	for gap, want := range map[time.Duration]time.Duration{0: 40 * time.Millisecond, time.Millisecond: time.Millisecond} {
		var crowd Crowd
		var most time.Duration
		for i := range 2001 {
			times := crowd.Join(clock.Time(time.Duration(i)*gap), alone)
			if most = max(most, alone.GiveUp-times.GiveUp); times.GiveUp-times.Engine != alone.GiveUp-alone.Engine {
				t.Fatalf("got %+v from %+v", times, alone)
			}
		}
		if most > want || most < want*9/10 {
			t.Errorf("with queries %v apart, one is given up %v sooner, want %v", gap, most, want)
		}
	}
}
