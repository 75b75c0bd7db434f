package admin

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

func TestPatchCannotGrowTheInventoryPastItsLimit(t *testing.T) {
	a, _ := newAdmin(t)
	const labels, cell = 60, 1000
	sensor, note := a.Registry.State().Site.Slices()[0].Sensors[0], strings.Repeat("x", cell)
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
