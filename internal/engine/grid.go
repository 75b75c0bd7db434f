package engine

import (
	"hash/fnv"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// Grid is an inventory, with what is slow to derive from it. It is safe for concurrent use.
type Grid struct {
	Catalog       *query.Catalog
	digests       []uint64
	stations      map[string]int32
	streamingCost float64
	// fingerprint is equal for inventories that differ only in which sensors are out of service.
	fingerprint uint64

	stocking sync.Mutex
	stock    atomic.Pointer[books]
}

// emptyDigest is that of a station which the inventory does not name.
const emptyDigest = 1

// NewGrid takes time in proportion to the inventory's size.
func NewGrid(catalog *query.Catalog) *Grid {
	inv := catalog.Inventory()
	g := &Grid{Catalog: catalog, digests: make([]uint64, len(inv.Stations)), stations: make(map[string]int32, len(inv.Stations))}
	var encoded []byte
	for n, station := range inv.Stations {
		digest := fnv.New64a()
		for i := station.First; i < station.End; i++ {
			sensor := &inv.Sensors[i]
			spec := sensor.Spec()
			encoded, _ = spec.MarshalMsg(encoded[:0]) // appending to a slice cannot fail
			_, _ = digest.Write(encoded)
			g.streamingCost += sensor.StreamingCost()
		}
		g.digests[n], g.stations[station.Name] = max(digest.Sum64(), emptyDigest+1), int32(n)
	}
	g.fingerprint = g.hash(inv)
	return g
}

var fingerprintSeed = maphash.MakeSeed()

func (g *Grid) hash(inv *inventory.Inventory) uint64 {
	type row struct {
		digest            uint64
		station, quantity string
		cost              float64
		latency           time.Duration
	}
	var h maphash.Hash
	h.SetSeed(fingerprintSeed)
	for n, station := range inv.Stations {
		for _, s := range inv.Sensors[station.First:station.End] {
			maphash.WriteComparable(&h, row{g.digests[n], s.Station, s.Quantity, s.Cost, s.Latency})
		}
	}
	for _, name := range inv.LabelNames() {
		maphash.WriteComparable(&h, name)
		for i := range inv.Sensors {
			maphash.WriteComparable(&h, inv.Label(int32(i), name))
		}
	}
	return h.Sum64()
}

// Marked is a quick NewGrid for an inventory that was marked or relabelled from this grid's, and otherwise nil. It takes over the stock.
func (g *Grid) Marked(catalog *query.Catalog) *Grid {
	if !catalog.Inventory().MarkedFrom(g.Catalog.Inventory()) {
		return nil
	}
	next := &Grid{Catalog: catalog, digests: g.digests, stations: g.stations, streamingCost: g.streamingCost, fingerprint: g.fingerprint}
	g.stocking.Lock()
	defer g.stocking.Unlock()
	if stocked := g.stock.Swap(nil); stocked != nil {
		stocked.store.Remark(catalog.Inventory())
		next.stock.Store(stocked)
	}
	return next
}

// Remark moves to a grid that differs only in which sensors are out of service, and otherwise reports false.
// Stations notice nothing, and the rounds under way go on.
func (e *Engine) Remark(grid *Grid) bool {
	if grid.fingerprint != e.Grid.fingerprint {
		return false
	}
	e.Grid, e.trouble.stale = grid, true
	grid.stock.Store(nil)
	e.store.Remark(grid.Catalog.Inventory())
	for station := range e.revisions {
		e.revisions[station]++
	}
	// A question that skips such sensors may now name other members.
	clear(e.lanes)
	clear(e.layouts)
	clear(e.censuses)
	return true
}

func (g *Grid) roster(station int32) *wire.Roster {
	inv := g.Catalog.Inventory()
	roster := &wire.Roster{Digest: g.digests[station]}
	for i := inv.Stations[station].First; i < inv.Stations[station].End; i++ {
		roster.Sensors = append(roster.Sensors, inv.Sensors[i].Spec())
	}
	return roster
}
