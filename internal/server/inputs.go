package server

import (
	"context"
	"runtime"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/wire"
)

// longestRelay is how long a field message may have waited here, and still be worth passing on to the leader.
const longestRelay = 250 * time.Millisecond

// adopt returns once the node answers from this inventory, so that an apply is in force when it is acknowledged.
func (e *engine) adopt(v *inventory.Inventory) {
	catalog := query.NewCatalog(v)
	grid := e.prepare(catalog)
	e.feed(func(now clock.Time) { e.node.SetGrid(now, grid) })
	e.awaitBriefing(e.ctx)
	e.catalog.Store(catalog)
}

// prepare spares a mark of service the cost of a new inventory, which would hold up the queries on every server at once.
func (e *engine) prepare(catalog *query.Catalog) (grid *node.Grid) {
	if last := e.grid.Load(); last != nil {
		grid = last.Marked(catalog)
	}
	if grid == nil {
		grid = node.Prepare(catalog)
		stock(grid)
	}
	e.grid.Store(grid)
	if e.Leader() != e.self {
		grid.Stock() // An engine that has just ended may have used the last one's.
	}
	return grid
}

// stock collects garbage first. On a large site an engine's books are most of the heap, and the new ones can then
// take the place of the old ones, or of what reading the inventory left.
func stock(grid *node.Grid) {
	runtime.GC()
	grid.Stock()
}

// Lead, Follow and Confirmed implement cluster.Events.

func (e *engine) Lead(epoch uint64) {
	e.events.Put(func(now clock.Time) { e.node.Lead(now, epoch) })
	e.leader.Store(int64(e.self))
}

func (e *engine) Follow(leader int) {
	led := e.leader.Swap(int64(leader)) == int64(e.self)
	e.events.Put(func(now clock.Time) {
		e.node.Follow(now, leader)
		if led && e.grid.Load() != nil {
			go stock(e.grid.Load())
		}
	})
}

func (e *engine) Confirmed(epoch, token uint64) {
	e.events.Put(func(now clock.Time) { e.node.Confirmed(now, epoch, token) })
}

// LinkUp, FromField and LinkDown implement fieldlink.Handler.

func (e *engine) LinkUp(link uint64)   { e.feed(func(now clock.Time) { e.node.LinkUp(now, link) }) }
func (e *engine) LinkDown(link uint64) { e.feed(func(now clock.Time) { e.node.LinkDown(now, link) }) }
func (e *engine) FromField(link uint64, up *wire.Up) {
	arrived := clock.Now()
	e.feed(func(now clock.Time) {
		// The process has long since gone another way. Relayed now, an old seek would end its new session.
		if e.Leader() == e.self || e.Strain() < longestRelay {
			e.node.FromField(now, arrived, link, up)
		}
	})
}

// Catalog, Leader and Field belong to httpapi.Engine.

func (e *engine) Catalog() *query.Catalog { return e.catalog.Load() }
func (e *engine) Leader() int             { return int(e.leader.Load()) }

func (e *engine) Field(ctx context.Context) (*httpapi.Field, error) {
	report, err := inspect(ctx, e, e.node.Report)
	if err != nil || !report.Leading {
		return nil, err
	}
	field := &httpapi.Field{
		Stations: report.Stations, StationsSynced: report.StationsSynced,
		Unreachable: report.Unreachable, UnreachableSensors: []httpapi.SilentSensor{},
		OutOfRange: report.OutOfRange, OutOfRangeSensors: append([]string{}, report.OutOfRangeSensors...), StationsAt: report.StationsAt,
		Probes: report.Probes, Pushes: report.Pushes, Vouches: report.Vouches,
		SensorCost: report.SensorCost, StationCost: report.StationCost,
		StreamingCostPerS: report.StreamingCost, PendingQueries: report.Pending,
	}
	for _, silent := range report.Silent {
		field.UnreachableSensors = append(field.UnreachableSensors, httpapi.SilentSensor(silent))
	}
	return field, nil
}
