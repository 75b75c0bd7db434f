package workload

import (
	"math"
	"reflect"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/query"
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
			sensor := w.Inventory.Sensors[i]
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
	if !reflect.DeepEqual(testtool.MustGet(calm.Queries()), testtool.MustGet(struck.Queries())) || !reflect.DeepEqual(calm.Inventory.Sensors, struck.Inventory.Sensors) {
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
