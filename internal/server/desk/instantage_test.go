package desk

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/share"
)

func TestInstantAgesUntilItsReplyLeaves(t *testing.T) {
	for _, c := range []struct {
		maxAgeMs, firstTryMs int
		engineMs, want       int64
	}{{0, 0, 0, 0}, {5000, 0, 0, 801}, {5000, 100, 0, 901}, {5000, 100, 3000, 3804}} {
		host, question := soundHost()
		d := New(host, share.NewLimiter(1, 64))
		q := &Query{Request: api.Request{DeadlineMs: 1000, MaxAgeMs: c.maxAgeMs, AgeMs: c.firstTryMs}, Settled: func() {}}
		d.Admit(0, q, 1)
		d.Begin(0, q, question)
		d.Reply(1, q.Ticket(), &api.Reply{Status: api.Answer, Version: 1, InstantAgeMs: c.engineMs})
		if got := d.Outcome(clock.Time(800*ms), q).InstantAgeMs; got != c.want {
			t.Errorf("%+v: the age was %d ms", c, got)
		}
	}
}
