package admin

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/server/registry"
)

func TestAddingAnOptionOrAFactCarriesTheBreachesOver(t *testing.T) {
	const meter = "modbus://gw/holding/1?type=int16"
	for patch, kept := range map[string]bool{
		"id,assume\na,sole_master\n":                         true,
		"id,source\na," + meter + "&heartbeat=holding/99\n":  true,
		"id,source,max\na," + meter + "&masters=one,5\n":     true,
		"id,source\na,modbus://gw/holding/2?type=int16\n":    false,
		"id,source\na," + meter + "&masters=one&scale=0.1\n": false,
	} {
		a, _ := newAdmin(t)
		row := mustPerform(t, a, PatchInventory, "", "id,source,max_rate\na,"+meter+",1\n").Site.Sensor("a")
		a.Registry.Apply(registry.EncodeAmendment(&breach.Amendment{Breaches: []breach.Breach{{
			Key: breach.KeyOf(row), Rate: &breach.Rate{MaxRate: 1, Period: time.Second},
			Stretch: &breach.Stretch{Low: 597, High: 597, At: breach.Place{Station: row.Station, Inventory: 2, Incarnation: 7, Frame: 3}},
		}}}))
		state := mustPerform(t, a, PatchInventory, "", patch)
		got := state.Breaches.Find(breach.KeyOf(state.Site.Sensor("a")))
		if (got.Rate != nil) != kept || (got.Stretch != nil && got.Stretch.High == 597 && !got.Stretch.IsUnproven()) != kept {
			t.Errorf("%q leaves %+v and %+v", patch, got.Stretch, got.Rate)
		}
	}
}
