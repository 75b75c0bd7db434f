package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// shareOut has partitions on four cores ask for slices without end, each with its own turn. It returns how many cores each has filled.
func shareOut(lag time.Duration, turns ...time.Duration) []float64 {
	const slice, lasts = 100 * time.Microsecond, 2 * time.Second
	a, cores := NewAllowance(4, func() int { return len(turns) }, func() time.Duration { return lag }), make([]float64, len(turns))
	for now := clock.Time(0); now < clock.Time(lasts); now = now.Add(slice) {
		for i, turn := range turns {
			if a.allows(now, turn) {
				a.charge(now, slice)
				cores[i] += float64(slice) / float64(lasts)
			}
		}
	}
	return cores
}

func TestLargeRoundsFillTheCoresOnlyWhileNothingWaitsForOne(t *testing.T) {
	if calm := shareOut(time.Millisecond, 0, 0, 0); calm[0]+calm[1]+calm[2] < 2.99 {
		t.Errorf("a calm server gave %.2f", calm)
	}
	if short := shareOut(10*ms, 0, 0, 0); short[0]+short[1]+short[2] < 0.49 || short[0]+short[1]+short[2] > 0.51 {
		t.Errorf("one that was short of cores gave %.2f", short)
	}
}

func TestWorkThatCanWaitGivesWayToThatOfAnotherPartition(t *testing.T) {
	if cores := shareOut(10*ms, 100*ms, -20*ms); cores[0] > 0.01 || cores[1] < 0.49 {
		t.Errorf("they got %.2f", cores)
	}
}

func TestPlannerHoldsLargeRoundsBackWhileCoresAreShort(t *testing.T) {
	answered := func(query string, lag time.Duration) int {
		b := newBench(t, slices.Repeat([]meter{within(1)}, 20)...)
		b.runUntil(2100 * ms)
		var used clock.Time
		b.Piece, b.Stopwatch = 10, func() clock.Time { used = used.Add(500 * time.Microsecond); return used }
		b.SetAllowance(NewAllowance(4, func() int { return 1 }, func() time.Duration { return lag }))
		for i := range 200 {
			b.Ask(b.now, 0, Ask{Request: request(fmt.Sprintf(query, i), 0, 1000), Left: 965 * ms}, clock.Never)
			b.step()
		}
		return len(b.replies)
	}
	const large, small = "count(load > 60.%03d)", `count(load{station="m000"} > 60.%03d)`
	if calm, short := answered(large, ms), answered(large, 10*ms); calm < 180 || short < 20 || short > 100 {
		t.Errorf("of 200 large rounds, %d ended with cores to spare, and %d without", calm, short)
	}
	if short := answered(small, 10*ms); short != 200 {
		t.Errorf("only %d of 200 small rounds ended", short)
	}
}
