package engine

import (
	"reflect"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

func (s *site) mark(t *testing.T, sensor, reason string) {
	t.Helper()
	marked, err := s.store.Inventory.WithOutOfService(sensor, reason)
	if err != nil {
		t.Fatal(err)
	}
	if !s.Remark(NewGrid(query.NewCatalog(marked))) {
		t.Fatal("a mark was taken for a new inventory")
	}
}

// Its station has vouched for the present sample, and will not again.
func TestSensorPutBackInServiceIsProbed(t *testing.T) {
	s := newSite(t, 1)
	s.mark(t, "t0000005", "repair")
	s.mark(t, "t0000005", "")
	s.orders = nil
	s.ask("sum(temperature)", 1)
	s.pass(5 * time.Millisecond)
	if len(s.orders) != 1 || len(s.orders[0].Commands) != 1 || !s.orders[0].Commands[0].Probe || s.orders[0].Commands[0].Sensor != 5 {
		t.Fatalf("the orders are %+v, want a probe of sensor 5", s.orders)
	}
	f := s.frame(0)
	f.Reports = []wire.Report{{Sensor: 5, Seq: 2, Values: []float64{s.values[5]}}}
	s.hear(f)
	if s.pass(5 * time.Millisecond); len(s.replies) != 1 || s.replies[0].Status != api.Answer {
		t.Errorf("the replies are %+v", s.replies)
	}
}

func TestAMarkKeepsTheOtherSensorsEvidence(t *testing.T) {
	const text = "count(temperature > 170)"
	s := newSite(t, 10)
	for range 2 * hotQueries {
		s.answer(text, 1)
	}
	s.mark(t, "t0000005", "repair")
	if r := s.answer(text, 1); r.Status != api.Answer || r.Low != 0 || r.High != 1 || r.Unreachable != 1 {
		t.Fatalf("%+v", r)
	}

	sensors := append([]inventory.Sensor(nil), s.store.Inventory.Sensors...)
	sensors[7].Limits.Hi++
	edited, err := inventory.New(sensors, nil)
	if err != nil {
		t.Fatal(err)
	}
	if s.Remark(NewGrid(query.NewCatalog(edited))) {
		t.Fatal("evidence outlived a change of limits")
	}
}

func TestMarkedGridKeepsItsStockAndStartsAnEngineAsANewGridWould(t *testing.T) {
	grid := newSite(t, 3).Grid
	grid.Stock()
	stocked := grid.stock.Load()
	for _, mark := range [][2]string{{"t0000005", "repair"}, {"t0000020", "flood"}, {"t0000005", ""}} {
		marked, err := grid.Catalog.Inventory().WithOutOfService(mark[0], mark[1])
		if err != nil {
			t.Fatal(err)
		}
		grid = grid.Marked(query.NewCatalog(marked))
	}
	fresh := NewGrid(grid.Catalog)
	if !reflect.DeepEqual(grid.digests, fresh.digests) || grid.fingerprint != fresh.fingerprint || grid.streamingCost != fresh.streamingCost {
		t.Error("the grid differs from a new one")
	}
	got, want := grid.emptyBooks(), fresh.emptyBooks()
	if got != stocked {
		t.Error("the books were made again")
	}
	clear(got.store.Upsets) // Only changes in these counts matter.
	got.store.AllUpsets.Store(0)
	if !reflect.DeepEqual(got, want) {
		t.Error("the books differ from new ones")
	}
	if grid.Marked(newSite(t, 3).Grid.Catalog) != nil {
		t.Error("another inventory was taken for a mark")
	}
}
