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

// stalledHost has a core whenever it runs.
type stalledHost struct{ *stubHost }

func (stalledHost) Lag() time.Duration { return 0 }

// It may stop again before the usual time, and its caller would then have no bounds at all.
func TestServerThatHasStoodStillAlsoSendsItsEvidenceEarly(t *testing.T) {
	for name, c := range map[string]struct {
		stall, ago time.Duration
		fallbacks  int
		want       []int
	}{
		"steady":               {0, 0, 9, []int{135}},
		"stalled":              {40 * ms, 0, 9, []int{85, 135, 175}},
		"stalled lately":       {40 * ms, 3000 * ms, 9, []int{85, 135}},
		"stalled long ago":     {40 * ms, 6000 * ms, 9, []int{135}},
		"stalled, no news":     {40 * ms, 0, 1, []int{85}},
		"stalled, no evidence": {40 * ms, 0, 0, []int{135}},
	} {
		host, question := soundHost()
		host.lag = c.stall
		d, now := New(stalledHost{host}, share.NewLimiter(1, 64)), clock.Time(1)
		interims := func(sent clock.Time, fallbacks int) (times []int) {
			q := &Query{Request: api.Request{DeadlineMs: 200}, Sent: sent, Received: sent, Settled: func() {}, Interim: func(*api.Reply) {
				times = append(times, int(now.Sub(sent).Round(ms)/ms))
			}}
			now = sent
			d.Admit(now, q, 1)
			for d.Begin(now, q, question); d.Unsettled() > 0; d.Look(now) {
				if fallbacks--; fallbacks >= 0 {
					d.Fallback(now.Add(ms), q.Ticket(), &api.Reply{Status: api.Refusal, Reason: api.TooSlow, Version: 1})
				}
				now = host.wakeAt
			}
			return times
		}
		times := interims(1, c.fallbacks)
		if c.ago > 0 {
			host.lag = 0
			times = interims(clock.Time(c.ago), c.fallbacks)
		}
		if !slices.Equal(times, c.want) {
			t.Errorf("%s: refusals came after %v ms, want %v", name, times, c.want)
		}
	}
}
