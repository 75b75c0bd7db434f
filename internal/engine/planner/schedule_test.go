package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

// slowly makes each look and each new round take a whole slice.
func (b *bench) slowly() {
	var used clock.Time
	b.Stopwatch = func() clock.Time { used = used.Add(longestSlice); return used }
}

// askAll asks distinct questions that the evidence at hand answers.
func (b *bench) askAll(n int, name string, deadlineMs int) {
	for range n {
		r := request(fmt.Sprintf("count(load > 60.%04d)", b.Pending()+len(b.replies)), 0, deadlineMs)
		r.Client = name
		b.Ask(b.now, 0, Ask{Request: r, Left: time.Duration(deadlineMs-35) * ms}, clock.Never)
	}
}

func (b *bench) answersSum() bool {
	return slices.ContainsFunc(b.replies, func(r *api.Reply) bool { return r.Status == api.Answer && r.High > 1 })
}

func TestShortDeadlineOvertakesABurstOfLongOnes(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(2100 * ms)
	b.slowly()
	b.askAll(400, "", 1000)
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 5, 200), Left: 165 * ms}, clock.Never)
	if b.step(); !b.answersSum() {
		t.Errorf("the first replies were %+v", b.replies)
	}
	if b.await(); slices.ContainsFunc(b.replies, func(r *api.Reply) bool { return r.Status != api.Answer }) {
		t.Error("some that waited were refused")
	}
}

func TestFloodOfShortDeadlinesDoesNotKeepAnotherCallerOut(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(2100 * ms)
	b.slowly()
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 5, 1000), Left: 965 * ms}, clock.Never)
	for range 200 {
		b.askAll(3, "flood", 200)
		b.step()
	}
	if !b.answersSum() {
		t.Error("the other caller is still waiting")
	}
}

func TestQueryThatWaitedSpeaksOfItsArrivalAndSoAwaitsNoVouch(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(3002 * ms)
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 5, 1000), Left: 900 * ms, Waited: 50 * ms}, clock.Never)
	if b.step(); !b.answersSum() {
		t.Error("it waits for the sample that began after it arrived")
	}
}

func TestSecondTrySpeaksOfItsFirstUnlessItAsksForNewSamples(t *testing.T) {
	for sampledAfter, answered := range map[clock.Time]bool{clock.Never: true, clock.Time(2001 * ms): false} {
		b, r := newBench(t, within(1)), request("sum(load)", 5, 200)
		b.runUntil(3002 * ms)
		r.SpentMs, r.AgeMs = 100, 100
		b.Ask(b.now, 0, Ask{Request: r, Left: 65 * ms}, sampledAfter)
		if b.step(); b.answersSum() != answered {
			t.Errorf("with samples after %v, the replies at once are %v", sampledAfter, b.replies)
		}
	}
}

func TestInstantIsNotFromBeforeTheClockStoodStill(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(3002 * ms)
	b.store.ClockLost(clock.Loss{At: b.now, Most: ms, Proven: true})
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 5, 1000), Left: 900 * ms, Waited: 50 * ms}, clock.Never)
	if b.step(); len(b.replies) > 0 {
		t.Errorf("got %+v, from the sample before", b.replies[0])
	}
}

func TestQueryThatWasBegunLeavesARefusalFromTheEvidence(t *testing.T) {
	b := newBench(t, within(1).away(400*ms), within(2).away(700*ms))
	b.send(2500*ms, request("sum(load)", 0, 1000))
	if b.step(); len(b.fallbacks) != 1 || b.fallbacks[0].Low < 96.9 || b.fallbacks[0].High > 103.1 || b.fallbacks[0].Reason != api.Overloaded {
		t.Fatalf("the fallbacks are %+v", b.fallbacks)
	}
	if b.runUntil(3100 * ms); len(b.fallbacks) != 2 || b.fallbacks[1].High-b.fallbacks[1].Low > 4.1 {
		t.Errorf("after the first probe's reply, the last of %d fallbacks is %+v", len(b.fallbacks), b.fallbacks[len(b.fallbacks)-1])
	}
}

