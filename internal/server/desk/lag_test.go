package desk

import (
	"slices"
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
	ageMs int
}

func (h *timedHost) Ask(_ uint64, ask node.Ask) bool {
	h.given, h.ageMs = ask.Left+ask.Overtime, ask.Request.AgeMs
	return true
}

func TestLagLeavesMoreTimeOnlyToACallerThatHasAnInterimRefusal(t *testing.T) {
	times := func(lag time.Duration, interim func(*api.Reply)) (given, settled time.Duration) {
		stub, question := soundHost()
		stub.lag = lag
		host, now := &timedHost{stubHost: stub}, clock.Time(1)
		d := New(host, share.NewLimiter(1, 64))
		q := &Query{Request: api.Request{DeadlineMs: 200}, Sent: 1, Received: 1, Settled: func() {}, Interim: interim}
		d.Admit(1, q, 1)
		for d.Begin(1, q, question); d.Unsettled() > 0; d.Look(now) {
			now = host.wakeAt
		}
		return host.given.Round(ms), now.Sub(1).Round(ms)
	}
	for wantSooner, interim := range map[time.Duration]func(*api.Reply){-15 * ms: func(*api.Reply) {}, 35 * ms: nil} {
		given, settled := times(0, interim)
		if lagGiven, lagSettled := times(15*ms, interim); given-lagGiven != wantSooner || settled-lagSettled != wantSooner {
			t.Errorf("a lag took the engine's time from %v to %v, and the desk's from %v to %v", given, lagGiven, settled, lagSettled)
		}
	}
}

// Its caller may stop waiting at the usual time, and must then have the tightest refusal.
func TestEngineThatGoesOnAfterAStallFirstSendsItsLatestRefusal(t *testing.T) {
	host, question := soundHost()
	host.lag = 40 * ms
	d, now := New(host, share.NewLimiter(1, 64)), clock.Time(1)
	var highs, times []int
	q := &Query{Request: api.Request{DeadlineMs: 200}, Sent: 1, Received: 1, Settled: func() {}, Interim: func(r *api.Reply) {
		highs, times = append(highs, int(r.High)), append(times, int(now.Sub(1).Round(ms)/ms))
	}}
	d.Admit(1, q, 1)
	for d.Begin(1, q, question); d.Unsettled() > 0; d.Look(now) {
		now = host.wakeAt
		d.Fallback(now, q.Ticket(), &api.Reply{Status: api.Refusal, Reason: api.TooSlow, Version: 1, High: float64(20 - len(highs))})
	}
	if !slices.Equal(highs, []int{20, 19}) || times[1] != 175 {
		t.Errorf("refusals up to %v came after %v ms", highs, times)
	}
}

func TestQueryThatSurelyWaitedMaySpeakOfThatTimeUnlessItsServerIsAlone(t *testing.T) {
	for alone, want := range map[bool]int{false: 35, true: 5} {
		stub, question := soundHost()
		stub.status.Alone = alone
		host := &timedHost{stubHost: stub}
		d := New(host, share.NewLimiter(1, 64))
		q := &Query{Request: api.Request{DeadlineMs: 200, SpentMs: 5, AgeMs: 5}, Sent: 1, Received: 1, Older: 30*ms + ms/2}
		d.Admit(1, q, 1)
		if d.Begin(1, q, question); host.ageMs != want {
			t.Errorf("alone %v: the engine was given an age of %d ms", alone, host.ageMs)
		}
	}
}
