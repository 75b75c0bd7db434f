package planner

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// A link that slowed during such a wait would leave no time for the vouch, or for a probe.
func TestRecurringQuestionDoesNotWaitForALaterVouch(t *testing.T) {
	for name, c := range map[string]struct {
		deadlineMs   int
		isNew, hurry bool
	}{
		"recurring": {deadlineMs: 2000},
		"long":      {deadlineMs: 5000},
		"new":       {deadlineMs: 2000, isNew: true},
		"hurried":   {deadlineMs: 2000, hurry: true},
		"short":     {deadlineMs: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			b, r := newBench(t, within(1)), request("sum(load)", 5, c.deadlineMs)
			if b.vouchEvery(2); !c.isNew {
				b.expect(2100*ms, r, api.Answer)
			}
			r.Hurry = c.hurry
			if took := b.expect(3600*ms, r, api.Answer); took > 5*ms || b.asked != 1 || b.needs[0].Stride != 1 {
				t.Errorf("it took %v, asked for %d vouches and noted %+v", took, b.asked, b.needs)
			}
		})
	}
}

func TestRoundDoesNotWaitForAPushThatWouldReachBackToIt(t *testing.T) {
	b, r := newBench(t, within(1).jumps(5, 70)), request("sum(load)", 5, 20_000)
	b.vouchEvery(5)
	b.expect(1600*ms, r, api.Answer)
	if took := b.expect(2600*ms, r, api.Answer); took > 5*ms || b.asked != 1 || b.needs[0].Stride != 1 {
		t.Errorf("it took %v, asked for %d vouches and noted %+v", took, b.asked, b.needs)
	}
}

func TestRoundsShareOneProbeForEachSampleAndDoNotWaitForTheNext(t *testing.T) {
	b, r := newBench(t, within(5)), request("sum(load)", 1, 2000)
	b.expect(1600*ms, r, api.Answer, 0)
	b.send(2600*ms, r)
	for i, c := range []struct {
		at              time.Duration
		probes, replies int
	}{{2610 * ms, 1, 2}, {3100 * ms, 2, 3}} {
		b.runUntil(c.at)
		b.Ask(b.now, uint64(1+i), Ask{Request: r, Left: 1965 * ms}, clock.Never)
		if b.runUntil(c.at + 25*ms); len(b.probed) != c.probes || len(b.replies) != c.replies {
			t.Errorf("by %v, probes of %v gave %d replies", c.at, b.probed, len(b.replies))
		}
	}
	if slices.ContainsFunc(b.replies, func(r *api.Reply) bool { return r.Status != api.Answer }) {
		t.Error("one was refused")
	}
}

func TestWaitLeavesTimeToProbeASlowSensor(t *testing.T) {
	b, r := newBench(t, within(1).away(800*ms)), request("sum(load)", 5, 2000)
	b.vouchEvery(2)
	b.expect(1600*ms, r, api.Answer)
	if took := b.expect(3600*ms, r, api.Answer); took > 50*ms {
		t.Errorf("it took %v", took)
	}
}

func TestProbeThatNothingCouldMakeUpForIsNotPutOff(t *testing.T) {
	for _, text := range []string{"min(load)", "count(load > 50)"} {
		b, r := newBench(t, within(5)), request(text, 0, 2000)
		b.expect(1600*ms, r, api.Answer, 0)
		if took := b.expect(2600*ms, r, api.Answer, 0); took > 100*ms {
			t.Errorf("%s took %v", text, took)
		}
	}
}

func TestProbesAreNotPutOffOnceNothingIsOnItsWay(t *testing.T) {
	b, r := newBench(t, within(5).away(100*ms)), request("sum(load)", 1, 10_000)
	b.expect(1600*ms, r, api.Answer, 0)
	if took := b.expect(2020*ms, r, api.Answer, 0); took > 200*ms {
		t.Errorf("it took %v", took)
	}
}

func TestSumDoesNotPutOffItsProbesForAPushThatMayCome(t *testing.T) {
	b := newBench(t, within(5).away(100*ms).jumps(2, 70).costing(2), within(5))
	b.send(2020*ms, request("sum(load)", 11, 1000))
	if b.step(); !slices.Equal(b.probed, []int32{1}) {
		t.Errorf("at once it probed %v", b.probed)
	}
}

func TestMinSendsScoutsFirstUnlessItIsHurried(t *testing.T) {
	for hurry, atOnce := range map[bool]int{false: 1, true: 2} {
		likely, unlikely := meter{value: 41, lo: 40, hi: 60}, meter{value: 59, lo: 45, hi: 60}
		b, r := newBench(t, likely, unlikely), request("min(load)", 1, 1000)
		r.Hurry = hurry
		b.send(1600*ms, r)
		if b.step(); len(b.probed) != atOnce {
			t.Errorf("with hurry %t, at once it probed %v", hurry, b.probed)
		}
	}
}

func TestQueryFromALostServerHurriesTheVouchByTheTimeLeft(t *testing.T) {
	b := newBench(t, within(1))
	b.runUntil(2005 * ms)
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 5, 1000), Left: 100 * ms}, clock.Never)
	if b.await(); b.needs[0].Deadline > 200*ms {
		t.Errorf("it noted %+v", b.needs)
	}
}

func TestSumWithTimeToSpareWaitsForAPushThatMayCome(t *testing.T) {
	for name, c := range map[string]struct {
		accuracy     float64
		away         time.Duration
		hurry, waits bool
	}{
		"with time to spare": {accuracy: 11, away: 100 * ms, waits: true},
		"hurried":            {accuracy: 11, away: 100 * ms, hurry: true},
		"far too wide":       {accuracy: 9, away: 100 * ms},
		"with a slow member": {accuracy: 11, away: 800 * ms},
	} {
		b, r := newBench(t, within(5).away(c.away).jumps(2, 70).costing(2), within(5)), request("sum(load)", c.accuracy, 2000)
		r.Hurry = c.hurry
		b.send(2020*ms, r)
		if b.step(); len(b.probed) == 0 != c.waits {
			t.Errorf("%s: at once it probed %v", name, b.probed)
		}
		if b.await(); b.replies[0].Status != api.Answer || c.waits && len(b.probed) > 0 {
			t.Errorf("%s: probes of %v gave %+v", name, b.probed, b.replies[0])
		}
	}
}

func TestOnlyALongerDeadlineWaitsToShareACheckOfTheClock(t *testing.T) {
	for _, c := range []struct {
		deadlineMs int
		hurry      bool
		idle, wait time.Duration
	}{{200, false, 50 * ms, 0}, {1000, false, 50 * ms, 80 * ms}, {5000, false, 50 * ms, longestCheckWait}, {5000, true, 50 * ms, 0}, {5000, false, time.Second, 0}} {
		b, r := newBench(t, within(1)), request("sum(load)", 5, c.deadlineMs)
		b.SetClockChecked(evidence.Instant{At: clock.Time(1600*ms - c.idle)})
		r.Hurry = c.hurry
		b.send(1600*ms, r)
		sent := b.now
		for b.Pending() > 0 && b.WantedCheck() < sent {
			b.step()
		}
		if took := b.now.Sub(sent); took < c.wait || took > c.wait+5*ms || len(b.replies) > 0 {
			t.Errorf("%+v: it asked for a check after %v, and gave %d replies without one", c, took, len(b.replies))
		}
	}
}
