package client

import (
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

func TestQueryThatHoldsARefusalEndsSoonerWhileTimersAreLate(t *testing.T) {
	const ms = time.Millisecond
	const shed = `{"status":"refusal","reason":"overloaded","low":0,"high":9}`
	for name, c := range map[string]struct {
		lateBy, since time.Duration
		second        cannedCarrier
		ends          time.Duration
	}{
		"prompt timers":     {0, 0, shed, 192 * ms},
		"a little late":     {3 * ms, 0, shed, 186 * ms},
		"very late":         {90 * ms, 0, shed, 180 * ms},
		"late a while ago":  {90 * ms, lateFor, shed, 192 * ms},
		"nothing to return": {90 * ms, 0, "", 192 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, home, other := twoServers(false, 50)
			home.carrier, other.carrier, p.interims = muteCarrier{}, c.second, true
			now := clock.Now()
			newRace(p, aQuestion, time.Now()).woke(now.Add(-c.lateBy))
			time.Sleep(c.since)
			began := time.Now()
			reply, tries := runTimed(t, p, 200*ms)
			if took := time.Since(began); took != c.ends || len(tries) != 2 || c.second != "" && reply.Reason != api.Overloaded {
				t.Errorf("%s: got %+v after %v, with tries at %v", name, reply, took, tries)
			}
		})
	}
}
