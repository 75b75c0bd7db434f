package planner

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

func TestInstantMovesOffABoundary(t *testing.T) {
	b := newBench(t, within(5).jumps(2, 70))
	b.send(1999*ms, request("sum(load)", 0, 200))
	if reply := b.await(); reply.Status != api.Answer || reply.Low != 70 || len(b.probed) > 1 {
		t.Errorf("got %+v after probes of %v", reply, b.probed)
	}
}

func TestRoundOnABoundaryMovesBeforeItProbes(t *testing.T) {
	// The hull of two readings would fit the accuracy, but only if the other sensor were probed too.
	b := newBench(t, within(2.5).jumps(2, 58), within(2))
	b.expect(1999*ms, request("sum(load)", 10, 200), api.Answer)

	// With a wider band it does not wait for the push, but probes only the sensor that has jumped.
	b = newBench(t, within(5).jumps(2, 58), within(2))
	b.expect(1999*ms, request("sum(load)", 10, 200), api.Answer, 0)

	// Here the hull leaves no room, and a late frame has put the way past the boundary too far off for a new round to take at once.
	b = newBench(t, within(5).jumps(2, 70), within(2))
	b.runUntil(2040 * ms)
	b.hearLate(0, wire.Frame{}, 100*ms)
	b.expect(2041*ms, request("sum(load)", 10, 200), api.Answer)
}

func TestExactSumMovesIfAnExactPartComesNearABoundaryMeanwhile(t *testing.T) {
	for _, explain := range []bool{false, true} {
		b, r := newBench(t, within(5).around(50.1).jumps(2, 70.3), within(5).around(20.7).away(100*ms)), request("sum(load)", 0, 3000)
		r.Explain = explain
		b.send(2005*ms, r)
		b.runUntil(2080 * ms)
		b.hearLate(0, wire.Frame{}, 30*ms)
		if reply := b.await(); reply.Status != api.Answer || math.Abs(reply.Low-91) > 1e-10 {
			t.Errorf("with explain %t, at %v got %s [%g, %g]", explain, time.Duration(b.now), reply.Status, reply.Low, reply.High)
		}
	}
}

func TestLoneServerProbesForASampleThatMayHaveBegunInTimeThatItLost(t *testing.T) {
	b, r := newBench(t, within(5)), request("sum(load)", 0, 2000)
	b.expect(1900*ms, r, api.Answer, 0)
	b.store.Sensor(0).Promise = wire.Promise{}
	b.SetClockChecked(evidence.Instant{At: b.now})
	b.send(1985*ms, r)
	b.step()
	b.SetClockChecked(evidence.Instant{At: clock.Time(time.Minute), Hidden: 20 * ms})
	if reply := b.await(); reply.Status != api.Answer {
		t.Errorf("at %v got %s [%g, %g]", time.Duration(b.now), reply.Status, reply.Low, reply.High)
	}
}

func TestSensorSlowerThanTheDeadlineIsPlannedAroundAtOnce(t *testing.T) {
	b := newBench(t, within(1).away(time.Second), within(10).away(100*ms))
	b.expect(2060*ms, request("sum(load)", 110, 200), api.Answer, 1)
}

func TestOthersMakeUpForASilentSensorWhichIsNotProbed(t *testing.T) {
	b := newBench(t, within(1).cut(2), within(10), within(2))
	b.expect(3600*ms, request("sum(load)", 110, 200), api.Answer, 1)
}

func TestOthersMakeUpWhereOnlyThatRaisesAPercentageEnough(t *testing.T) {
	for _, c := range []struct {
		query      string
		percent    float64
		deadlineMs int
		want       api.Status
	}{
		{"sum(load)", 57, 200, api.Answer}, {"sum(load)", 57, 2000, api.Answer}, {"avg(load)", 57, 2000, api.Answer},
		{"max(load)", 11.5, 2000, api.Answer}, {"sum(load)", 50, 2000, api.Refusal},
	} {
		b, r := newBench(t, within(1).cut(2), meter{value: 90, lo: 82, hi: 90.1}, meter{value: 90, lo: 82, hi: 90.1}), request(c.query, c.percent, c.deadlineMs)
		r.Accuracy.Percent = true
		b.send(7600*ms, r)
		if reply := b.await(); reply.Status != c.want || c.want == api.Refusal && len(b.probed) > 0 {
			t.Errorf("%+v: got %s [%g, %g] after probes of %v", c, reply.Status, reply.Low, reply.High, b.probed)
		}
	}
}

func TestRefusalTightensTheOthersOnlyToTheAccuracy(t *testing.T) {
	b := newBench(t, within(1).cut(2), within(10), within(2))
	b.expect(3600*ms, request("sum(load)", 10, 200), api.Refusal, 1)
	if reply := b.replies[0]; !slices.Equal(reply.Blockers, []string{"m000"}) || reply.Reachable.Sensors != 2 {
		t.Errorf("got %+v", reply)
	}
}

