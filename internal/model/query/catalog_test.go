package query

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

const site = `id,station,quantity,unit,min,max,feeder,region,out_of_service
a,mill,load,kW,0,100,1,north,
b,mill,load,kW,-10,50,17,north,flooded
c,pier,load,kW,5,20,17,south,
d,pier,load,kW,0,30,,south,
e,pier,temperature,C,-40,180,17,south,
f,pier,air flow,m3/s,0,9,"say ""x""",south,
`

func siteCatalog(t testing.TB) *Catalog {
	t.Helper()
	v, err := sheet.Read(strings.NewReader(site))
	testtool.Must(t, err)
	return NewCatalog(v)
}

// gridCatalog has one quantity, q, in feeders of 300.
func gridCatalog(t testing.TB, size int, limits func(i int) interval.Interval) *Catalog {
	t.Helper()
	sensors, feeders := make([]inventory.Sensor, size), make([]string, size)
	for i := range sensors {
		sensors[i] = inventory.Sensor{
			ID: fmt.Sprint("s", i), Station: fmt.Sprint("st", i/25), Quantity: "q", Limits: limits(i), Period: time.Second, Cost: 1,
		}
		feeders[i] = fmt.Sprint(i / 300)
	}
	v, err := inventory.New(sensors, map[string][]string{"feeder": feeders})
	testtool.Must(t, err)
	return NewCatalog(v)
}

func risingLimits(i int) interval.Interval { return interval.Interval{Lo: 0, Hi: float64(i)} }

func mustResolve(t testing.TB, c *Catalog, text string) *Question {
	q, err := c.Resolve(text, false)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return q
}

// members spells a question's sets as "ab|c".
func members(c *Catalog, q *Question) string {
	sets := make([]string, len(q.Sets))
	for i, set := range q.Sets {
		for _, sensor := range set.Members {
			sets[i] += c.Inventory().List()[sensor].ID
		}
	}
	return strings.Join(sets, "|")
}

var selections = map[string]string{
	`sum(load)`:                                     "abcd",
	` SUM ( Load { } ) `:                            "abcd",
	`avg(load{feeder="17"})`:                        "bc",
	`min(load{Feeder='17', region="south",})`:       "c",
	`max(load{feeder!="17"})`:                       "ad",
	`max(load{feeder=""})`:                          "d",
	`max(load{feeder=~"1"})`:                        "a",
	`max(load{feeder=~"7|1"})`:                      "a",
	`max(load{feeder=~"1|17"})`:                     "abc",
	`max(load{feeder=~"\d\d"})`:                     "bc",
	`max(load{feeder!~"\\d+"})`:                     "d",
	`sum(load{station="pier",id!="c"})`:             "d",
	`sum("air flow"{feeder="say \"x\""})`:           "f",
	`count(load>=-1e1)by(feeder)>2`:                 "d|a|bc",
	`sum by (station) (load) <= 5`:                  "ab|cd",
	`sum(load{region="south"}) < 5 by (id)`:         "c|d",
	`count(temperature{feeder="17"} < 95) > 0`:      "e",
	`2*sum(load) - sum(temperature) by (region,id)`: "a|b|c|d|e",
}

func TestSelectors(t *testing.T) {
	c := siteCatalog(t)
	for text, want := range selections {
		if got := members(c, mustResolve(t, c, text)); got != want {
			t.Errorf("%s selects %s, want %s", text, got, want)
		}
	}
}

func TestQuestionCarriesTestAndDecision(t *testing.T) {
	q := mustResolve(t, siteCatalog(t), `count(load <= 7.5) > 2`)
	if q.Aggregate != Count || q.Test != (Comparison{Operator: AtMost, Limit: 7.5}) || *q.Decision != (Comparison{Operator: Above, Limit: 2}) || q.Unit != CountUnit {
		t.Errorf("got %+v", q)
	}
}

