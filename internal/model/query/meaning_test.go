package query

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestNamesAndValuesMeanWhatTheySay(t *testing.T) {
	site := siteWith(map[string][]string{
		"region": {"north", "north", "south"}, "state": {"live", "live", "Spare"},
		"number:rating": {"400", "2.5", "11"}, "number:rating_2": {"5", "5", "5"}, "number:top_oil": {"5", "5", "5"},
	})
	for _, c := range []struct {
		text    string
		sensors int
		mistake string
	}{
		{`sum(load{rating="400.0"})`, 1, ""},
		{`sum(load{rating!="2.50"})`, 2, ""},
		{"sum(load{rating=~`11\\.0|4e2|7`})", 2, ""},
		{`sum(load{rating!="none"})`, 3, ""},
		{`sum(load{rating!="2,5"})`, 0, `did you mean "2.5"`},
		{`sum(load{rating!="11 kV"})`, 0, `did you mean "11"`},
		{`sum(load{rating=~"11|33kV"})`, 1, ""},
		{`sum(load{rating!="33,11"})`, 0, `did you mean "11"`},
		{`sum(load{rating!=">１１"})`, 0, `did you mean "11"`},
		{`sum(load{rating=~"2.5|11.0"})`, 2, ""},
		{`sum(load{rating!~"^(4.0|11.0)$"})`, 2, ""},
		{`sum(load{rating=~"4.*"})`, 1, ""},
		{`sum(load{region="north", state!="spare"})`, 2, ""},
		{`sum(load{region=~"n.*", state=~"live|spare"})`, 2, ""},
		{`sum(load{state!="spare"})`, 0, `did you mean "Spare"`},
		{`sum(load{region=~"north|South", state=~"live|spare"})`, 0, "did you mean"},
		{"count(load > rating/2)", 0, "looks like arithmetic"},
		{"sum(load * Rating-2)", 0, "looks like arithmetic"},
		{"sum(load) > 2 * number:rating+2", 0, "looks like arithmetic"},
		{"count(load > rating_2 or < -top-oil)", 3, ""},
	} {
		for _, catalog := range []*Catalog{NewSiteCatalog(site, 1, nil), NewSiteCatalog(site.Split(1), 1, nil)} {
			q, err := catalog.Resolve(c.text, false)
			if err != nil && (c.mistake == "" || !strings.Contains(err.Error(), c.mistake)) || err == nil && q.Sets[0].Size() != c.sensors {
				t.Errorf("%s: got %v, want %d sensors or %q", c.text, err, c.sensors, c.mistake)
			}
		}
	}
}

func TestScopeKeepsItsSensorsWhenALabelBecomesANumber(t *testing.T) {
	before := siteWith(map[string][]string{"number:rating": {"1", "1"}, "kv": {"11.0", "33"}})
	proposal := Propose(before, siteWith(map[string][]string{"number:rating": {"1", "1"}, "number:kv": {"11", "33"}}), NewSiteCatalog(before, 1, nil))
	for scope, kept := range map[string]bool{`{kv!="11.0"}`: true, `{kv!~"11.0"}`: true, `{kv!~"11.+"}`: false, `{kv!="11"}`: false} {
		if err := proposal.CheckScope(testtool.MustGet(ParseScope(scope))); (err == nil) != kept {
			t.Errorf("%s: got %v", scope, err)
		}
	}
}

func TestNoGroupOfADecisionIsSpelledAnewWhenALabelBecomesANumber(t *testing.T) {
	after := siteWith(map[string][]string{"number:rating": {"1", "1"}, "number:kv": {"11", "33"}})
	for _, c := range []struct {
		was, query string
		kept       bool
	}{{"11.0", "sum(load) by (kv) > 5", false}, {"11", "sum(load) by (kv) > 5", true}, {"11.0", "sum(load) by (kv)", true}, {"11.0", "sum(load) > 5", true}} {
		before := siteWith(map[string][]string{"number:rating": {"1", "1"}, "kv": {c.was, "33"}})
		if err := Propose(before, after, NewSiteCatalog(before, 1, nil)).CheckQuestion(c.query, false); (err == nil) != c.kept {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestSensorWhoseThresholdsOverlapAlwaysCounts(t *testing.T) {
	for _, catalog := range ratedCatalogs() {
		if got := mustResolve(t, catalog, "count(load > rating or < capacity)").Limits[0]; got.Lo != 2 {
			t.Errorf("the limits are %v, although two sensors pass at any reading", got)
		}
	}
}
