package desk

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/share"
)

// The engine begins on nothing, as when every query waits for a fresh sample.
func TestOnlyQueriesThatWaitForACoreKeepOthersOut(t *testing.T) {
	const sent = 500
	for _, c := range []struct {
		rests bool
		lag   time.Duration
		all   bool
	}{{true, 0, true}, {false, 0, false}, {true, 30 * ms, false}} {
		host, question := soundHost()
		d, now := New(host, share.NewLimiter(1, 1<<16)), clock.Time(1)
		var entered []*Query
		host.lag = c.lag
		d.Turned(now, Strain{})
		for range sent {
			q := &Query{Request: api.Request{DeadlineMs: 1000}, New: true, Sent: now, Received: now, Settled: func() {}}
			if enter := func() { entered = append(entered, q) }; d.Admit(now, q, 1) && d.Enter(now, q, enter) {
				enter()
			}
		}
		for ; now < clock.Time(100*ms); now = now.Add(2 * ms) {
			for ; len(entered) > 0; entered = entered[1:] {
				d.Begin(now, entered[0], question)
			}
			if c.rests {
				d.Turned(now, Strain{})
			}
		}
		if asked := len(host.asked); c.all && asked != sent || !c.all && asked > sent/10 {
			t.Errorf("%+v: the engine was given %d", c, asked)
		}
	}
}

func TestThousandsThatHangUpOutsideTheGateLeaveThoughTheEngineIsSilent(t *testing.T) {
	const sent = 2000
	host, _ := soundHost()
	d, now := New(host, share.NewLimiter(1, 1<<16)), clock.Time(1)
	gone, left := make(chan struct{}), 0
	d.Turned(now, Strain{})
	for range sent {
		if q := (&Query{Request: api.Request{DeadlineMs: 60_000}, Sent: now, Received: now, Gone: gone}); d.Admit(now, q, 1) {
			d.Enter(now, q, func() { left++ })
		}
	}
	queued := d.Unsettled()
	close(gone)
	for d.StatusChanged(now); now < clock.Time(100*ms); now = now.Add(ms) {
		for before := left; d.Look(now); {
			if left-before > sent/10 {
				t.Fatal("they left all at once")
			}
		}
	}
	if queued < sent/2 || left != queued {
		t.Errorf("%d of %d have left", left, queued)
	}
}
