package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/model/custody"
)

func TestOnlyAProcessThatIsAwayIsNamedAfterAMove(t *testing.T) {
	for _, c := range []struct {
		stations, away int
		// The first are let go after so long, and then a thousand each second.
		after, within time.Duration
	}{{1, 0, time.Second, 2 * time.Second}, {1, 1, 0, 4 * time.Second}, {20000, 0, 8 * time.Second, 30 * time.Second}, {20000, 5, 0, 40 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			began, all := time.Now(), make([]custody.Wait, c.stations)
			left := onceSettled(t.Context(), func() []custody.Wait {
				return all[:max(c.away, c.stations-int(max(0, time.Since(began)-c.after).Milliseconds()))]
			})
			if len(left) != c.away || time.Since(began) > c.within {
				t.Errorf("%+v left %d after %v", c, len(left), time.Since(began))
			}
		})
	}
}
