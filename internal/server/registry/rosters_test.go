package registry

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/wire"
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

// Level 1 must count as the older servers do.
func TestSensorsFirstIncarnationRisesWhereverItGoesFromLevel2(t *testing.T) {
	for _, level := range []uint32{1, wire.Level2} {
		r, random := open(t, func(err error) { t.Error(err) }), rand.New(rand.NewPCG(1, 2))
		homes := make([]int, 6)
		last, lastAt := map[string]uint64{}, map[string]string{}
		for edit := range 200 {
			homes[random.IntN(len(homes))] = random.IntN(6)
			csv := "id,station,quantity,min,max\nfixed,st0,load,0,9\n"
			for sensor, home := range homes {
				if home < 5 { // Otherwise it is out of the inventory for now.
					csv += fmt.Sprintf("m%d,st%d,load,0,9\n", sensor, home)
				}
			}
			change := &Change{Base: r.State().Revision, Level: level}
			site := testtool.MustGet(r.State().Site.Replaced(testtool.MustGet(sheet.Read(strings.NewReader(csv)))))
			if edit == 100 {
				site = r.State().Site.Split(3)
			}
			if err := change.SetSite(r.State().Site, site); err != nil {
				t.Fatal(err)
			}
			if apply(t, r, change); edit%50 == 0 {
				r.Restore(r.Snapshot())
			}
			for _, v := range r.State().Site.Slices() {
				store := evidence.NewStore(v, evidence.LayoutOf(v))
				for n, station := range v.Stations {
					list := store.SensorList(int32(n))
					if counted := site.Rosters()[station.Name]; level == 1 && list.Roster != counted || wire.RosterCount(list.Roster) != wire.RosterCount(counted) {
						t.Fatalf("level %d, edit %d: %s has roster %#x, and counted to %#x", level, edit, station.Name, list.Roster, counted)
					}
					for _, spec := range list.Sensors {
						first := wire.FirstIncarnation(1, list.Roster)
						if moved := lastAt[spec.ID] != station.Name; level >= wire.Level2 && (first < last[spec.ID] || moved && first == last[spec.ID]) {
							t.Fatalf("edit %d: %s went from %d at %s to %d at %s", edit, spec.ID, last[spec.ID], lastAt[spec.ID], first, station.Name)
						}
						last[spec.ID], lastAt[spec.ID] = first, station.Name
					}
				}
			}
		}
	}
}
