package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

func TestQueryThatIsShortOfTimeGoesBeforeLongOnesThatHaveUsedUpTheirSlack(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(2100 * ms)
	b.slowly()
	for i := range 600 {
		b.askAll(1, fmt.Sprint("script ", i), 1000)
	}
	b.runUntil(2400 * ms)
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 5, 200), Left: 165 * ms}, clock.Never)
	if b.runUntil(2440 * ms); !b.answersSum() {
		t.Error("it is still waiting")
	}
}

func TestLargeRoundThatManyShareIsNotKeptOutBySmallOnes(t *testing.T) {
	b := newBench(t, slices.Repeat([]meter{within(1)}, 50)...)
	b.runUntil(2100 * ms)
	b.slowly()
	for i := range 100 {
		b.Ask(b.now, 0, Ask{Request: request(fmt.Sprintf(`count(load{station="m000"} > 60.%d1)`, i), 0, 200), Left: 165 * ms}, clock.Never)
		b.Ask(b.now, 0, Ask{Request: request("sum(load)", 500, 200), Left: 165 * ms}, clock.Never)
	}
	if b.step(); !b.answersSum() {
		t.Error("a round for one query went first")
	}
}

func TestMoreQueriesMakeLargerRoundsAndNotMoreOfThem(t *testing.T) {
	const questions = 20
	b := newBench(t, within(5).away(300*ms))
	b.runUntil(2200 * ms)
	for range 200 {
		for i := range questions {
			b.Ask(b.now, 0, Ask{Request: request(fmt.Sprintf("count(load > 50.%d1)", i), 0, 1000), Left: 965 * ms}, clock.Never)
		}
		b.step()
	}
	if len(b.rounds) > 4*fewRounds {
		t.Errorf("%d queries are in %d rounds", b.Pending(), len(b.rounds))
	}
	if b.await(); slices.ContainsFunc(b.replies, func(r *api.Reply) bool { return r.Status != api.Answer }) {
		t.Error("some were refused")
	}
}

func TestQueriesThatGetNoTurnAreRefusedWellBeforeTheirDeadlines(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(2100 * ms)
	b.slowly()
	b.askAll(1000, "", 200)
	if b.runUntil(2230 * ms); b.Pending() > 0 || len(b.replies) != 1000 {
		t.Errorf("%d still wait, and %d have replies", b.Pending(), len(b.replies))
	}
}

func TestDearRoundWithAShortDeadlineIsLookedAtInTimeForASecondPlan(t *testing.T) {
	b := newBench(t, within(5))
	b.runUntil(2500 * ms)
	b.slowly()
	if took := b.expect(2500*ms, request("sum(load)", 0, 200), api.Answer, 0); took > 50*ms {
		t.Errorf("its probe took 20 ms, and its reply %v", took)
	}
}

func TestCallersOwnShortDeadlinesDoNotKeepItsLongOnesOut(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(2100 * ms)
	b.slowly()
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 5, 1000), Left: 965 * ms}, clock.Never)
	b.askAll(50, "", 200)
	for range 700 {
		b.askAll(1, "", 200)
		b.step()
	}
	if !b.answersSum() {
		t.Error("it was never begun")
	}
}

// Each of the short queries awaits a slow probe of its own. The planner has time to begin them all, but their looks would take any amount.
func TestLooksAtShortRoundsDoNotKeepALongOneFromItsProbes(t *testing.T) {
	const short = 1700
	b := newBench(t, append([]meter{within(5).away(300 * ms)}, slices.Repeat([]meter{within(5).away(150 * ms)}, short)...)...)
	b.runUntil(2100 * ms)
	var used clock.Time
	b.Stopwatch = func() clock.Time { used = used.Add(shortestSlice / 20); return used }
	for i := range short {
		if i == 200 {
			b.Ask(b.now, 0, Ask{Request: request(`sum(load{station="m000"})`, 0, 5000), Left: 4965 * ms}, clock.Never)
		}
		b.Ask(b.now, 0, Ask{Request: request(fmt.Sprintf(`count(load{station="m%03d"} > 51)`, 1+i), 0, 200), Left: 165 * ms}, clock.Never)
		if b.step(); i > 200 && !b.behind {
			t.Fatal("the planner has time to spare")
		}
	}
	if !b.answersSum() {
		t.Error("its probe takes 0.3 s, and it has no answer after 1.5 s")
	}
}

func TestLargeQueryGoesBeforeRoundsThatHaveJustBeenLookedAt(t *testing.T) {
	const weight = 20 * ms
	w := &waiter{Ask: Ask{Left: 165 * ms}, payer: payer{new(share), new(share)}, Deadline: waiting.In(0, 165*ms, 0)}
	now := w.arrived.Add(weight)
	for left := 10 * ms; left < time.Second; left += 10 * ms {
		if r := (&round{nextLook: now, replyBy: now.Add(left)}); r.turn(now) <= w.turn(now, weight) {
			t.Errorf("a round with %v left goes first", left)
		}
	}
}

// Its barrier passes in the last third of what is left. The evidence that its first try awaited has come by then.
func TestSecondTryIsBegunHoweverLateIfNothingElseWaits(t *testing.T) {
	b, again := newBench(t, within(1)), request("sum(load)", 5, 200)
	again.SpentMs, again.AgeMs = 150, 150
	b.runUntil(2500 * ms)
	b.Ask(b.now, 1, Ask{Request: again, Left: 30 * ms}, clock.Never)
	b.now = b.now.Add(25 * ms)
	if reply := b.await(); reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}

// The short ones come as fast as they can be begun, or faster, so there is always one to put first.
func TestLongDeadlineInACrowdOfShortOnesHasItsTurnOnceItIsShortToo(t *testing.T) {
	for _, c := range []struct{ size, first, each int }{{4, 6, 1}, {8, 20, 2}, {8, 20, 3}, {8, 100, 5}} {
		for _, deadline := range []int{300, 500, 700, 1000} {
			for _, known := range []bool{false, true} {
				b := newBench(t, within(1))
				if long := request("sum(load)", 5, deadline); known {
					b.expect(2100*ms, long, api.Answer)
				} else {
					b.runUntil(2100 * ms)
				}
				b.slowly()
				b.crowd.size, b.replies = c.size, nil
				b.askAll(c.first, "", 200)
				b.Ask(b.now, 0, Ask{Request: request("sum(load)", 5, deadline), Left: time.Duration(deadline-50) * ms}, clock.Never)
				for range deadline - 60 {
					b.askAll(c.each, "", 200)
					if b.step(); !b.Crowded() && deadline <= 500 {
						t.Fatal("that is no crowd")
					}
				}
				if !b.answersSum() {
					t.Errorf("%+v, known %t: a query of %d ms was never begun", c, known, deadline)
				}
			}
		}
	}
}

func TestQueryWhoseServerWakesInItsOvertimeIsBegun(t *testing.T) {
	b := newBench(t, within(1))
	b.expect(2400*ms, request("sum(load)", 5, 200), api.Answer)
	b.replies = nil
	b.Ask(b.now, 1, Ask{Request: request("sum(load)", 5, 200), Left: 157 * ms, Overtime: 30 * ms}, clock.Never)
	b.now = b.now.Add(170 * ms)
	if reply := b.await(); reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}
