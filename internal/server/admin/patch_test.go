package admin

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPatchCannotGrowTheInventoryPastItsLimit(t *testing.T) {
	a, _ := newAdmin(t)
	const labels, cell = 60, 1000
	sensor, note := a.Registry.State().Site.Slices()[0].List()[0], strings.Repeat("x", cell)
	var sensors []inventory.Sensor
	notes := map[string][]string{}
	for i := range registry.MaxText/labels/cell + 1 {
		sensor.ID, sensor.Station = fmt.Sprint("s", i), fmt.Sprint("st", i/500)
		sensors = append(sensors, sensor)
		for label := range labels {
			name := fmt.Sprint("note", label)
			notes[name] = append(notes[name], note)
		}
	}
	large := testtool.MustGet(testtool.MustGet(inventory.New(sensors, notes)).MarshalBinary())
	a.Registry.Apply(testtool.MustGet((&registry.Change{Base: 1, Inventory: large}).Encode()))
	for patch, want := range map[string]int{"id,feeder\ns0,17\n": http.StatusBadRequest, "id,note0\ns0,short\n": http.StatusOK} {
		if outcome := a.Peers.Perform(t.Context(), &rpc.Call{Operation: "PATCH /v1/inventory", Body: []byte(patch)}); outcome.Status != want {
			t.Errorf("%q got %d %s", patch, outcome.Status, outcome.Body)
		}
	}
}

func TestSetChangesTheSensorsThatASelectorFinds(t *testing.T) {
	a, _ := newAdmin(t)
	a.PartitionSize = 20
	before := mustPerform(t, a, ApplyInventory, "retire=2", tenToAStation(80))
	for body, want := range map[string]string{
		`{"where": "{}", "set": {"feeder": "9"}}`:                              "needs a condition",
		`{"where": "{feeder=\"7\"}", "set": {"feeder": "9"}}`:                  "no sensor has",
		`{"where": "{feeder=\"1\", station=\"st0\"}", "set": {"feeder": "9"}}`: "no sensor matches",
		`{"where": "{feeder=\"1\"}", "set": {"feedr": "9"}}`:                   "looks like feeder",
		`{"where": "{feeder=\"1\"}", "set": {"feeder": "9", "Feeder": "8"}}`:   "two columns",
		`{"where": "{feeder=\"1\"}", "set": {"id": "9"}}`:                      "not a column that can be set",
		`{"where": "{feeder=\"1\"}", "set": {"max": "1,500"}}`:                 "could mean",
		`{"where": "{feeder=\"1\"}", "set": {"min": "11"}}`:                    "above max",
		`{"where": "{feeder=\"1\"}"}`:                                          "no column to set",
	} {
		if outcome := a.Peers.Perform(t.Context(), &rpc.Call{Operation: SetCells, Body: []byte(body)}); outcome.Status != http.StatusBadRequest || !strings.Contains(string(outcome.Body), want) {
			t.Errorf("%s got %d %s", body, outcome.Status, outcome.Body)
		}
	}
	const switching = `{"where": "{station=~\"st1|st6\"}", "set": {"Feeder": " 9", "max": "12.5"}}`
	if mustPerform(t, a, SetCells, "dry_run=true&new_value=true", switching) != before {
		t.Fatal("a mistake or a dry run changed something")
	}
	for v, i := range mustPerform(t, a, SetCells, "new_value=true", switching).Site.Rows() {
		s := v.List()[i]
		if chosen := s.Station == "st1" || s.Station == "st6"; chosen != (v.Label(i, "feeder") == "9") || chosen != (s.Limits.Hi == 12.5) {
			t.Errorf("%+v has feeder %s", s, v.Label(i, "feeder"))
		}
	}
}
