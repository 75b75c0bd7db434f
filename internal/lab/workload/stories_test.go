package workload

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestStoriesKeepToLimitsAndRatesThroughTheIncident(t *testing.T) {
	for name, kinds := range map[string][]Kind{"railway": nil, "heating": {Restart}, "sewer": {Slow, Cut}} {
		w := testtool.MustGet(Generate(name, 3, Options{Scale: 0.05, QPS: 300}))
		for i, series := range testtool.MustGet(w.Truth(nil)) {
			sensor := w.Inventory.List()[i]
			for k := range int64(3 * time.Minute / sensor.Period) {
				if a, b := series.At(k), series.At(k+1); !math.IsNaN(a) && !sensor.Limits.Contains(a) || math.Abs(b-a) > sensor.MaxRate*sensor.Period.Seconds() {
					t.Fatalf("%s: %s goes from %g to %g at sample %d", name, sensor.ID, a, b, k)
				}
			}
		}
		if rate := len(testtool.MustGet(w.Queries())) / 120; rate < 250 || rate > 350 {
			t.Errorf("%s has %d queries a second", name, rate)
		}
		if faults := testtool.MustGet(w.Faults()); !slices.EqualFunc(faults, kinds, func(f Fault, k Kind) bool { return f.Kind == k && len(f.Stations) > 0 }) {
			t.Errorf("%s has the faults %+v, want %v", name, faults, kinds)
		}
	}
}

func TestIncidentMovesOnlyItsArea(t *testing.T) {
	const seed = 3
	e := incidentOf(seed)
	for _, c := range []struct {
		name, quantity string
		after          time.Duration
		// The area's total is multiplied by between lo and hi.
		lo, hi float64
	}{
		{"railway", "traction", 20 * time.Second, 0, 0.5},
		{"railway", "traction", 40 * time.Second, 2, 10},
		{"heating", "differential", 15 * time.Second, 0.1, 0.2},
		{"heating", "heat", 50 * time.Second, 0.9, 1.1},
		{"sewer", "pumped", 50 * time.Second, 3, 10},
	} {
		w := testtool.MustGet(Generate(c.name, seed, Options{Scale: 0.2}))
		before, after := map[bool]float64{}, map[bool]float64{}
		for i, s := range testtool.MustGet(w.Truth(nil)) {
			if sensor := w.Inventory.List()[i]; sensor.Quantity == c.quantity {
				struck := span(e.from, e.from+eventReach).Contains(s.place)
				before[struck] += s.At(s.SampleAt(e.at, sensor.Period))
				after[struck] += s.At(s.SampleAt(e.at+c.after, sensor.Period))
			}
		}
		if in, out := after[true]/before[true], after[false]/before[false]; !span(c.lo, c.hi).Contains(in) || !span(0.85, 1.15).Contains(out) {
			t.Errorf("%s: after %s, %s is multiplied by %.2f in the area and %.2f outside it", c.name, c.after, c.quantity, in, out)
		}
	}
}