func TestKeysIgnoreSpellingButNothingElse(t *testing.T) {
	c := siteCatalog(t)
	plain := mustResolve(t, c, `count(load{feeder="17",region!="x"} > 0)`)
	if q := mustResolve(t, c, `COUNT(Load{region!='x', Feeder="17", feeder="17"}>-0.0) < 3`); q.Key != plain.Key || q.Sets[0] != plain.Sets[0] {
		t.Errorf("%s is not shared with %s", q.Key, plain.Key)
	}
	if group := mustResolve(t, c, `sum(load{region!="x"}) by (feeder)`).Sets[2]; group.Key != plain.Sets[0].Key {
		t.Errorf("group has key %s, its selector %s", group.Key, plain.Sets[0].Key)
	}
	seen := map[string]bool{}
	for _, text := range []string{`count(load > 1)`, `count(load >= 1)`, `count(load > 2)`, `sum(load)`, `avg(load)`, `sum(load) by (id)`} {
		key := mustResolve(t, c, text).Key
		if seen[key] {
			t.Errorf("%s reuses key %s", text, key)
		}
		seen[key] = true
	}
}

func TestSkippingOutOfService(t *testing.T) {
	c := siteCatalog(t)
	whole := mustResolve(t, c, `sum(load) by (feeder)`)
	q, err := c.Resolve(`sum(load) by (feeder)`, true)
	testtool.Must(t, err)
	if members(c, q) != "d|a|c" || q.Key == whole.Key || q.Sets[2].Key == whole.Sets[2].Key {
		t.Errorf("got %s with key %s", members(c, q), q.Key)
	}
	if got := q.AtLimits(api.Overloaded, nil).Skipped; !reflect.DeepEqual(got, []string{"b"}) {
		t.Errorf("skipped %v", got)
	}
	if _, err := c.Resolve(`sum(load{id="b"})`, true); err == nil || !strings.Contains(err.Error(), "out of service") {
		t.Errorf("got %v", err)
	}
}

