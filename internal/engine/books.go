package engine

import (
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/fetch"
	"halden.example/bracket/internal/inventory"
)

// books is all that an engine keeps for each station, bank and sensor.
type books struct {
	store *evidence.Store

	links []link
	// revisions count, for each station, the events that can change a tally.
	revisions []uint32

	needs []vouchNeed
	// deadlines is kept apart from needs, which is read far more often.
	deadlines []deadlines
	// newestProbes covers, for each bank, whatever any of its sensors' probes does.
	newestProbes []probe

	probes []probe
}

func newBooks(inv *inventory.Inventory) *books {
	store := evidence.NewStore(inv)
	stations, banks := len(store.Stations), len(store.Banks)
	return &books{
		store: store, links: fetch.Make[link](stations), revisions: fetch.Make[uint32](stations),
		needs: fetch.Make[vouchNeed](banks), deadlines: fetch.Make[deadlines](banks), newestProbes: fetch.Make[probe](banks),
		probes: fetch.Make[probe](len(store.Sensors)),
	}
}

// Stock makes empty books ready for the next engine, which would otherwise begin by keeping every query waiting.
func (g *Grid) Stock() {
	g.stocking.Lock()
	defer g.stocking.Unlock()
	if g.stock.Load() == nil {
		g.stock.Store(newBooks(g.Catalog.Inventory()))
	}
}

func (g *Grid) emptyBooks() *books {
	if stocked := g.stock.Swap(nil); stocked != nil {
		return stocked
	}
	return newBooks(g.Catalog.Inventory())
}
