package query

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestEachSensorOfACombinationHasOneWeight(t *testing.T) {
	c := siteCatalog(t)
	for text, want := range map[string]string{
		`sum(load{station="mill"}) - sum(load{station="pier"})`:      "a=1 b=1 c=-1 d=-1 -60..145 kW",
		`sum(load)-sum(load{feeder="17"})`:                           "a=1 d=1 0..130 kW",
		`0.1*sum(load{id=~"a|c"}) + sum(load{id="a"}) * 0.2`:         "a=0.3 c=0.1 0.5..32",
		`-sum(load{id="b"}) + -2 * sum(temperature) > 0`:             "b=-1 e=-2 -410..90 kW",
		`sum(load) - sum(load{region="south"}) by (station)`:         "a=1 b=1 -10..150 kW",
		`sum by (feeder) (load) - 1 * sum by (feeder) (temperature)`: "d=1 0..30 a=1 0..100 b=1 c=1 e=-1 -185..110 kW",
		`count(load < 0 or >= 30) by (station, region)`:              "a=1 b=1 0..2 c=1 d=1 0..1 sensors",
		`count(load > 4 or < -20)`:                                   "a=1 b=1 c=1 d=1 1..4 sensors",
	} {
		q, got := mustResolve(t, c, text), ""
		for i, set := range q.Sets {
			for _, sensor := range set.Members {
				got += fmt.Sprintf("%s=%v ", c.Inventory().List()[sensor].ID, q.Weights.Of(sensor))
			}
			got += fmt.Sprintf("%v..%v ", math.Round(q.Limits[i].Lo*1e6)/1e6+0, math.Round(q.Limits[i].Hi*1e6)/1e6)
		}
		if got = strings.ReplaceAll(strings.TrimSpace(got+q.Unit), "-0.", "0."); got != want {
			t.Errorf("%s gives %s, want %s", text, got, want)
		}
	}
	if q := testtool.MustGet(c.Resolve(`sum(load) + sum(load{station="mill"})`, true)); members(c, q) != "acd" || fmt.Sprint(q.skippedIDs) != "[b]" {
		t.Errorf("without b: %s, skipping %v", members(c, q), q.skippedIDs)
	}
}

func TestASensorPassesARangeOnlyIfItIsWhollyOnOneSide(t *testing.T) {
	q := mustResolve(t, siteCatalog(t), "count(load < 10 or >= 20)")
	for _, c := range [][4]float64{{0, 9, 1, 1}, {20, 30, 1, 1}, {10, 19, 0, 0}, {9, 10, 0, 1}, {19, 20, 0, 1}, {0, 30, 0, 1}} {
		if got := q.Term(interval.Interval{Lo: c[0], Hi: c[1]}); got != (interval.Interval{Lo: c[2], Hi: c[3]}) {
			t.Errorf("%v counts as %v", c[:2], got)
		}
	}
}

func TestAGroupOfSeveralLabelsIsNamedByARowOfCSV(t *testing.T) {
	c := siteCatalog(t)
	for text, want := range map[string]string{
		`sum(load) by (region, feeder)`:       "north,1|north,17|south,|south,17",
		`sum by (feeder, region)("air flow")`: `"say ""x""",south`,
		`sum by (feeder)("air flow")`:         `say "x"`,
	} {
		var values []string
		for _, set := range mustResolve(t, c, text).Sets {
			values = append(values, set.Value)
		}
		if got := strings.Join(values, "|"); got != want {
			t.Errorf("%s has the groups %s", text, got)
		}
	}
}
