package planner

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

func TestPlanOfRiskyProbesCanDoWithoutOne(t *testing.T) {
	b := newBench(t, slices.Repeat([]meter{within(5).away(600 * ms)}, 4)...)
	b.meters[3].actual = 900 * ms // Its station has yet to tell.
	b.send(1600*ms, request("sum(load)", 31, 800))
	if reply := b.await(); reply.Status != api.Answer || len(b.probed) != 2 || !slices.Contains(b.probed, 3) {
		t.Errorf("got %+v after probes of %v", reply, b.probed)
	}
}

func TestPromiseThatMayLapseIsProbedWhileThereIsTime(t *testing.T) {
	for deadlineMs, probed := range map[int][]int32{900: {0}, 3000: nil} {
		b := newBench(t, within(1).away(600*ms))
		b.store.Sensor(0).Promise.PushUntil = 1
		b.expect(2020*ms, request("sum(load)", 5, deadlineMs), api.Answer, probed...)
	}
}

func TestSlowBlockerIsProbedIfItsPromiseMayHaveLapsed(t *testing.T) {
	for pushUntil, probed := range map[int64][]int32{1: {0}, wire.Forever: nil} {
		b := newBench(t, within(1).away(1100*ms))
		b.store.Sensor(0).Promise.PushUntil = pushUntil
		b.expect(2020*ms, request("min(load)", 5, 1000), api.Answer, probed...)
	}
}

func TestOthersMakeUpForAStationWhoseVouchIsOverdue(t *testing.T) {
	b := newBench(t, within(1), within(10).away(60*ms))
	b.meters[0].actual = 5000 * ms // No vouch comes, and it is not missed before its patience is over.
	b.deaf = true
	b.expect(2005*ms, request("sum(load)", 110, 220), api.Answer, 1)
}

func TestOthersMakeUpAtOnceForASensorThatMissedTheSignalBefore(t *testing.T) {
	b := newBench(t, within(1).away(600*ms).cut(2), within(10).away(600*ms))
	b.expect(3010*ms, request("sum(load)", 110, 700), api.Answer, 1)
}

func TestOthersLeaveRoomForTheBandOfASensorThatMayYetBeHeard(t *testing.T) {
	b := newBench(t, within(2), within(2).away(400*ms))
	b.meters[0].actual = 1000 * ms // Its station has yet to tell.
	b.runUntil(2030 * ms)
	b.vouch(0)
	b.expect(2060*ms, request("sum(load)", 5, 700), api.Answer, 1)
}

func TestStationIsAskedAgainBeforeALateSignalIsGivenUp(t *testing.T) {
	b := newBench(t, within(1))
	b.meters[0].actual = 1200 * ms // Its station has yet to tell.
	b.vouchEvery(7)
	b.runUntil(2050 * ms)
	b.vouch(0)
	b.expect(2400*ms, request("sum(load)", 5, 1500), api.Answer)
}

func TestSensorThatNobodyHasAskedAboutIsNotSilentHoweverOldItsSample(t *testing.T) {
	rare := within(1).away(100 * ms)
	rare.period, rare.rate = 10*time.Second, 0.1
	b := newBench(t, rare)
	b.vouchEvery(100)
	b.runUntil(16900 * ms)
	b.hear(0, wire.Frame{})
	b.send(17*time.Second, api.Request{Query: "sum(load)", Accuracy: api.Within(200), DeadlineMs: 200, Explain: true})
	if reply := b.await(); reply.Unreachable != 0 || reply.Explain[0].Why == api.WhySilent {
		t.Errorf("got %+v", reply)
	}
}

func TestProbeHasCopiesOnlyIfItMayWellBeLate(t *testing.T) {
	for trip, copies := range map[time.Duration]int{400 * ms: 0, 500 * ms: 1, 600 * ms: 2, 970 * ms: 0} {
		b := newBench(t, within(5).away(trip))
		b.send(1600*ms, request("min(load)", 0, 800))
		if reply := b.await(); len(b.probed) != 1 || b.copies != copies || reply.Cost != float64(1+copies) {
			t.Errorf("at %v away it probed %v with %d copies, for %g", trip, b.probed, b.copies, reply.Cost)
		}
	}
}

