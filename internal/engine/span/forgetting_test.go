package span

import (
	"testing"

	"halden.example/bracket/internal/model/clock"
)

func TestFloodOfLargeLanesIsForgottenSoonerThanAFew(t *testing.T) {
	for count, want := range map[int]int{10: 10, 2000: 0} {
		lanes := map[laneKey]*lane{{question: "small"}: {sensors: 10}, {question: "waiting"}: {sensors: 50_000, waiters: make([]*Query, 1)}}
		for i := range count {
			lanes[laneKey{deadlineMs: i}] = &lane{sensors: 50_000}
		}
		if forgetIdle(clock.Time(idleLife/2), lanes); len(lanes) != want+2 {
			t.Errorf("%d of %d were kept, with two others", len(lanes), count)
		}
	}
}
