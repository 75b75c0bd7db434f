package query

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// randomSites returns the same sensors in one partition and in several. Only one slice has the label rare.
func randomSites(r *rand.Rand) (whole, split *inventory.Site) {
	sensors, labels := make([]inventory.Sensor, 60), map[string][]string{}
	for i := range sensors {
		s := inventory.Defaults
		s.ID, s.Station, s.Quantity = fmt.Sprint("s", i), fmt.Sprint("st", i/4), pick(r, "load", "load", "load", "volts")
		s.Unit, s.Period, s.OutOfService = s.Quantity[:1], pick(r, time.Second, time.Second, time.Minute), pick(r, "", "", "", "broken")
		s.Limits = interval.Interval{Lo: pick(r, 0, -5, 0.1), Hi: pick(r, 10, 20, 30.3)}
		sensors[i], labels["feeder"] = s, append(labels["feeder"], strconv.Itoa(i/14))
		labels["town"] = append(labels["town"], pick(r, "", "Oslo", [...]string{"Malm\u00f6", "Malmo\u0308"}[i/30]))
	}
	whole = inventory.SiteOf(testtool.MustGet(inventory.New(sensors, labels)))
	patch := &inventory.Patch{Sensors: sensors[7:8], Labels: map[string][]string{"rare": {"x"}}}
	return testtool.MustGet(whole.Patched(patch)), testtool.MustGet(whole.Split(4 + r.IntN(20)).Patched(patch))
}

func randomQuery(r *rand.Rand) string {
	selector := func() string {
		condition := func() string {
			return pick(r, `feeder="1"`, `feeder!="1"`, `feeder!="2"`, `feeder=~"0|3|9"`, `feeder="9"`, `town=""`, `town!="oslo"`, "town=\"Malm\u00f6\"",
				`rare="x"`, `rare!="x"`, `rare=""`, `rare!~"x.*"`, `id=~"s[12].*"`, `id=~"s1|s59"`, `station="st3"`, `nope="1"`)
		}
		return pick(r, "load", "load", "Volts") + pick(r, "", "{"+condition()+"}", "{"+condition()+"}", "{"+condition()+","+condition()+"}")
	}
	by := pick(r, "", "", " by (feeder)", " by (rare, town)")
	return pick(r, pick(r, "sum", "avg", "min", "max")+"("+selector()+")"+by, "count("+selector()+" > 15)"+by,
		"sum("+selector()+") - "+pick(r, "", "0.5 * ")+"sum("+selector()+")"+by)
}

// weightsOf names each of a question's sensors after its group.
func weightsOf(q *Question) map[string]float64 {
	parts, weights := q.Parts, map[string]float64{}
	if parts == nil {
		parts = []Part{{Question: q}}
	}
	for _, part := range parts {
		for i, set := range part.Question.Sets {
			if part.Groups != nil {
				i = int(part.Groups[i])
			}
			for _, sensor := range set.Members {
				weights[q.Sets[i].Value+" "+part.Question.inventory.List()[sensor].ID] += part.Question.Weights.Of(sensor)
			}
		}
	}
	return weights
}

// comparableRefusal leaves out of a refusal the order of its names, and its rounding.
func comparableRefusal(r *api.Reply) *api.Reply {
	round := func(v float64) float64 { return math.Round(v*1e6+0.123) / 1e6 }
	slices.Sort(r.Skipped)
	slices.Sort(r.OutOfRange)
	r.Low, r.High = round(r.Low), round(r.High)
	for i := range r.Groups {
		r.Groups[i].Low, r.Groups[i].High = round(r.Groups[i].Low), round(r.Groups[i].High)
	}
	return r
}

func TestSplitSiteResolvesAsOneInventoryDoes(t *testing.T) {
	resolved := 0
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		whole, split := randomSites(r)
		one, many, elsewhere := NewSiteCatalog(whole, 3, nil), NewSiteCatalog(split, 3, nil), NewSiteCatalog(split, 3, nil)
		excursions := []inventory.Excursion{{ID: "s1", Reading: 99}, {ID: "s20", Reading: -70}, {ID: "s59", Reading: 45}}
		var stretches []*Stretched
		for _, v := range pick(r, split, whole.Split(30)).Slices() {
			stretches = append(stretches, NewStretched(v, excursions))
		}
		for range 100 {
			text, skip := randomQuery(r), r.IntN(2) == 0
			want, wantErr := one.Resolve(text, skip)
			got, err := many.Resolve(text, skip)
			if fmt.Sprint(err) != fmt.Sprint(wantErr) {
				t.Fatalf("seed %d, %s: %v, but with one partition %v", seed, text, err, wantErr)
			}
			if err != nil {
				continue
			}
			resolved++
			refusal, wantRefusal := got.AtLimits(api.TooSlow, JoinStretched(stretches...)), want.AtLimits(api.TooSlow, NewStretched(one.Inventory(), excursions))
			if !reflect.DeepEqual(comparableRefusal(refusal), comparableRefusal(wantRefusal)) {
				t.Fatalf("seed %d, %s: refuses with %+v, but with one partition %+v", seed, text, refusal, wantRefusal)
			}
			if !reflect.DeepEqual(weightsOf(got), weightsOf(want)) || got.Key != want.Key || got.TimeToSample() != want.TimeToSample() {
				t.Fatalf("seed %d: %s has %v, but with one partition %s has %v", seed, got.Key, weightsOf(got), want.Key, weightsOf(want))
			}
			checkSlicesAgree(t, elsewhere, text, skip, got.Parts)
		}
	}
	if resolved < 2000 {
		t.Errorf("only %d queries had no mistake", resolved)
	}
}

