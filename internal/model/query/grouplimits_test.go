package query

import (
	"fmt"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func withNumbers(site *inventory.Site, cells ...string) *inventory.Site {
	var changes []inventory.GroupNumber
	for _, cell := range cells {
		words := append(strings.Fields(cell), "")
		changes = append(changes, inventory.GroupNumber{Group: inventory.Group{Label: words[0], Value: words[1]}, Name: words[2], Cell: words[3]})
	}
	return site.WithGroups(site.Groups().With(changes))
}

// switchedSite has a sensor on feeder 1 with the capacity of feeder 2, and one with none.
func switchedSite() *inventory.Site {
	return withNumbers(siteWith(map[string][]string{
		"feeder": {"1", "1", "1", "2", "2"}, "phase": {"a", "b", "a", "a", "b"},
		"number:rating": {"1", "2", "3", "4", "5"}, "number:capacity": {"900", "700", "", "700", "700"},
	}), "feeder 1 capacity 4500", "feeder 1 trip 0", "feeder 1 peak 7", "phase a peak 8")
}

func TestLimitIsTheGroupsNumberFirst(t *testing.T) {
	for text, want := range map[string]string{
		"sum(load) by (feeder) > 0.9 * capacity":                              "4050 630",
		"sum(load) by (Feeder, phase) > capacity":                             "4500 4500 700 700",
		`sum(load) - sum(load{phase="a"}) by (feeder) > capacity`:             "4500 700",
		`sum(load{feeder="1"}) > capacity`:                                    "4500",
		`sum(load{feeder="1"}) - sum(load{feeder="1",phase="a"}) < -capacity`: "-4500",
		`max(load{feeder="1"}) by (feeder) > trip`:                            "0",
		`sum(load{feeder="1",phase="b"}) by (id) > capacity`:                  "700",
		`sum(load{feeder="1",phase="b"}) - sum(load{feeder="2"}) > capacity`:  "700",
		"sum(load) by (feeder) > trip":                                        `feeder "2" has no trip`,
		"sum(load) by (feeder, phase) > peak":                                 "both feeder and phase have a peak",
		"count(load > trip)":                                                  "that is a group's number",
		"sum(load) by (feeder) > trip/2":                                      "looks like arithmetic",
		"sum(load) by (feeder) > tripp":                                       `did you mean "trip"`,
	} {
		for _, site := range []*inventory.Site{switchedSite(), switchedSite().Split(1)} {
			var limits []string
			q, err := NewSiteCatalog(site, 1, nil).Resolve(text, false)
			for set := 0; err == nil && set < len(q.Sets); set++ {
				limits = append(limits, fmt.Sprint(q.In(set).Decision.Limit))
			}
			if got := strings.Join(limits, " "); got != want && (err == nil || !strings.Contains(err.Error(), want)) {
				t.Errorf("%s, split: %v: got %s, %v; want %s", text, site.IsSplit(), got, err, want)
			}
		}
	}
}

func TestNewNumberOfAGroupIsAnEditOfItsQuestions(t *testing.T) {
	const full, other = "sum(load) by (feeder) > capacity", `sum(load{feeder="2"}) > capacity`
	for _, site := range []*inventory.Site{switchedSite(), switchedSite().Split(1)} {
		first := NewSiteCatalog(site, 1, nil)
		for text, changes := range map[string]bool{full: true, other: false} {
			before := testtool.MustGet(first.Resolve(text, false))
			after := testtool.MustGet(NewSiteCatalog(withNumbers(site, "feeder 1 capacity 10"), 2, first).Resolve(text, false))
			if new(Edit).Spares(before, after) == changes || (after.Decision.Limit == 10) != changes {
				t.Errorf("%s has the limit %v, or is wrongly spared", text, after.Decision.Limit)
			}
		}
		if err := Propose(site, withNumbers(site, "feeder 1 capacity"), first).CheckQuestion(full, false); err == nil {
			t.Error("the number can be removed from under the question")
		}
	}
}

func TestUnknownValueListsTheNearOnes(t *testing.T) {
	site := withNumbers(siteWith(map[string][]string{"number:rating": make([]string, 7), "feeder": {"19", "9", "17", "18", "north", "", "2000"}}), "feeder spare capacity 1")
	values := testtool.MustGet(ValuesOf(site, "Feeder"))
	for value, want := range map[string]string{"91": `are "19", "9", "17", "18".`, "North": `are "north".`, "sprae": `are "spare".`, "nowhere": "changed. If"} {
		if _, known := values.Find(value); known || !strings.Contains(values.Unknown(value).Error(), want) {
			t.Errorf("%s: %v", value, values.Unknown(value))
		}
	}
}

// BenchmarkGroupLimits finds the limits of a new version, whose selection is at hand. There are 300 sensors to a feeder.
func BenchmarkGroupLimits(b *testing.B) {
	for _, sensors := range []int{100_000, 1_000_000} {
		columns, numbers := map[string][]string{}, []string(nil)
		for i := range sensors {
			feeder, capacity := fmt.Sprint(i/300), fmt.Sprint(4000+i/300%20*100)
			columns["feeder"], columns["number:rating"] = append(columns["feeder"], feeder), append(columns["number:rating"], capacity)
			if i%300 == 0 {
				numbers = append(numbers, "feeder "+feeder+" capacity "+capacity)
			}
		}
		catalog := NewSiteCatalog(withNumbers(siteWith(columns), numbers...), 1, nil)
		for _, limit := range []string{"rating", "capacity"} {
			st := testtool.MustGet(parse("sum(load) by (feeder) > 0.9 * " + limit))
			b.Run(fmt.Sprint(sensors, "/", limit), func(b *testing.B) {
				for b.Loop() {
					_, _, err := catalog.question(st, false, neverPause)
					testtool.Must(b, err)
				}
			})
		}
	}
}

// Each reading over its rating is exactly its feeder's limit, although the quotient of the floats is not.
func TestScaledTermOnItsGroupsLimitGetsTheExactVerdict(t *testing.T) {
	readings := []float64{2.1, 0.3}
	for _, ownLimit := range []string{"", "0.9"} {
		whole := withNumbers(siteWith(map[string][]string{"feeder": {"1", "2"}, "number:rating": {"3", "3"}, "number:limit": {ownLimit, "0.5"}}),
			"feeder 1 limit 0.7", "feeder 2 limit 0.1")
		for _, site := range []*inventory.Site{whole, whole.Split(1)} {
			for _, aggregate := range []string{"max(", "min(", "quantile(0.5, "} {
				for operator, want := range map[string]bool{">": false, ">=": true, "<": false, "<=": true} {
					text := aggregate + "load / rating) by (feeder) " + operator + " limit"
					q, err := NewSiteCatalog(site, 1, nil).Resolve(text, false)
					if err != nil {
						t.Fatalf("%s: %v", text, err)
					}
					parts := q.Parts
					if parts == nil {
						parts = []Part{{Question: q, Groups: []int32{0, 1}}}
					}
					for _, part := range parts {
						for own, set := range part.Groups {
							term := part.Question.TermOf(part.Question.Sets[own].Members[0], interval.Point(readings[set]))
							if q.In(int(set)).Decision.Holds(term.Lo) != want || term.Lo != term.Hi {
								t.Errorf("%s, split: %v: feeder %d has the term %v", text, site.IsSplit(), set+1, term)
							}
						}
					}
				}
			}
		}
	}
}
