package planner

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

func TestOnlyARecurringQuestionWithTimeToSpareWaitsForALaterVouch(t *testing.T) {
	for name, c := range map[string]struct {
		deadlineMs          int
		isNew, hurry, waits bool
	}{
		"recurring": {deadlineMs: 2000, waits: true},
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
			took := b.expect(3600*ms, r, api.Answer)
			if waited := took > 300*ms; waited != c.waits || (b.asked == 0) != c.waits || (b.needs[0].Stride == 2) != c.waits || took > 500*ms {
				t.Errorf("it took %v, asked for %d vouches and noted %+v", took, b.asked, b.needs)
			}
		})
	}
}

func TestRoundWaitsNoFurtherThanAPushReachesBack(t *testing.T) {
	b, r := newBench(t, within(1).jumps(5, 70)), request("sum(load)", 5, 20_000)
	b.vouchEvery(5)
	b.expect(1600*ms, r, api.Answer)
	b.expect(2600*ms, r, api.Answer)
	if b.needs[0].Stride != wire.RecentSamples {
		t.Errorf("it noted %+v", b.needs)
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

func TestRoundsThatWaitShareOneProbeOverTwoSamples(t *testing.T) {
	b, r := newBench(t, within(5)), request("sum(load)", 1, 2000)
	b.expect(1600*ms, r, api.Answer, 0)
	b.send(2600*ms, r)
	b.runUntil(3100 * ms)
	b.Ask(b.now, 1, Ask{Request: r, Left: 1965 * ms}, clock.Never)
	if b.await(); len(b.probed) != 1 || b.replies[0].Status != api.Answer || b.replies[1].Status != api.Answer {
		t.Errorf("probes of %v gave %+v and %+v", b.probed, b.replies[0], b.replies[1])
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
	if took := b.expect(2020*ms, r, api.Answer, 0); took > longestWait+200*ms {
		t.Errorf("it took %v", took)
	}
}

func TestSumWaitsForAPushOnItsWayUnlessItIsHurried(t *testing.T) {
	for hurry, probed := range map[bool][]int32{false: nil, true: {1}} {
		b, r := newBench(t, within(5).away(100*ms).jumps(2, 70).costing(2), within(5)), request("sum(load)", 11, 1000)
		r.Hurry = hurry
		b.expect(2020*ms, r, api.Answer, probed...)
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