func TestSilentSensorIsTooSlowUntilItCountsAsUnreachable(t *testing.T) {
	b := newBench(t, within(1).cut(2), within(10))
	for i, want := range []api.Reason{api.TooSlow, api.Unreachable} {
		b.expect(3600*ms+time.Duration(i)*evidence.Overdue, request("sum(load)", 50, 200), api.Refusal)
		if reply := b.replies[len(b.replies)-1]; reply.Reason != want || reply.Unreachable != i || len(reply.Blockers) != 1 {
			t.Errorf("got %+v, want %s", reply, want)
		}
	}
}

func TestOthersMakeUpEvenWhileAnAnswerRestsOnASlowSensor(t *testing.T) {
	// The slowed sensor has been heard, but its limits and the silent one's together exceed the accuracy.
	slowed := within(1)
	slowed.actual = 550 * ms
	b := newBench(t, within(1).cut(2), within(10), slowed)
	b.expect(3600*ms, request("sum(load)", 110, 500), api.Answer, 1)
}

func TestOthersMakeUpHoweverLongADelayIsAndHoweverItIsKnown(t *testing.T) {
	for _, c := range []struct{ period, measured time.Duration }{{time.Second, 2100 * ms}, {10 * time.Second, 2100 * ms}, {10 * time.Second, 2800 * ms}} {
		slowed := within(1)
		slowed.period, slowed.actual = c.period, c.measured
		newBench(t, within(1).cut(2), within(10), slowed).expect(4600*ms, request("sum(load)", 110, 2000), api.Answer, 1)
	}
}

func TestOthersInACountMakeUpEvenWhileAnAnswerRestsOnASlowSensor(t *testing.T) {
	slowed := within(1).around(20)
	slowed.actual = 550 * ms
	b := newBench(t, within(1).cut(2), within(10), slowed)
	b.expect(3600*ms, request("count(load > 50)", 1, 500), api.Answer, 1)
}

func TestNoiseInAMeasuredDelayExcusesNoRefusal(t *testing.T) {
	for _, c := range []struct {
		trip, measured time.Duration
		deadlineMs     int
	}{{115 * ms, 160 * ms, 200}, {20 * ms, 400 * ms, 500}} {
		noisy := within(1).away(c.trip)
		noisy.actual = c.measured
		newBench(t, within(1).cut(2), within(10), noisy).expect(3600*ms, request("sum(load)", 110, c.deadlineMs), api.Answer, 1)
	}
}

func TestOthersAlwaysMakeUpForASmallBlocker(t *testing.T) {
	b := newBench(t, within(0.5).away(time.Second), within(5))
	b.expect(1600*ms, request("sum(load)", 10.5, 200), api.Answer, 1)
}

func TestProbeThatLeftTooLateIsPlannedAround(t *testing.T) {
	b := newBench(t, within(5).away(700*ms), within(5).costing(100))
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 11, 1000), Left: 600 * ms}, clock.Never)
	if reply := b.await(); reply.Status != api.Answer || !slices.Equal(b.probed, []int32{0, 1}) {
		t.Errorf("got %+v after probes of %v", reply, b.probed)
	}
}

func TestLateProbeIsNotMadeUpForByOthersAsLate(t *testing.T) {
	// With the longer time left a probe may be lucky, but is not counted on.
	for _, left := range []time.Duration{300 * ms, 650 * ms} {
		b := newBench(t, slices.Repeat([]meter{within(5).away(700 * ms)}, 4)...)
		b.Ask(b.now, 0, Ask{Request: request("sum(load)", 31, 1000), Left: left}, clock.Never)
		if b.await(); len(b.probed) != 1 {
			t.Errorf("with %v left it probed %v", left, b.probed)
		}
	}
}

func TestMissedSignalIsNotWaitedForUntilALongDeadline(t *testing.T) {
	b := newBench(t, within(1).cut(2))
	if took := b.expect(2010*ms, request("sum(load)", 10, 3000), api.Refusal); took < 2400*ms || took > 2750*ms {
		t.Errorf("the refusal took %v", took)
	}
}

func TestSensorThatHasJustMissedASignalIsNotWaitedForWhileItIsProbed(t *testing.T) {
	b := newBench(t, within(1).cut(2))
	b.runUntil(9500 * ms)
	b.Prober.probe(b.now, b.now, 0)
	*b.Requests = evidence.Requests{}
	if took := b.expect(9510*ms, request("sum(load)", 10, 3000), api.Refusal); took > 100*ms {
		t.Errorf("the refusal took %v", took)
	}
}

