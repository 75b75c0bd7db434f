package workload

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestEachSeedIsAnotherSoundSite(t *testing.T) {
	options := Options{Scale: 0.02, Duration: time.Minute, QPS: 100}
	stations := map[int]bool{}
	for seed := range uint64(12) {
		w := testtool.MustGet(Generate(siteName, seed, options))
		stations[len(w.Inventory.Stations)] = true
		queries, catalog := testtool.MustGet(w.Queries()), query.NewCatalog(w.Inventory)
		if rate := float64(len(queries)) / 60; rate < 60 || rate > 160 {
			t.Errorf("site %d has %.0f queries a second", seed, rate)
		}
		for _, q := range queries {
			if _, err := catalog.Check(&q.Request); err != nil {
				t.Fatalf("site %d: %s: %v", seed, q.Query, err)
			}
		}
		for i, series := range testtool.MustGet(w.Truth(nil)) {
			sensor := w.Inventory.List()[i]
			for k := range int64(100) {
				if a, b := series.At(k), series.At(k+1); !sensor.Limits.Contains(a) || math.Abs(b-a) > sensor.MaxRate*sensor.Period.Seconds() {
					t.Fatalf("site %d: %s goes from %g to %g", seed, sensor.ID, a, b)
				}
			}
		}
	}
	if len(stations) < 8 {
		t.Errorf("twelve sites have only %d different numbers of stations", len(stations))
	}
}

func TestFaultsChangeNothingElseOfASite(t *testing.T) {
	calm := testtool.MustGet(Generate(siteName, 5, Options{Scale: 0.02, QPS: 50}))
	struck := testtool.MustGet(Generate(siteName, 5, Options{Scale: 0.02, QPS: 50, Faults: true}))
	if len(testtool.MustGet(calm.Faults())) > 0 || len(testtool.MustGet(struck.Faults())) == 0 {
		t.Error("only the site with faults should have them")
	}
	if !reflect.DeepEqual(testtool.MustGet(calm.Queries()), testtool.MustGet(struck.Queries())) || !reflect.DeepEqual(calm.Inventory.List(), struck.Inventory.List()) {
		t.Error("the queries or the sensors differ")
	}
}

func TestEventStrikesOneAreaForAWhile(t *testing.T) {
	e := nthEvent(1, 2)
	inside, during := e.from+eventReach/2, e.at+eventLength/2
	if eventStrength(1, inside, during) != 1 || eventStrength(1, inside+eventReach, during) != 0 || eventStrength(1, inside, e.at+eventLength) != 0 {
		t.Errorf("the event %+v is not at full strength just where and while it should be", e)
	}
}

func TestHardSiteLosesAFewSensorsAndLeavesTheOtherStruckOnesJustPrompt(t *testing.T) {
	w, err := Generate(siteName, 3, Options{Scale: 0.05, QPS: 20, Duration: 5 * time.Minute, Faults: true})
	if err != nil {
		t.Fatal(err)
	}
	queries, _ := w.Queries()
	faults, err := Hard(w, 3).Faults()
	if err != nil {
		t.Fatal(err)
	}
	if lost := faults[0]; lost.Kind != Cut || len(lost.Sensors) != 1+3*w.Inventory.Len()/1000 || lost.At+lost.For < End(queries) {
		t.Errorf("the first fault is a %s of %d sensors for %v", lost.Kind, len(lost.Sensors), lost.For)
	}
	slowed := 0
	for _, f := range faults[1:] {
		justPrompt := func(q Query) bool {
			return span(0.97, 0.98).Contains(1.25 * toMs(f.Latency) / float64(q.DeadlineMs-50))
		}
		if f.Kind == Cut || f.Kind == Slow && !slices.ContainsFunc(queries, justPrompt) {
			t.Errorf("a %s with a round trip of %v", f.Kind, f.Latency)
		} else if f.Kind == Slow {
			slowed++
		}
	}
	if slowed == 0 {
		t.Error("no link slows")
	}
}
