package node

import (
	"math"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

// editSource does as a log of level 1, which drops the breaches that the leader did not see.
func (g *rig) editSource(source string) {
	version := g.servers[0].Grid.Version + 1
	_, site, err := sheet.ReadPatch(g.catalog.Site(), strings.NewReader("id,source\nm00000,"+source+"\n"))
	testtool.Must(g.t, err)
	g.catalog, g.ledger = query.NewSiteCatalog(site, version, nil), g.ledger.Under(site, version)
	for _, s := range g.servers {
		grid := Prepare(g.catalog, version, s.Grid)
		grid.Ledger = g.ledger
		s.Built(g.now, grid)
	}
	for g.servers[0].Grid.Version != version {
		g.pass(rigTick)
	}
}

func TestBreachThatAnEditOfItsSourceMissedIsLoggedAgain(t *testing.T) {
	const meter = "modbus://gw/holding/1?type=int16"
	for _, logged := range []bool{true, false} {
		g := rigReading(t, 1, math.NaN())
		g.editSource(meter)
		late := ledgerOf(150)
		late.Breaches[0].Source = meter
		g.full = !logged
		g.servers[2].SetRecalled(late)
		g.pass(100 * rigTick)
		g.full = false
		g.editSource(meter + "&masters=one")
		g.expectStretched(1)
		if g.pass(400 * rigTick); g.ledger.Find(breach.Key{ID: "m00000", Source: meter + "&masters=one"}).Stretch == nil {
			t.Errorf("logged before: %v, and the log has %+v", logged, g.ledger)
		}
	}
}

func TestRecalledBreachFollowsAnEditThatItsServerMissed(t *testing.T) {
	const meter = "modbus://gw/holding/1?type=int16"
	g := rigReading(t, 1, math.NaN())
	g.editSource(meter + "&masters=one")
	recalled := ledgerOf(150)
	recalled.Breaches[0].Source = meter
	g.servers[2].SetRecalled(recalled)
	g.pass(400 * rigTick)
	g.expectStretched(1)
}
