package server

import (
	"context"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/wire"
)

// agreeWithin is longer than the servers wait for one that is slow to build an inventory.
const agreeWithin = 6 * time.Second

// adopt returns once the node answers from this inventory, so that an apply is in force when it is acknowledged.
// A server that is not ready answers from none.
func (e *engine) adopt(v *inventory.Inventory, version uint64) {
	catalog := query.NewCatalog(v)
	catalog.Version = version
	grid := node.Prepare(catalog, version, e.built)
	e.built = grid
	_, _ = inspect(e.ctx, e, func(now clock.Time) bool { e.node.Built(now, grid); return true })
	for until := time.Now().Add(agreeWithin); e.caughtUp.Load() && e.grid.Load() != grid && time.Now().Before(until); {
		if !clock.Sleep(e.ctx, tickEvery) {
			return
		}
	}
}

// Lead and Follow implement cluster.Events.

func (e *engine) Lead(uint64) { e.Follow(e.self) }

func (e *engine) Follow(leader int) {
	if e.leader.Store(int64(leader)); leader != 0 {
		e.voted.Store(true)
	}
}

// LinkUp, FromField and LinkDown implement fieldlink.Handler.

func (e *engine) LinkUp(link uint64)   { e.feed(func(now clock.Time) { e.node.LinkUp(now, link) }) }
func (e *engine) LinkDown(link uint64) { e.feed(func(now clock.Time) { e.node.LinkDown(now, link) }) }
func (e *engine) FromField(link uint64, up *wire.Up) {
	arrived := clock.Now()
	e.feed(func(now clock.Time) { e.node.FromField(now, arrived, link, up) })
}

// Catalog, Ready, Leader and Field belong to httpapi.Engine.

func (e *engine) Catalog() *query.Catalog { return e.grid.Load().Catalog }
func (e *engine) Leader() int             { return int(e.leader.Load()) }

// Ready waits for the vote too, so that the next server may be restarted once this one is ready.
func (e *engine) Ready() bool { return e.ready.Load() && e.voted.Load() }

func (e *engine) Field(ctx context.Context) (*httpapi.Field, error) {
	report, err := inspect(ctx, e, e.node.Report)
	if err != nil || report == nil {
		return nil, err
	}
	field := &httpapi.Field{
		Stations: report.Stations, StationsSynced: report.StationsSynced,
		Unreachable: report.Unreachable, UnreachableSensors: []httpapi.SilentSensor{},
		OutOfRange: report.OutOfRange, OutOfRangeSensors: append([]string{}, report.OutOfRangeSensors...), StationsAt: report.StationsAt,
		Probes: report.Probes, Pushes: report.Pushes, Vouches: report.Vouches,
		SensorCost: report.SensorCost, StationCost: report.StationCost,
		DeviceRequests: report.Devices.Requests, DeviceBytes: report.Devices.Bytes,
		Bytes: report.Bytes, BytesPerS: report.ByteRate, StreamBytesPerS: report.StreamBytes,
		StreamingCostPerS: report.StreamingCost, PendingQueries: report.Pending,
	}
	for _, silent := range report.Silent {
		field.UnreachableSensors = append(field.UnreachableSensors, httpapi.SilentSensor(silent))
	}
	return field, nil
}
