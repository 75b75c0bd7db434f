package tally

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

// Meter a has wide limits, and has read 20. Meter b is unheard.
func TestVerdictRestsOnlyOnTheLimitsThatCouldOverturnIt(t *testing.T) {
	catalog := query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader("id,station,quantity,min,max\na,s,load,0,900\nb,s,load,30,100\n"))))
	for text, want := range map[string]bool{
		"max(load) > 150": true, "max(load) > 25": true, "min(load) < 10": true, "min(load) < 25": false,
		"count(load > 150) > 0": true, "count(load > 150) > 1": true, "count(load > 10) > 1": true, "count(load < 25) > 0": false, "count(load > 50) > 1": false,
		"sum(load) > 150": true, "sum(load) > 40": true, "sum(load) > 60": false, "sum(load)": false,
	} {
		q := testtool.MustGet(catalog.Resolve(text, false))
		a := ArithmeticOf(q)
		total := Total{Tally: a.Empty(), Sensors: 2}
		total.Proven, total.Blocked = a.Term(0, interval.Point(20)), a.Term(1, interval.Interval{Lo: 30, Hi: 100})
		if got := (Goal{Question: q}).RestsOn(a, 0, &total, total.Bounds(a), Unheard{Sensors: 1, Terms: total.Blocked}); got != want {
			t.Errorf("%s: got %v", text, got)
		}
	}
}