func TestAtLimits(t *testing.T) {
	want := &api.Reply{
		Status: api.Refusal, Reason: api.NoQuorum, Verdict: api.Unknown, Low: -10, High: 150, Unit: "kW", Sensors: 4,
		Groups: []api.Group{
			{Value: "north", Status: api.Refusal, Verdict: api.Unknown, Low: -10, High: 150, Sensors: 2},
			{Value: "south", Status: api.Refusal, Verdict: api.Unknown, Low: 5, High: 50, Sensors: 2},
		},
	}
	if got := mustResolve(t, siteCatalog(t), `sum(load) by (region) > 20`).AtLimits(api.NoQuorum, nil); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func checkMistake(t *testing.T, err error, code, message string) {
	t.Helper()
	if e, ok := errors.AsType[*api.Error](err); !ok || e.Code != code || !strings.Contains(e.Message, message) {
		t.Errorf("want %s with %q, got %#v", code, message, err)
	}
}

var mistakes = []struct{ text, code, message string }{
	{``, CodeMalformed, "character 1: expected count, sum, avg, min, max, topk, bottomk, quantile or spread, found the end"},
	{`cuont(load > 1)`, CodeMalformed, `did you mean "count"?`},
	{`sum(load`, CodeMalformed, `character 9: expected ")", found the end`},
	{`count(load)`, CodeMalformed, "character 11: expected a comparison"},
	{`sum(load > 5)`, CodeMalformed, "character 10: only count compares each sensor"},
	{`sum(load) = 5`, CodeMalformed, "character 11: expected by (label), one of >"},
	{`sum(load) > 15,500`, CodeMalformed, `found ",500"`},
	{`sum(load) > 5kW`, CodeMalformed, `expected a finite number, found "5kW"`},
	{`count(load > NaN)`, CodeMalformed, "expected a finite number"},
	{`count(load > 1e999)`, CodeMalformed, "expected a finite number"},
	{`sum(load{feeder=17})`, CodeMalformed, "character 17: expected a value in quotes"},
	{`sum(é{feeder="17})`, CodeMalformed, "character 14: this quote is never closed"},
	{`sum(load{a="1" b="2"})`, CodeMalformed, `expected "," or "}"`},
	{`sum(load{feeder=~"1)|(2"})`, CodeMalformed, "character 18: error parsing regexp"},
	{`sum(load) by (id, id, id, id, id)`, CodeMalformed, "at most 4 labels"},
	{`sum(load) - max(load)`, CodeMalformed, "only sums"},
	{`sum(load) > sum(load{feeder="1"})`, CodeMalformed, "subtract one"},
	{`sum(load) > 2 * sum(load{feeder="1"})`, CodeMalformed, "subtract one"},
	{`sum(load) / 1000`, CodeMalformed, "write a factor"},
	{`sum(load{feeder="17"}) / sum(load)`, CodeMalformed, "a ratio cannot be asked"},
	{`sum(load)/sum(load) by (feeder) > 0.9`, CodeMalformed, "a ratio cannot be asked"},
	{`sum(load) by (feeder) / capacity`, CodeMalformed, "a ratio cannot be asked"},
	{`sum(load) - 5`, CodeMalformed, `expected "*"`},
	{`0 * sum(load)`, CodeMalformed, "size of a factor"},
	{`1e9 * sum(load) + 1e-9 * sum(load)`, CodeMalformed, "too many digits"},
	{strings.Repeat("sum(load)+", 8) + "sum(load)", CodeMalformed, "at most 8 sums"},
	{`sum(load) by (feeder) - sum(load)`, CodeMalformed, "the same on every sum"},
	{`sum(load) - sum(load)`, CodeNoMatch, "cancel"},
	{`sum(load) + sum(temperature)`, CodeMixedUnits, `"kW" and in "C"`},
	{`count(load > 1 or < 5)`, CodeMalformed, "leave a range"},
	{`count(load > 1 or > 5)`, CodeMalformed, "leave a range"},
	{`count(load < 1 or load > 5)`, CodeMalformed, "a second comparison"},
	{`sum by (id) (load) by (id)`, CodeMalformed, "one by clause"},
	{`sum(load{` + strings.Repeat(`id!="x",`, 33) + `})`, CodeMalformed, "at most 32 matchers"},
	{strings.Repeat(" ", 5000), CodeMalformed, "5000 bytes long"},
	{"sum(\xff)", CodeMalformed, "not UTF-8"},
	{`sum(temprature)`, CodeUnknownQuantity, `did you mean "temperature"?`},
	{`sum(voltage)`, CodeUnknownQuantity, "choose from air flow, load, temperature"},
	{`sum(load{feder="17"})`, CodeUnknownLabel, `did you mean "feeder"?`},
	{`sum(load) by (line)`, CodeUnknownLabel, `unknown label "line"`},
	{`sum(load{region="North"})`, CodeNoMatch, `did you mean "north"?`},
	{`sum(load{feeder="18"})`, CodeNoMatch, `no sensor has feeder="18"; choose from 1, 17`},
	{`sum(temperature{region="north"})`, CodeNoMatch, `no sensor matches temperature{region="north"}`},
}

func TestMistakesNameTheirCause(t *testing.T) {
	c := siteCatalog(t)
	for range 2 { // the second time from the cache
		for _, m := range mistakes {
			_, err := c.Resolve(m.text, false)
			checkMistake(t, err, m.code, m.message)
		}
	}
}

func TestGroupsAreBounded(t *testing.T) {
	c := gridCatalog(t, MaxGroups+1, risingLimits)
	if q := mustResolve(t, c, `sum(q{id!="s0"}) by (id)`); len(q.Sets) != MaxGroups {
		t.Errorf("%d groups", len(q.Sets))
	}
	_, err := c.Resolve(`sum(q) by (id)`, false)
	checkMistake(t, err, CodeTooManyGroups, "more than 10000 groups")
}

func TestCheck(t *testing.T) {
	c := siteCatalog(t)
	for _, test := range []struct {
		edit func(*api.Request)
		code string
	}{
		{func(r *api.Request) { r.DeadlineMs, r.SampledAfter = 20, "now" }, ""},
		{func(r *api.Request) { r.DeadlineMs, r.SampledAfter = 60_000, "3-k9x0-17" }, ""},
		{func(r *api.Request) { r.Query, r.Accuracy, r.List = "min(load) > 1", api.Accuracy{}, true }, ""},
		{func(r *api.Request) { r.Query += " > 1" }, CodeBadAccuracy},
		{func(r *api.Request) { r.Accuracy = api.Accuracy{} }, CodeBadAccuracy},
		{func(r *api.Request) { r.Accuracy = api.Within(-1) }, CodeBadAccuracy},
		{func(r *api.Request) { r.Accuracy = api.Within(math.NaN()) }, CodeBadAccuracy},
		{func(r *api.Request) { r.Accuracy = api.WithinPercent(math.Inf(1)) }, CodeBadAccuracy},
		{func(r *api.Request) { r.DeadlineMs = 19 }, CodeBadDeadline},
		{func(r *api.Request) { r.DeadlineMs = 60_001 }, CodeBadDeadline},
		{func(r *api.Request) { r.List = true }, CodeBadList},
		{func(r *api.Request) { r.MaxAgeMs = 60_000 }, ""},
		{func(r *api.Request) { r.MaxAgeMs = 60_001 }, CodeBadMaxAge},
		{func(r *api.Request) { r.MaxAgeMs = -1 }, CodeBadMaxAge},
		{func(r *api.Request) { r.MaxAgeMs, r.SampledAfter = 1, "now" }, CodeBadMaxAge},
		{func(r *api.Request) { r.SampledAfter = "yesterday" }, CodeBadSampledAfter},
	} {
		r := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 200}
		test.edit(&r)
		if _, err := c.Check(&r); test.code != "" {
			checkMistake(t, err, test.code, "")
		} else if err != nil {
			t.Errorf("%+v: %v", r, err)
		}
	}
}

