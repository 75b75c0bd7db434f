package desk

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/share"
)

// timedHost notes all the time that the engine is given.
type timedHost struct {
	*stubHost
	given time.Duration
}

func (h *timedHost) Ask(_ uint64, ask node.Ask) bool {
	h.given = ask.Left + ask.Overtime
	return true
}

func TestLagTakesNoTimeFromACallerThatHasAnInterimRefusal(t *testing.T) {
	times := func(lag time.Duration, interim func(*api.Reply)) (given, settled time.Duration) {
		stub, question := soundHost()
		stub.lag = lag
		host, now := &timedHost{stubHost: stub}, clock.Time(1)
		d := New(host, share.NewLimiter(1, 64))
		q := &Query{Request: api.Request{DeadlineMs: 200}, Sent: 1, Received: 1, Settled: func() {}, Interim: interim}
		d.Admit(1, q, LineCost, 1)
		for d.Begin(1, q, question); d.Unsettled() > 0; d.Look(now) {
			now = host.wakeAt
		}
		return host.given.Round(ms), now.Sub(1).Round(ms)
	}
	for wantSooner, interim := range map[time.Duration]func(*api.Reply){0: func(*api.Reply) {}, 35 * ms: nil} {
		given, settled := times(0, interim)
		if lagGiven, lagSettled := times(15*ms, interim); given-lagGiven != wantSooner || settled-lagSettled != wantSooner {
			t.Errorf("a lag took the engine's time from %v to %v, and the desk's from %v to %v", given, lagGiven, settled, lagSettled)
		}
	}
}
