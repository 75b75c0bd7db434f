package desk

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/share"
)

func TestShedQueryWaitsForDistantServersIfItHasTime(t *testing.T) {
	for _, c := range []struct {
		trip       time.Duration
		deadlineMs int
		bounded    bool
	}{{40 * ms, 200, true}, {150 * ms, 1000, true}, {150 * ms, 200, false}} {
		host, question := soundHost()
		host.status.Trip = c.trip
		d, now, took := New(host, share.NewLimiter(1, 0)), clock.Time(1), time.Duration(0)
		q := &Query{Request: api.Request{DeadlineMs: c.deadlineMs}, Sent: 1, Received: 1, Settled: func() { took = now.Sub(1) }}
		d.Admit(1, q, 1)
		for d.Begin(1, q, question); d.Unsettled() > 0; d.Look(now) {
			now = now.Add(ms)
			host.status.At, host.status.BarrierAt = now, now.Add(-c.trip)
			d.StatusChanged(now)
		}
		// A wait that cannot succeed would only hold up its caller's next try.
		if got := d.Outcome(now, q); got.Unbounded() == c.bounded || !c.bounded && took > BarrierWait {
			t.Errorf("%+v: after %v, %+v", c, took, got)
		}
	}
}
