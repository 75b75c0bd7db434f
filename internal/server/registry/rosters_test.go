package registry

import (
	"maps"
	"strings"
	"testing"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestSensorThatIsMovedBackLeavesItsStationsWithOtherRosters(t *testing.T) {
	r := open(t, func(err error) { t.Error(err) })
	place := func(station string) *inventory.Inventory {
		csv := "id,station,quantity,min,max\nm," + station + ",load,0,9\nx,main,load,0,9\ny,other,load,0,9\n"
		v := testtool.MustGet(sheet.Read(strings.NewReader(csv)))
		apply(t, r, &Change{Base: r.State().Revision, Inventory: testtool.MustGet(v.MarshalBinary())})
		return r.State().Site.Slices()[0]
	}
	before := place("main")
	place("spare")
	after := place("main")
	restored := open(t, func(err error) { t.Error(err) })
	restored.Restore(r.Snapshot())
	if got := restored.State().Site.Slices()[0].Rosters(); !maps.Equal(got, inventory.Rosters{"main": 2, "spare": 2}) {
		t.Errorf("the rosters are %v", got)
	}
	listOf := func(v *inventory.Inventory, station int32) uint64 {
		return evidence.NewStore(v, evidence.LayoutOf(v)).SensorList(station).Digest
	}
	if listOf(before, 0) == listOf(after, 0) || listOf(before, 1) != listOf(after, 1) {
		t.Error("main's digest must change, and no other")
	}
}
