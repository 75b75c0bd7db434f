package query

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestEditSparesOnlyTheQuestionsWhoseRowsAreUnchanged(t *testing.T) {
	question := func(version uint64, text string, change func(*inventory.Sensor)) *Question {
		var sensors []inventory.Sensor
		for _, id := range []string{"a", "b"} {
			sensors = append(sensors, inventory.Sensor{
				ID: id, Station: "s", Quantity: "load", Limits: interval.Interval{Hi: 9}, Period: time.Second, MaxRate: 1, Cost: 1, Latency: time.Millisecond,
			})
		}
		change(&sensors[1])
		catalog := NewCatalog(testtool.MustGet(inventory.New(sensors, nil)))
		catalog.Version = version
		return testtool.MustGet(catalog.Resolve(text, false))
	}
	none := func(*inventory.Sensor) {}
	for name, change := range map[string]func(*inventory.Sensor){
		"source":  func(s *inventory.Sensor) { s.Source = "modbus://meter/holding/1" },
		"period":  func(s *inventory.Sensor) { s.Period /= 2 }, // This also gives the other sensor a new index.
		"service": func(s *inventory.Sensor) { s.OutOfService = "repair" },
	} {
		var edit Edit
		for text, spared := range map[string]bool{"sum(load)": false, `sum(load{id="a"})`: true} {
			if edit.Spares(question(1, text, none), question(2, text, change)) != spared {
				t.Errorf("a new %s of b: want %s spared to be %v", name, text, spared)
			}
		}
	}
	if new(Edit).Spares(question(1, "sum(load)", none), question(3, "sum(load)", none)) {
		t.Error("version 2 may have changed what version 3 changed back")
	}
}
