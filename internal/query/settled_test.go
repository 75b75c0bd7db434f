package query

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/testtool"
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
