package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing/alarms"
)

// The others may know that the hold has ended.
func TestReturningServerGivesItsOldHoldOnlyOnceItCouldHaveHeardOfItsEnd(t *testing.T) {
	s, back, wall := NewScheduler(1, 1), clock.Time(time.Hour), time.Unix(1e9, 0)
	s.Load(back, wall, []alarms.Saved{{Question: "q", Held: wall.Add(-time.Hour)}})
	s.Use(listing(back, []api.Standing{{Name: "q", Request: api.Request{Query: "sum(load) > 1", DeadlineMs: 200}, EveryMs: 1000}}))
	for since := time.Duration(0); since < 4*time.Second; since += TickEvery {
		now := back.Add(since)
		s.Tick(now, Condition{Ready: true, Sure: true, Others: []int{2, 3}})
		if given := len(s.Alarms(now).News) > 0; given && since < time.Second || !given && since > 2*time.Second {
			t.Fatalf("%v after its return, it gives the hold: %t", since, given)
		}
	}
}
