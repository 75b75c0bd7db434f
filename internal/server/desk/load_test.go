package desk

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/stutter"
	"halden.example/bracket/internal/server/share"
)

func TestServerThatShedsIsSentNoCoverHoweverIdleItsEngine(t *testing.T) {
	host, question := soundHost()
	d, now := New(host, share.NewLimiter(1, 1<<16)), clock.Time(time.Hour)
	covers := func() bool {
		var seen stutter.Server
		seen.Load.Note(now, d.Load(now, 50))
		return seen.CanCover(now, "sum(load)")
	}
	ask := func(taken, shed int) {
		for i := range taken + shed {
			q := &Query{Request: api.Request{DeadlineMs: 200}, Sent: now, Received: now, Settled: func() {}}
			if i >= taken {
				q.Queued = time.Second
			}
			if d.Admit(now, q, 1) {
				d.Begin(now, q, question)
			}
		}
	}
	for i, c := range []struct {
		after       time.Duration
		taken, shed int
		covers      bool
	}{{0, 0, 0, true}, {100 * ms, 100, 2, true}, {100 * ms, 100, 100, false}, {300 * ms, 100, 0, false}, {300 * ms, 100, 0, true}, {time.Minute, 0, 100, true}} {
		now = now.Add(c.after)
		if ask(c.taken, c.shed); covers() != c.covers {
			t.Errorf("step %d: want a cover %t", i, c.covers)
		}
	}
}