func TestSpareStandsInForCopiesUnlessTwoProbesMayWellBeLate(t *testing.T) {
	for trip, copies := range map[time.Duration]int{480 * ms: 0, 600 * ms: 2, 680 * ms: 4} {
		b := newBench(t, slices.Repeat([]meter{within(5).away(trip)}, 4)...)
		b.send(1600*ms, request("sum(load)", 31, 800))
		if b.await(); len(b.probed) != 2 || b.copies != copies {
			t.Errorf("at %v away it probed %v with %d copies", trip, b.probed, b.copies)
		}
	}
}

func TestClientWithABudgetPaysForNoCopies(t *testing.T) {
	b := newBench(t, within(5).away(600*ms))
	b.Ask(b.now, 0, Ask{Request: request("min(load)", 0, 800), Left: 765 * ms, Budget: 1}, clock.Never)
	if reply := b.await(); reply.Status != api.Answer || b.copies != 0 {
		t.Errorf("got %+v after %d copies", reply, b.copies)
	}
}

func TestProbeThatSeemsTooSlowIsWaitedForToTheLast(t *testing.T) {
	for _, seeming := range []time.Duration{800 * ms, 1200 * ms} {
		b := newBench(t, within(5).away(600*ms))
		b.meters[0].actual = 750 * ms
		b.send(1600*ms, request("sum(load)", 0, 800))
		b.step()
		b.hear(0, wire.Frame{Health: []wire.Health{{Lag: seeming / 2}}})
		if reply := b.await(); reply.Status != api.Answer {
			t.Errorf("with a round trip that seems to be %v, got %+v", seeming, reply)
		}
	}
}

func TestLateSignalIsWaitedForToTheLast(t *testing.T) {
	b := newBench(t, within(1).away(600*ms))
	b.meters[0].actual = 1500 * ms // Its station has yet to tell.
	b.runUntil(2005 * ms)
	b.vouch(0)
	b.expect(2010*ms, request("sum(load)", 5, 800), api.Answer)
}

func TestStationIsAskedAboutASignalThatIsDueInTimeAlthoughNoProbeWouldBe(t *testing.T) {
	b := newBench(t, within(1).away(1400*ms))
	b.vouchEvery(7)
	b.runUntil(2010 * ms)
	b.vouch(0)
	b.expect(2020*ms, request("sum(load)", 5, 1000), api.Answer)
}

func TestRoundMovesPastTheLateFirstFrameOfAnIdleStationWhileAProbeFits(t *testing.T) {
	b := newBench(t, within(1), within(1))
	b.vouchEvery(1000)
	for at := 2 * time.Second; at <= time.Minute; at += time.Second {
		b.runUntil(at)
		b.hear(1, wire.Frame{}) // The other station keeps their link alive.
	}
	b.deaf = true
	b.send(60500*ms, request(`sum(load{station="m000"})`, 5, 500))
	b.runUntil(60800 * ms)
	b.deaf = false
	b.hear(0, wire.Frame{}) // Its clock had long been in doubt, and may have stood still until now.
	if reply := b.await(); reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}

func TestPlanBesideABlockerCanDoWithoutAProbeThatNoneCouldFollow(t *testing.T) {
	b := newBench(t, append(slices.Repeat([]meter{within(5).away(70 * ms)}, 4), within(1).cut(2))...)
	b.runUntil(3600 * ms)
	b.meters[3].cutAt = 3 // It has failed since its last signal.
	b.send(3600*ms, request("sum(load)", 131, 200))
	if reply := b.await(); reply.Status != api.Answer || len(b.probed) != 2 || !slices.Contains(b.probed, 3) {
		t.Errorf("got %+v after probes of %v", reply, b.probed)
	}
}

func TestMinAmongEqualsStopsScoutingWhileALateReplyStillFits(t *testing.T) {
	b := newBench(t, slices.Repeat([]meter{{value: 5, hi: 5}}, 200)...)
	for i := range b.meters {
		b.meters[i].actual = 30 * ms
		b.store.Sensor(int32(i)).Reading = 1 // Each is hoped to lower the ceiling, and none does.
	}
	if b.send(1600*ms, request("min(load)", 4, 400)); b.await().Status != api.Answer || b.now > clock.Time(1870*ms) {
		t.Errorf("at %v got %+v", time.Duration(b.now), b.replies[0])
	}
}
