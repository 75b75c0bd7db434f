package host

import (
	"maps"
	"slices"
	"sync"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// ahead is the grids of a guess at the first inventory, by their slices. Only that very slice is given one, and a grid
// holds no evidence, so a wrong guess costs only its work.
type ahead struct {
	mutex sync.Mutex
	grids map[*inventory.Inventory]func() *node.Grid
}

// Anticipate returns the slow parts of taking on a site that has yet to come into force, if it is placed as in table.
// The site's own partition comes first. They may be run on any goroutines, or never. Call it before the first Prepare.
func (h *Host) Anticipate(site *query.Catalog, table *placement.Table) (work []func()) {
	grids := map[*inventory.Inventory]func() *node.Grid{}
	for partition := uint64(0); has(site, partition); partition++ {
		if partition == wire.SitePartition || table.Of(table.Era, partition).Has(h.template.Self) {
			grid := sync.OnceValue(func() *node.Grid { return node.PrepareSlice(site, partition, 0, nil) })
			grids[site.Slice(partition).Inventory()], work = grid, append(work, func() { grid() })
		}
	}
	h.ahead.mutex.Lock()
	defer h.ahead.mutex.Unlock()
	h.ahead.grids = grids
	return work
}

// prepareSlice is node.PrepareSlice, unless that has been anticipated.
func (h *Host) prepareSlice(site *query.Catalog, partition uint64, last *node.Grid) *node.Grid {
	slice := site.Slice(partition).Inventory()
	h.ahead.mutex.Lock()
	grid := h.ahead.grids[slice]
	delete(h.ahead.grids, slice)
	h.ahead.mutex.Unlock()
	if grid != nil {
		return grid().For(site, partition)
	}
	return node.PrepareSlice(site, partition, site.Version, last)
}

// keepAhead lets go of the grids that are not of the site's wanted partitions.
func (h *Host) keepAhead(site *query.Catalog, wanted func(partition uint64) bool) {
	h.ahead.mutex.Lock()
	defer h.ahead.mutex.Unlock()
	maps.DeleteFunc(h.ahead.grids, func(slice *inventory.Inventory, _ func() *node.Grid) bool {
		partition := slices.Index(site.Site().Slices(), slice)
		return partition < 0 || !wanted(uint64(partition))
	})
}