func TestSmallRoundOvertakesALargeOne(t *testing.T) {
	meters := make([]meter, 900)
	for i := range meters {
		meters[i] = within(1)
	}
	b := newBench(t, meters...)
	b.runUntil(2100 * ms)
	b.slowly()
	b.askAll(3, "", 200)
	b.Ask(b.now, 0, Ask{Request: request(`sum(load{station="m000"})`, 5, 200), Left: 165 * ms}, clock.Never)
	if b.step(); !b.answersSum() {
		t.Errorf("the first replies were %+v", b.replies)
	}
}

func TestDearRoundsThatAreOverdueTogetherGetOneLastLookBetweenThem(t *testing.T) {
	b := newBench(t, within(5).cut(2))
	b.runUntil(2010 * ms)
	b.slowly()
	for i := range 5 {
		b.Ask(b.now, 0, Ask{Request: request(fmt.Sprintf("count(load > 5%d)", i), 0, 200), Left: 100 * ms}, clock.Never)
	}
	b.runUntil(2050 * ms)
	b.now = b.now.Add(100 * ms)
	b.step()
	looked := slices.DeleteFunc(slices.Clone(b.replies), func(r *api.Reply) bool { return r.Reason == api.Overloaded })
	if len(b.replies) != 5 || len(looked) != 1 {
		t.Errorf("%d replies, of which %d had a last look", len(b.replies), len(looked))
	}
}

func TestDearRoundIsLookedAtSeldom(t *testing.T) {
	b := newBench(t, within(5).away(600*ms))
	b.runUntil(2500 * ms)
	b.slowly()
	b.send(2500*ms, request("sum(load)", 0, 1000))
	b.step()
	if gap := b.rounds[0].nextLook.Sub(b.now); gap < workWeight*longestSlice {
		t.Errorf("the next look is in %v", gap)
	}
}

func TestOneStalledLookDoesNotPutASmallRoundOff(t *testing.T) {
	b := newBench(t, within(5).away(100*ms))
	used, each := clock.Time(0), 10*time.Microsecond
	b.Stopwatch = func() clock.Time { used = used.Add(each); return used }
	b.send(2500*ms, request("sum(load)", 0, 500))
	b.runUntil(2550 * ms)
	each = 40 * ms
	b.step()
	each = 10 * time.Microsecond
	if reply := b.await(); reply.Status != api.Answer || b.now > clock.Time(2610*ms) {
		t.Errorf("at %v got %+v", time.Duration(b.now), reply)
	}
}

func TestQueryThatLosesItsRoundAtTheLastMomentIsLeftToItsFallback(t *testing.T) {
	b := newBench(t, within(1).away(1100*ms))
	b.send(2600*ms, request("sum(load)", 0, 1500))
	b.step()
	b.now = b.rounds[0].replyBy
	b.store.ClockLost(clock.Loss{At: b.now, Most: ms, Proven: true})
	b.step()
	if b.step(); len(b.replies) > 0 || len(b.fallbacks) == 0 || b.Pending() > 0 {
		t.Errorf("%d fallbacks were followed by %d replies, and %d queries are in hand", len(b.fallbacks), len(b.replies), b.Pending())
	}
}

func TestReplyWithoutALastLookIsNoAnswerThatLacksItsList(t *testing.T) {
	b, r := newBench(t, within(5).away(600*ms)), request("count(load > 50)", 0, 1000)
	r.List = true
	b.send(2500*ms, r)
	b.step()
	round := b.rounds[0]
	round.waiters[0].Request.Accuracy = api.Within(1) // It is now met, as by a read that followed its last look.
	if b.refuseOverdue(round.replyBy, round); len(b.replies) > 0 || b.Pending() > 0 || b.fallbacks[0].Status != api.Refusal || len(b.fallbacks[0].Possible) != 1 {
		t.Errorf("got %d replies, and the fallback %+v", len(b.replies), b.fallbacks[0])
	}
}

func TestRoundAtAStillThatGetsNoLastLookRefusesNobody(t *testing.T) {
	b, r := newBench(t, within(5).away(600*ms)), request("sum(load)", 0, 1000)
	r.MaxAgeMs = 5000
	b.SetStill(clock.Time(2100 * ms))
	b.send(2500*ms, r)
	b.runUntil(2510 * ms)
	round := b.rounds[0]
	if b.refuseOverdue(round.replyBy, round); !round.atStill() || len(b.replies)+len(b.fallbacks) > 0 || b.Pending() > 0 {
		t.Errorf("a round for use %d gave %d replies and %d fallbacks", round.lane.use, len(b.replies), len(b.fallbacks))
	}
}

