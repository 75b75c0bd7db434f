package inventory_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func randomSensors(r *rand.Rand) []inventory.Sensor {
	sensors, rarity := make([]inventory.Sensor, r.IntN(400)), 1+r.IntN(100)
	rarely := func(text string) string { return text[:len(text)*(1-min(1, r.IntN(rarity)))] }
	for i, n := range r.Perm(len(sensors)) {
		s := inventory.Defaults
		s.ID, s.Station, s.Quantity = fmt.Sprint([]string{"s", "S", "Ø "}[r.IntN(3)], n), fmt.Sprint("st", r.IntN(30)), fmt.Sprint("q", r.IntN(4))
		s.Unit, s.Period, s.MaxRate, s.Limits.Hi = "u"+s.Quantity, time.Duration(1+r.IntN(2))*time.Second, r.Float64(), r.Float64()
		s.Source, s.Read, s.OutOfService = rarely(strings.Repeat("x", 990)+s.ID), rarely(inventory.OnDemand), rarely("flooded")
		s.Cost, s.Latency = 1+r.Float64(), time.Duration(r.IntN(1e6))
		sensors[i] = s
	}
	return sensors
}

func TestColumnsHoldWhatASortedListWould(t *testing.T) {
	for seed := range uint64(200) {
		sensors, labels := randomSensors(rand.New(rand.NewPCG(seed, 0))), map[string][]string{"tail": {}}
		tail := func(s inventory.Sensor) string { return strings.Trim(s.ID[len(s.ID)-1:], "0") }
		for _, s := range sensors {
			labels["tail"] = append(labels["tail"], tail(s))
		}
		built := testtool.MustGet(inventory.New(sensors, labels))
		slices.SortFunc(sensors, func(a, b inventory.Sensor) int {
			return cmp.Or(cmp.Compare(a.Station, b.Station), cmp.Compare(a.Period, b.Period), cmp.Compare(a.Kind(), b.Kind()), cmp.Compare(a.Quantity, b.Quantity), cmp.Compare(a.ID, b.ID))
		})
		for _, v := range []*inventory.Inventory{built, testtool.MustGet(inventory.Unmarshal(testtool.MustGet(built.MarshalBinary())))} {
			if !slices.Equal(v.List(), sensors) {
				t.Fatalf("seed %d: the rows differ", seed)
			}
			for i, s := range sensors {
				found, _ := v.Find(s.ID)
				alike, _ := v.Column("id").LookAlike(strings.ToUpper(s.ID) + "\u200b")
				_, absent := v.Find(s.ID + "x")
				station, _ := v.Station(s.Station)
				code, _ := v.Column("tail").Lookup(tail(s))
				if own := v.Stations[station]; int(found) != i || alike != found || absent || found < own.First || found >= own.End || !slices.Contains(v.Column("tail").Sensors(code), found) {
					t.Fatalf("seed %d: sensor %d is not found by its id, station or label", seed, i)
				}
			}
		}
	}
}

func TestSensorTakesLittleMemory(t *testing.T) {
	live := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The first only ages what is pooled.
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	before, v := live(), grid(50_000)
	if each := int(live()-before) / v.Len(); each > 120 {
		t.Errorf("each takes %d bytes", each)
	}
}
