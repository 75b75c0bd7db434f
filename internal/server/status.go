package server

import (
	"context"

	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/httpapi"
)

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
