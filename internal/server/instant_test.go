package server

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

func TestAStepOfTheWallClockNeverMakesAnInstantEarlier(t *testing.T) {
	for _, step := range []time.Duration{0, time.Second, -time.Second} {
		var leads recentLeads
		instant := clock.Now()
		before := time.Duration(time.Now().UnixNano()-int64(instant)) - step
		leads.least(before)
		reply := &api.Reply{InstantMs: (time.Duration(instant) + before).Milliseconds()}
		if got := latestInstant(reply, leads.least(wallLead())); got < instant || got.Sub(instant) > time.Minute {
			t.Errorf("after a step of %v, the instant is off by %v", step, got.Sub(instant))
		}
	}
}