// checkSlicesAgree has each slice resolve a query that its server has not seen whole.
func checkSlicesAgree(t *testing.T, c *Catalog, text string, skip bool, parts []Part) {
	t.Helper()
	for partition := range uint64(len(c.Site().Slices())) {
		own, err := c.Slice(partition).Resolve(text, skip)
		if i := slices.IndexFunc(parts, func(p Part) bool { return p.Partition == partition }); i >= 0 {
			if !reflect.DeepEqual(own, parts[i].Question) {
				t.Fatalf("%s: partition %d finds %+v (%v), but its part is %+v", text, partition, own, err, parts[i].Question)
			}
		} else if bad, ok := errors.AsType[*api.Error](err); !ok || bad.Code != CodeNoMatch {
			t.Fatalf("%s: partition %d has no part, but gives %v", text, partition, err)
		}
	}
}

func TestGroupsAreCappedOverAllSlices(t *testing.T) {
	sensors := make([]inventory.Sensor, MaxGroups+1)
	for i := range sensors {
		sensors[i] = inventory.Defaults
		sensors[i].ID, sensors[i].Station, sensors[i].Quantity = fmt.Sprint("s", i), fmt.Sprint("st", i/500), "load"
	}
	c := NewSiteCatalog(inventory.SiteOf(testtool.MustGet(inventory.New(sensors, nil))).Split(3000), 1, nil)
	_, err := c.Resolve("sum(load) by (id)", false)
	if bad, ok := errors.AsType[*api.Error](err); !ok || bad.Code != CodeTooManyGroups {
		t.Errorf("got %v", err)
	}
	if q, err := c.Resolve(`sum(load{id!="s7"}) by (id)`, false); err != nil || len(q.Sets) != MaxGroups {
		t.Errorf("one group fewer gave %v", err)
	}
}

func TestEditOfOneSliceSparesOnlyOtherQuestions(t *testing.T) {
	_, site := randomSites(rand.New(rand.NewPCG(1, 0)))
	before := NewSiteCatalog(site, 1, nil)
	after := NewSiteCatalog(testtool.MustGet(site.WithOutOfService("s59", "stolen")), 2, before)
	quantity := site.Sensor("s59").Quantity
	for text, want := range map[string]bool{"sum(" + quantity + ")": false, "sum(" + quantity + `{id!="s59"})`: true} {
		if got := new(Edit).Spares(testtool.MustGet(before.Resolve(text, false)), testtool.MustGet(after.Resolve(text, false))); got != want {
			t.Errorf("%s: spared is %v", text, got)
		}
	}
}

// BenchmarkResolveAfterAnEdit is what a server does for 20 wide questions that were waiting when one slice of eight changed.
func BenchmarkResolveAfterAnEdit(b *testing.B) {
	sensors, labels := make([]inventory.Sensor, 1_000_000), map[string][]string{}
	for i := range sensors {
		sensors[i], labels["feeder"] = inventory.Defaults, append(labels["feeder"], strconv.Itoa(i/300))
		sensors[i].ID, sensors[i].Station, sensors[i].Quantity, sensors[i].Limits.Hi = fmt.Sprint("s", i), fmt.Sprint("st", i/40), "load", float64(i%50)
	}
	c := NewSiteCatalog(inventory.SiteOf(testtool.MustGet(inventory.New(sensors, labels))).Split(125_000), 1, nil)
	resolve := func(i int) *Question {
		return testtool.MustGet(c.Resolve(fmt.Sprintf(`sum(load{feeder!="%d"})`, i), false))
	}
	var questions [20]*Question
	for i := range questions {
		questions[i] = resolve(i)
	}
	for b.Loop() {
		c = NewSiteCatalog(testtool.MustGet(c.Site().WithOutOfService("s999999", fmt.Sprint(c.Version))), c.Version+1, c)
		var edit Edit
		for i, before := range questions {
			questions[i] = resolve(i)
			edit.Spares(before, questions[i])
		}
	}
}

func TestSelectionsKeptOverAnEditAreThoseOfANewCatalog(t *testing.T) {
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 0))
		_, site := randomSites(r)
		texts := []string{"sum(load{town=~\"Malm\u00f6|Lund\"})"}
		for range 30 {
			texts = append(texts, randomQuery(r))
		}
		// Once the first half has no town, the pattern comes to mean the spelling that the second half has.
		patch := &inventory.Patch{Labels: map[string][]string{"town": make([]string, 30)}}
		for i := range 30 {
			patch.Sensors = append(patch.Sensors, inventory.Sensor{ID: fmt.Sprint("s", i)})
		}
		var kept *Catalog
		for _, site := range []*inventory.Site{site, testtool.MustGet(site.Patched(patch))} {
			kept = NewSiteCatalog(site, 1, kept)
			for _, text := range texts {
				got, err := kept.Resolve(text, false)
				want, wantErr := NewSiteCatalog(site, 1, nil).Resolve(text, false)
				if fmt.Sprint(err) != fmt.Sprint(wantErr) || err == nil && !reflect.DeepEqual(weightsOf(got), weightsOf(want)) {
					t.Fatalf("seed %d: %s differs from what a new catalog finds (%v, %v)", seed, text, err, wantErr)
				}
			}
		}
	}
}