func TestRoundCountsOnTheFirstOfTwoProbesInFlight(t *testing.T) {
	b := newBench(t, within(5).away(700*ms))
	b.send(1600*ms, request("sum(load)", 0, 1000))
	b.runUntil(2100 * ms)
	b.Prober.probe(b.now, b.now, 0)
	if reply := b.await(); reply.Status != api.Answer {
		t.Errorf("got %+v", reply)
	}
}

func TestSlowSensorIsWaitedForOnlyInASmallSet(t *testing.T) {
	for others, status := range map[int]api.Status{0: api.Answer, manyParts: api.Refusal} {
		b := newBench(t, append(slices.Repeat([]meter{within(0)}, others), within(1).away(300*ms))...)
		b.expect(2050*ms, request("sum(load)", 5, 200), status)
	}
}

func TestSensorTooSlowToProbeIsRenewedOnceItsQuestionRecurs(t *testing.T) {
	b, r := newBench(t, within(10).away(300*ms)), request("sum(load)", 5, 200)
	b.expect(10600*ms, r, api.Refusal)
	b.expect(11700*ms, r, api.Refusal, 0)
}

func TestStationIsAskedAboutASensorWhoseFollowUpIsOverdue(t *testing.T) {
	b := newBench(t, within(1).away(600*ms))
	b.vouchEvery(7)
	b.runUntil(2100 * ms)
	b.vouch(0) // This leaves the sensor behind, and nothing follows it.
	b.expect(2200*ms, request("sum(load)", 5, 1000), api.Answer)
}

func TestStationIsAskedAboutASignalWhileItsReplyCanStillBeUsed(t *testing.T) {
	b := newBench(t, within(1).away(900*ms))
	b.vouchEvery(7)
	b.runUntil(2010 * ms)
	b.vouch(0)
	b.expect(2020*ms, request("sum(load)", 5, 1000), api.Answer)
}

func TestSilentStationIsWaitedForWhenItIsAskedAgainAfterAPause(t *testing.T) {
	b, r := newBench(t, within(1)), request("sum(load)", 5, 200)
	b.vouchEvery(100)
	b.Prober.Underway.NoteVouch(b.now, evidence.VouchRequest{Seq: 1, Deadline: 200 * ms}) // It is lost.
	b.expect(3200*ms, r, api.Answer)
}

func TestReplyThatIsALittleLateIsNotPlannedAroundWhileThereIsTime(t *testing.T) {
	b := newBench(t, within(0.5), within(5).costing(9))
	b.meters[0].actual = 200 * ms // Its station has yet to tell.
	b.expect(1600*ms, request("sum(load)", 10.5, 1000), api.Answer, 0)
}

func TestServerThatIsCutOffLetsGoOfItsRounds(t *testing.T) {
	b := newBench(t, within(5).away(700*ms))
	b.send(1600*ms, request("sum(load)", 0, 1000))
	b.runUntil(1700 * ms)
	b.cutOff = true
	if reply := b.await(); reply.Reason != api.NoQuorum || reply.Low != 45 || b.now > clock.Time(1750*ms) {
		t.Errorf("at %v got %+v", time.Duration(b.now), reply)
	}
}

func TestServerThatIsLosingTouchDoesNotBlameTheField(t *testing.T) {
	for silence, reason := range map[time.Duration]api.Reason{cutOffAfter / 2: api.TooSlow, 2 * cutOffAfter: api.NoQuorum} {
		b := newBench(t, within(5).away(700*ms))
		b.send(1600*ms, request("sum(load)", 0, 600))
		b.runUntil(2100 * ms)
		b.now = clock.Time(2165 * ms)
		if b.Tick(b.now, evidence.Instant{At: b.now.Add(-silence)}, b.now.Add(-silence)); b.replies[0].Reason != reason || b.replies[0].Low != 45 {
			t.Errorf("after %v got %+v", silence, b.replies[0])
		}
	}
}

func TestPlanTooLongForTheDeadlineIsNotSentOverAndOver(t *testing.T) {
	const meters = 50_000 // Their probes take longer to leave than a probe counts as a duplicate.
	b := newBench(t, slices.Repeat([]meter{within(5).away(60 * ms)}, meters)...)
	b.send(2005*ms, request("sum(load)", 0, 200))
	if b.await(); len(b.probed) > 3*meters {
		t.Errorf("it sent %d probes", len(b.probed))
	}
}

func TestSmallRoundDoesNotWaitForItsProbesTurnInALargePlan(t *testing.T) {
	b := newBench(t, within(5))
	b.Prober.probeAfter(b.now, evidence.Instant{At: b.now}, 0, 800*ms, 0)
	*b.Requests = evidence.Requests{}
	b.expect(1510*ms, request("sum(load)", 1, 200), api.Answer, 0)
}
