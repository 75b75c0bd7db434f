package planner

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
)

func TestSumTakesTheCheapestCoverAndSharesItForTheSample(t *testing.T) {
	b := newBench(t, within(5).costing(9), within(3), within(3), within(1))
	b.expect(1600*ms, request("sum(load)", 24.1, 200), api.Answer)
	b.expect(1700*ms, request("sum(load)", 15, 200), api.Answer, 1, 2)
	b.expect(1800*ms, request("avg(load)", 3.5, 500), api.Answer)
}

func TestDearerProbeIsTakenIfTheCheaperMayBeLate(t *testing.T) {
	for deadlineMs, probed := range map[int]int32{200: 1, 500: 0} {
		b := newBench(t, within(5).away(130*ms), within(5).costing(2))
		b.expect(1600*ms, request("sum(load)", 11, deadlineMs), api.Answer, probed)
	}
}

// floors have promised no ceiling, and only the third reads low.
func floors(trip time.Duration) []meter {
	meters := slices.Repeat([]meter{{value: 60, lo: 50, hi: 100, trip: trip}}, 5)
	meters[2].value, meters[2].lo = 40, 35
	return meters
}

func TestMinScoutsTheSensorThatLastReadLowest(t *testing.T) {
	if took := newBench(t, floors(20*ms)...).expect(1600*ms, request("min(load)", 1, 500), api.Answer, 2); took > 30*ms {
		t.Errorf("it took %v", took)
	}
}

func TestMinGoesOnAsSoonAsItsScoutDisappoints(t *testing.T) {
	meters := floors(20 * ms)
	meters[2].after, meters[2].jumpAt = 70, 1
	if took := newBench(t, meters...).expect(1600*ms, request("min(load)", 1, 1000), api.Answer, 0, 1, 2, 3, 4); took > 100*ms {
		t.Errorf("it took %v", took)
	}
}

func TestMinTakesOneBatchIfTwoWouldNotFit(t *testing.T) {
	newBench(t, floors(100*ms)...).expect(1600*ms, request("min(load)", 1, 200), api.Answer, 0, 1, 2, 3, 4)
}

func TestMinSeeksAReadingNearABlockersLimit(t *testing.T) {
	b := newBench(t, within(1).cut(2), meter{value: 0.9, lo: 0.8, hi: 1.5})
	b.expect(3600*ms, request("min(load)", 1, 200), api.Answer, 1)
}

func TestBandBelowTheLastDigitOfASumKeepsNoExactSumFromBeingAnswered(t *testing.T) {
	b := newBench(t, append(slices.Repeat([]meter{within(0).around(100)}, 11), meter{hi: 1e-15})...)
	b.send(1600*ms, request("sum(load)", 0, 200))
	if reply := b.await(); reply.Status != api.Answer || reply.Low != 1100 {
		t.Errorf("got %+v", reply)
	}
}
