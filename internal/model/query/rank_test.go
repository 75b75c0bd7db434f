package query

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestMistakenRanksNameTheirCause(t *testing.T) {
	c := siteCatalog(t)
	for text, message := range map[string]string{
		"topk(load)":                      "expected a whole number from 1 to 1000, as in topk(10, load)",
		"topk(0, load)":                   "from 1 to 1000",
		"bottomk(1001, load)":             "as in bottomk(10, load)",
		"topk(2.5, load)":                 "a whole number",
		"topk(2 load)":                    `expected ","`,
		"quantile(95, load)":              "expected a number from 0 to 1, as in quantile(0.95, load)",
		"quantile(-0.1, load)":            "from 0 to 1",
		"quantile(NaN, load)":             "from 0 to 1",
		"topk(3, load) > 5":               "as in count(load > 95) >= 3",
		"topk(3, load > 5)":               "ask for the count with list",
		"topk(3, sum(load) by (feeder))":  "topk ranks sensors, and not the results of sum",
		"topk(3, sum by (feeder) (load))": "topk ranks sensors",
		"2 * quantile(0.5, load)":         "only sums",
		"max(load) - min(load)":           "write spread(current)",
		"spread(load / rating)":           "takes no factor",
		"spread(load > 5)":                "only count compares",
		"median(load)":                    "write quantile(0.5, load)",
		`load{id="a"}`:                    `to see each sensor's value, write topk(1000, load)`,
	} {
		_, err := c.Resolve(text, false)
		checkMistake(t, err, CodeMalformed, message)
	}
	_, err := c.Check(&api.Request{Query: "quantile(0.5, load)", Accuracy: api.Within(1), DeadlineMs: 100, List: true})
	checkMistake(t, err, CodeBadList, "not to quantile")
}

func TestRanksThatDifferHaveDifferentKeys(t *testing.T) {
	c, keys := siteCatalog(t), map[string]bool{}
	for _, alike := range [][2]string{
		{"topk(1, load)", "TOPK(1.0,load)"}, {"topk(2, load)", "topk(2e0, load)"}, {"bottomk(2, load)", "bottomk(+2, load)"},
		{"quantile(0, load)", "quantile(-0, load)"}, {"quantile(0.5, load)", "quantile(.50, load)"}, {"quantile by (region) (1, load)", "quantile(1, load) by (region)"},
	} {
		key := testtool.MustGet(c.Resolve(alike[0], false)).Key
		if keys[key] || key != testtool.MustGet(c.Resolve(alike[1], false)).Key {
			t.Errorf("%v has the key %s", alike, key)
		}
		keys[key] = true
	}
}

// The loads' lower limits are -10, 0, 0 and 5, and their upper ones 20, 30, 50 and 100. Sensor c has read 70, and a has read -50.
func TestLimitsOfARankAreThoseOfItsSensors(t *testing.T) {
	whole := siteCatalog(t)
	split := NewSiteCatalog(testtool.MustGet(whole.Site().Moved(map[string]uint64{"mill": 1, "pier": 2})), 0, nil)
	var excursions []inventory.Excursion
	for id, reading := range map[string]float64{"c": 70, "a": -50} {
		sensor, _ := whole.inventory.Find(id)
		row := whole.inventory.At(sensor)
		excursions = append(excursions, row.Excursions(row.Limits.Stretch(reading))...)
	}
	for text, want := range map[string][2]interval.Interval{
		"topk(2, load)":       {{Lo: 0, Hi: 50}, {Lo: 0, Hi: 70}},
		"topk(9, load)":       {{Lo: -10, Hi: 20}, {Lo: -50, Hi: 30}},
		"bottomk(2, load)":    {{Lo: 0, Hi: 30}, {Lo: -10, Hi: 50}},
		"quantile(0.5, load)": {{Lo: 0, Hi: 40}, {Lo: -5, Hi: 60}},
	} {
		for _, c := range []*Catalog{whole, split} {
			for i, stretched := range []*Stretched{nil, NewStretched(whole.inventory, excursions)} {
				if r := testtool.MustGet(c.Resolve(text, false)).AtLimits(api.Overloaded, stretched); r.Low != want[i].Lo || r.High != want[i].Hi {
					t.Errorf("%s: want %v, got %+v", text, want[i], r)
				}
			}
		}
	}
}
