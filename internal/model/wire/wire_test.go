package wire

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/bracket/internal/model/interval"
)

func TestBandFollowsItsSchedule(t *testing.T) {
	for name, c := range map[string]struct {
		promise Promise
		age     int64
		lo, hi  float64
	}{
		"still":                      {Promise{}, 1000, 10, 20},
		"sloping":                    {Promise{Slope: -0.5}, 4, 8, 18},
		"shrunk to half":             {Promise{Shrink: 0.25}, 4, 12.5, 17.5},
		"a ramp starts narrow":       {Promise{Ramp: 3 * RampPace}, 1, 13.75, 16.25},
		"a ramp is halfway":          {Promise{Ramp: 3 * RampPace}, 3, 12.5, 17.5},
		"on its beat":                {Promise{Beat: Beat{5, 2}, Ease: 3}, 4, 10, 20},
		"off its beat":               {Promise{Beat: Beat{5, 2}, Ease: 3}, 5, 7, 23},
		"by whole grains":            {Promise{Slope: 0.125, Grain: Grain{Units: 1, Places: 1}}, 1, 10.2, 20.1},
		"out to its fringe":          {Promise{Slope: 0.125, Grain: Grain{Units: 1, Places: 1}, Fringe: [2]uint8{4, 7}}, 1, 10.1, 20.2},
		"a pattern's clear bit":      {Promise{Pattern: 0b101}, 1, 10, 10},
		"a pattern's set bit":        {Promise{Pattern: 0b101}, 2, 20, 20},
		"a pattern's last bit holds": {Promise{Pattern: 1 << (PatternBits - 1)}, 1000, 20, 20},
	} {
		c.promise.Start, c.promise.Lo, c.promise.Hi = -7, 10, 20
		if got := c.promise.At(c.age - 7); got != (interval.Interval{Lo: c.lo, Hi: c.hi}) {
			t.Errorf("%s: got %v, want [%g, %g]", name, got, c.lo, c.hi)
		}
	}
}

func TestSoundPromiseHasAFiniteBandAtEveryAge(t *testing.T) {
	random, sound := rand.New(rand.NewPCG(1, 1)), 0
	numbers := []float64{0, 0, 0, 1, -1, 1e-320, 1e15, math.MaxFloat32, -math.MaxFloat32, math.MaxFloat64, math.Inf(1), math.NaN()}
	starts := []int64{0, -5, 1 << 60, -1 << 60, math.MinInt64}
	number := func() float64 { return numbers[random.IntN(len(numbers))] }
	for range 50_000 {
		p := Promise{Start: starts[random.IntN(len(starts))], Lo: number(), Hi: number(), Slope: float32(number()), Shrink: number(), Ease: float32(number())}
		p.Beat, p.Ramp, p.Grain = Beat{2, 1}, uint8(random.Uint32()), Grain{uint16(random.IntN(3)), uint8(random.IntN(20))}
		if !p.Sound() {
			continue
		}
		sound++
		for _, age := range []int64{0, 1, 1 << 61} {
			if band := p.At(p.Start + age); !(math.Abs(band.Lo)+math.Abs(band.Hi) < math.MaxFloat64) {
				t.Fatalf("%+v is %v at age %d", p, band, age)
			}
		}
	}
	if sound < 1000 {
		t.Errorf("only %d promises were sound", sound)
	}
}

func TestBatchesKeepEveryItemInOrderAndStopOnceFull(t *testing.T) {
	var orders []Order
	for _, entries := range []int{1, BatchEntries - 2, 1, 3 * BatchEntries, 5, 6} {
		orders = append(orders, Order{Commands: make([]Command, entries-1)})
	}
	var sizes []int
	for batch := range Batches(orders) {
		if sizes = append(sizes, len(batch)); &batch[0] != &orders[0] {
			t.Fatalf("batch %d is out of order", len(sizes))
		}
		orders = orders[len(batch):]
	}
	if want := []int{3, 1, 2}; !slices.Equal(sizes, want) {
		t.Errorf("got batches of %v, want %v", sizes, want)
	}
}