func TestFallbackHasAnExplanationAndListsThatAddUp(t *testing.T) {
	b, r := newBench(t, within(5).away(300*ms), within(5).away(700*ms), within(1).around(70)), request("count(load > 49)", 0, 1000)
	r.Explain, r.List = true, true
	b.send(2500*ms, r)
	if b.await(); len(b.fallbacks) < 2 {
		t.Fatalf("there were %d fallbacks", len(b.fallbacks))
	}
	for _, f := range b.fallbacks {
		if len(f.Explain) != 3 || float64(len(f.Certain)) != f.Low || float64(len(f.Certain)+len(f.Possible)) != f.High {
			t.Errorf("got %+v", f)
		}
	}
}

func TestFallbackBeforeALoneServersCheckHasAnExplanationAndLists(t *testing.T) {
	b, r := newBench(t, within(1), within(1).around(70)), request("count(load > 60)", 0, 200)
	r.Explain, r.List = true, true
	b.SetClockChecked(evidence.Instant{At: b.now.Add(-ms)})
	b.Ask(b.now, 1, Ask{Request: r, Left: 150 * ms, Overtime: 15 * ms}, clock.Never)
	for _, f := range append([]*api.Reply{b.await()}, b.fallbacks[0]) {
		if f.Low != 0 || f.High != 2 || len(f.Explain) != 2 || len(f.Possible) != 2 {
			t.Errorf("got %+v", f)
		}
	}
}

func TestSecondTryKeepsItsInstantBesideANewerQuery(t *testing.T) {
	b, again := newBench(t, within(1).away(100*ms)), request("sum(load)", 5, 200)
	again.SpentMs, again.AgeMs = 140, 140
	b.send(3010*ms, request("sum(load)", 5, 200)) // Its sample has just begun, and is vouched for in 40 ms.
	b.Ask(b.now, 1, Ask{Request: again, Left: 17 * ms}, clock.Never)
	if b.step(); len(b.replies) != 1 || b.replies[0].Status != api.Answer {
		t.Errorf("got %d replies at once, want an answer from the last sample", len(b.replies))
	}
}

func TestEvidenceOnItsWayIsAwaitedInOvertimeWithTheRefusalLeftBehind(t *testing.T) {
	for overtime, want := range map[time.Duration]api.Status{0: api.Refusal, 5 * ms: api.Refusal, 15 * ms: api.Answer} {
		b := newBench(t, within(1).away(100*ms))
		b.runUntil(3010 * ms)
		b.Ask(b.now, 1, Ask{Request: request("sum(load)", 5, 200), Left: 30 * ms, Overtime: overtime}, clock.Never)
		if reply := b.await(); reply.Status != want {
			t.Errorf("with %v got %+v", overtime, reply)
		}
		if last := b.fallbacks[len(b.fallbacks)-1]; overtime > 0 && (last.Reason != api.TooSlow || len(last.Blockers) != 1) {
			t.Errorf("with %v the last fallback was %+v", overtime, last)
		}
	}
}

func TestLateSecondTryOfALongQueryUsesWhatSlowSensorsToldOfItsFirst(t *testing.T) {
	b, again := newBench(t, within(1).away(1800*ms)), request("sum(load)", 5, 3000)
	again.SpentMs, again.AgeMs = 2800, 2800
	b.runUntil(6400 * ms)
	b.Ask(b.now, 1, Ask{Request: again, Left: 160 * ms}, clock.Never)
	if reply := b.await(); reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}

func TestFallbackIsNoWiderThanTheRefusalOfAnInstantThatTheRoundHasLeft(t *testing.T) {
	b := newBench(t, within(1).away(400*ms), within(2).away(700*ms))
	b.send(2500*ms, request("sum(load)", 0, 1000))
	b.step()
	kept := &api.Reply{Status: api.Refusal, Reason: api.TooSlow, Low: 99.9, High: 100.1}
	b.rounds[0].waiters[0].earlier = waiting.Keep(b.now, kept, b.now)
	if b.runUntil(3100 * ms); len(b.fallbacks) != 2 || b.fallbacks[1].Low != kept.Low || b.fallbacks[1] == kept {
		t.Errorf("the last of %d fallbacks is %+v", len(b.fallbacks), b.fallbacks[len(b.fallbacks)-1])
	}
}