func TestManySelectorsStayWithinTheBudget(t *testing.T) {
	const size, budget = 600, 1 << 20
	c := gridCatalog(t, size, func(int) interval.Interval { return interval.Interval{Hi: 1} })
	c.cache.budget = budget
	popular := mustResolve(t, c, `sum(q)`)
	var askers sync.WaitGroup
	for asker := range 4 {
		askers.Go(func() {
			for i := range 12_500 {
				q, err := c.Resolve(fmt.Sprintf(`sum(q{feeder="1",id!="%d-%d"})`, asker, i), false)
				if again, _ := c.Resolve(`sum(q)`, false); err != nil || len(q.Sets[0].Members) != size/2 || again != popular {
					t.Errorf("selector %d: error %v, popular question kept: %v", i, err, again == popular)
					return
				}
			}
		})
	}
	askers.Wait()
	held := 0
	for _, e := range c.cache.entries.Values() {
		held += e.weight()
		if e.base != nil && !c.cache.entries.Contains(e.base.key) {
			t.Fatalf("%s holds a selection that is no longer counted", e.key.text)
		}
	}
	if held > budget || held != c.cache.bytes {
		t.Errorf("holds %d bytes, counts %d", held, c.cache.bytes)
	}
}

// Any text gives a mistake, or a question whose first set has a key that selects the same sensors.
func FuzzResolve(f *testing.F) {
	for text := range selections {
		f.Add(text)
	}
	for _, m := range mistakes {
		f.Add(m.text)
	}
	c := siteCatalog(f)
	f.Fuzz(func(t *testing.T, text string) {
		q, err := c.Resolve(text, false)
		if err != nil {
			if _, ok := errors.AsType[*api.Error](err); !ok {
				t.Fatalf("%#v is not an api.Error", err)
			}
			return
		}
		set := q.Sets[0]
		if q.Weights != nil || len(set.Key) > maxTextBytes/2 || strings.Count(set.Key, ",") >= maxMatchers {
			return
		}
		if again := mustResolve(t, c, "sum("+set.Key+")").Sets[0]; again.Key != set.Key || !reflect.DeepEqual(again.Members, set.Members) {
			t.Fatalf("%+v resolves to %+v", set, again)
		}
	})
}

func BenchmarkResolve(b *testing.B) {
	c := gridCatalog(b, 48_000, risingLimits)
	b.Run("repeated", func(b *testing.B) {
		for b.Loop() {
			mustResolve(b, c, `count(q > 95)`)
		}
	})
	b.Run("repeated in parallel", func(b *testing.B) {
		b.RunParallel(func(p *testing.PB) {
			for p.Next() {
				mustResolve(b, c, `count(q > 95)`)
			}
		})
	})
	b.Run("new threshold", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			mustResolve(b, c, fmt.Sprintf(`count(q > %d.5)`, i))
		}
	})
	b.Run("new selector of 300", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			mustResolve(b, c, fmt.Sprintf(`sum(q{feeder="0",id!="x%d"})`, i))
		}
	})
}

func BenchmarkNewSensorColumnsWideSelector(b *testing.B) {
	for name, limits := range map[string]func(int) interval.Interval{
		"few limits":        func(i int) interval.Interval { return interval.Interval{Hi: float64(i % 7)} },
		"all limits differ": risingLimits,
	} {
		c := gridCatalog(b, 100_000, limits)
		for kind, form := range map[string]string{"name": `id!="s%d"`, "list": `feeder!~"1|2|x%d"`, "pattern": `id!~".*%d.*7"`} {
			i := 0
			b.Run(name+"/"+kind, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					i++
					mustResolve(b, c, fmt.Sprintf("sum(q{"+form+"})", i))
				}
			})
		}
	}
}
