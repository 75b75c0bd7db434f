package host

import (
	"testing"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestAnticipatedGridsServeOnlyTheirOwnSlicesAndAreNotKept(t *testing.T) {
	newSplit := func() *inventory.Site { return testtool.MustGet(newCatalog().Site().Moved(map[string]uint64{"s": 1})) }
	guess := newSplit()
	placedHere := &placement.Table{Era: 7, Partitions: []placement.Replicas{{Seats: []placement.Seat{{Server: 1}}}}}
	for name, site := range map[string]*inventory.Site{"right": guess, "wrong": newSplit()} {
		g := newRig()
		l := testtool.MustGet(g.add())
		g.Anticipate(query.NewSiteCatalog(guess, 0, nil), placedHere)
		taken := 0
		for slice, build := range g.ahead.grids {
			g.ahead.grids[slice] = func() *node.Grid { taken++; return build() }
		}
		catalog := query.NewSiteCatalog(site, 2, nil)
		g.Prepare(catalog)
		g.Lead(1)
		l.Turn() // It proposes the table,
		l.Turn() // and then makes the node.
		other := g.Runners()[1]
		other.Turn()
		if grid := other.Node.Grid; grid.Catalog != catalog.Slice(1) || grid.Site != catalog || grid.Version != 2 {
			t.Errorf("after a %s guess, the partition has %+v", name, grid)
		}
		if want := map[string]int{"right": 2}[name]; taken != want || len(g.ahead.grids) > 0 {
			t.Errorf("after a %s guess, %d grids were taken and %d are kept", name, taken, len(g.ahead.grids))
		}
	}
}
