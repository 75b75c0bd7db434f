package census

import (
	"reflect"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func sensorAt(station string) inventory.Sensor {
	s := inventory.Defaults
	s.ID, s.Station, s.Quantity = station+"-1", station, "load"
	return s
}

var (
	whole       = inventory.SiteOf(testtool.MustGet(inventory.New([]inventory.Sensor{sensorAt("north"), sensorAt("south")}, nil)))
	inventories = testtool.MustGet(whole.Moved(map[string]uint64{"north": 1, "south": 2})).Slices()
)

func ledger() *breach.Ledger {
	return &breach.Ledger{Breaches: []breach.Breach{{Key: breach.Key{ID: "south-1"}, Stretch: &breach.Stretch{Low: 1e6, High: 1e6}, Rate: new(breach.Rate)}}}
}

func holders(partition uint64) []int { return []int{3, int(partition)} }

func told(partition uint64, server int, probes uint64) Replica {
	return Replica{partition, server, node.Report{Totals: evidence.Totals{Probes: probes}, Stations: 1, StationsSynced: 1, StationsAt: map[int]int{3: 1}}}
}

func TestEachPartitionCountsOnce(t *testing.T) {
	f := (&Census{Ledger: ledger}).Join(0, inventories, holders, []Replica{told(1, 3, 10), told(1, 1, 10), told(2, 2, 5)})
	if f.Probes != 15 || f.StationsSynced != 2 || f.StationsAt[3] != 2 {
		t.Errorf("joined as %+v", f.Report)
	}
	want := []Partition{{1, 1, 1, []int{1, 3}, []int{1, 3}}, {2, 1, 1, []int{2, 3}, []int{2}}}
	if !reflect.DeepEqual(f.Partitions, want) {
		t.Errorf("the partitions are %+v", f.Partitions)
	}
}

func TestLostPartitionIsUnreachableAndNotDropped(t *testing.T) {
	c := Census{Ledger: ledger}
	c.Join(0, inventories, holders, []Replica{told(1, 1, 0)})
	f := c.Join(clock.Time(7*time.Second), inventories, holders, []Replica{told(1, 1, 0)})
	want := []node.SilentSensor{{Sensor: "south-1", Station: "south", SilentMs: 7000}}
	if f.Stations != 2 || f.StationsSynced != 1 || f.Unreachable != 1 || f.OutOfRange != 1 || f.BrokenRates != 1 || !reflect.DeepEqual(f.Silent, want) {
		t.Errorf("joined as %+v", f.Report)
	}
}

func TestTotalsNeitherFallNorJump(t *testing.T) {
	c := Census{Ledger: ledger}
	for i, step := range []struct {
		told []Replica
		want uint64
	}{
		{[]Replica{told(1, 1, 100)}, 100},
		{[]Replica{told(1, 3, 9000), told(1, 1, 110)}, 110},
		{[]Replica{told(1, 3, 9010)}, 110}, // Server 1 is lost, and server 3 has counted for longer.
		{nil, 110},
		{[]Replica{told(1, 1, 2), told(1, 3, 9030)}, 130},
		{[]Replica{told(1, 3, 4)}, 134}, // Server 3 has restarted.
	} {
		if got := c.Join(0, inventories, holders, step.told).Probes; got != step.want {
			t.Errorf("step %d: %d probes, not %d", i, got, step.want)
		}
	}
}
