package planner

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

func TestTimedQueryTellsWhatItWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		at       time.Duration
		accuracy float64
		awaited  func(*api.Waits) *float64
		meters   []meter
	}{
		"a vouch":                       {2010 * ms, 20, forVouches, []meter{within(5).away(100 * ms)}},
		"a probe":                       {2500 * ms, 0, forProbes, []meter{within(5).away(100 * ms)}},
		"a vouch that outlasts a probe": {2010 * ms, 5, forVouches, []meter{within(1).away(300 * ms), within(20).away(100 * ms)}},
	} {
		ask := func(timed bool) (*api.Reply, time.Duration) {
			b := newBench(t, slices.Clone(c.meters)...)
			b.Stopwatch = func() clock.Time { return b.now }
			r := request("sum(load)", c.accuracy, 1000)
			r.Timed = timed
			b.send(c.at, r)
			return b.await(), b.now.Sub(clock.Time(c.at))
		}
		plain, usual := ask(false)
		reply, took := ask(true)
		if plain.Waits != nil || took != usual || reply.Status != api.Answer {
			t.Fatalf("%s: %+v after %v, and %+v after %v if timed", name, plain, usual, reply, took)
		}
		if all := took.Seconds() * 1000; all < 30 || math.Abs(reply.Waits.Total()-all) > 2 || *c.awaited(reply.Waits) < 0.9*all {
			t.Errorf("waiting %v for %s gave %+v", took, name, reply.Waits)
		}
	}
}
