package query

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestEachGroupIsSettledByItsOwnLimit(t *testing.T) {
	// Each feeder's load is at most 2,000, and their capacities are 900 and 700.
	for text, want := range map[string]bool{"sum(load) by (feeder) > 2 * capacity": false, "max(load) by (feeder) > 1.2 * capacity": true, "sum(load) by (feeder) > rating": true} {
		site := siteWith(map[string][]string{"feeder": {"1", "1", "2", "2"}, "number:capacity": {"900", "900", "700", "700"}, "number:rating": {"5", "5", "5000", "5000"}})
		if got := testtool.MustGet(NewSiteCatalog(site, 1, nil).Resolve(text, false)).SettledByLimits(api.Accuracy{}); got != want {
			t.Errorf("%s: got %v", text, got)
		}
	}
}

func TestExtremeAtItsLimitsKeepsTheEndThatAnotherSensorHolds(t *testing.T) {
	for _, catalog := range ratedCatalogs() {
		for text, reading := range map[string]float64{"min(load)": 9000, "max(load)": -9000} {
			q := testtool.MustGet(catalog.Resolve(text, false))
			var stretched []*Stretched
			for _, slice := range catalog.Site().Slices() {
				stretched = append(stretched, NewStretched(slice, []inventory.Excursion{{ID: "t0", Reading: reading}}))
			}
			if r := q.AtLimits(api.TooSlow, JoinStretched(stretched...)); r.Low != 0 || r.High != 1000 || len(r.OutOfRange) != 1 {
				t.Errorf("%s: got %+v", text, r)
			}
		}
	}
}
