package host

import (
	"cmp"
	"sync/atomic"

	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// edition is one version of the inventory, with a grid for each node that was here when it came.
// They form a list that each partition's node follows at its own pace, so that it skips none that the site may agree on.
type edition struct {
	grids map[uint64]*node.Grid
	next  atomic.Pointer[edition]
}

// Prepare does the slow part of taking on an inventory for every node, away from their loops. Calls must not overlap.
// The result is for an input that calls Built on the site's node. The others fetch theirs.
func (h *Host) Prepare(site *query.Catalog) *node.Grid {
	last, next := h.newest.Load(), &edition{grids: map[uint64]*node.Grid{}}
	for _, r := range h.Runners() {
		if has(site, r.Partition) {
			next.grids[r.Partition] = node.PrepareSlice(site, r.Partition, site.Version, cmp.Or(last.grids[r.Partition], r.grid.Load()))
		}
	}
	last.next.Store(next)
	h.newest.Store(next)
	return next.grids[wire.SitePartition]
}

// Newest is the site's last grid that was prepared. Its node may not be using it yet.
func (h *Host) Newest() *node.Grid { return h.newest.Load().grids[wire.SitePartition] }

func has(site *query.Catalog, partition uint64) bool {
	return partition < uint64(len(site.Site().Slices()))
}

// takeEditions gives a partition's node those that are new to it. The first makes the node.
func (r *Runner) takeEditions() {
	if r.Node == nil {
		config := r.host.template
		config.Grid, config.Recalled = r.gridOf(r.edition), nil
		if err := r.makeNode(config); err != nil {
			panic("host: the site's node was made from the same settings: " + err.Error())
		}
		for _, link := range r.host.links.askingFor(r.Partition) {
			r.Node.LinkUp(r.host.config.Now(), link)
		}
	}
	for next := r.edition.next.Load(); next != nil; next = next.next.Load() {
		if r.edition = next; has(next.grids[wire.SitePartition].Site, r.Partition) {
			r.Node.Built(r.host.config.Now(), r.gridOf(next))
		}
	}
}

func (r *Runner) gridOf(e *edition) *node.Grid {
	grid := e.grids[r.Partition]
	if site := e.grids[wire.SitePartition]; grid == nil {
		grid = node.PrepareSlice(site.Site, r.Partition, site.Version, r.grid.Load())
	}
	r.grid.Store(grid)
	return grid
}
