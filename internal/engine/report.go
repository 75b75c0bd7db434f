package engine

import (
	"slices"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/wire"
)

// maxListed bounds the lists in a Report.
const maxListed = 1000

// Totals is the field traffic that this leader has seen. It cannot see what was lost on the way.
type Totals struct {
	Probes, Pushes, Vouches uint64
	SensorCost, StationCost float64
}

func (t *Totals) frame(f *wire.Frame, vouchCost float64) {
	if vouchCost > 0 {
		t.Vouches++
		t.StationCost += vouchCost
	} else if len(f.Reports) == 0 {
		t.StationCost++
	}
}

// Report is the leader's view of the field.
type Report struct {
	Totals
	StreamingCost            float64
	Stations, StationsSynced int
	// Unreachable counts the sensors that are 5 s overdue, and Silent lists the first of them.
	Unreachable int
	Silent      []SilentSensor
	// OutOfRange counts the sensors whose latest reading is outside their limits, and OutOfRangeSensors lists the first of them.
	OutOfRange        int
	OutOfRangeSensors []string
	// StationsAt is how many stations talk through each server.
	StationsAt map[int]int
	Pending    int
}

// SilentSensor is an unreachable sensor.
type SilentSensor struct {
	Sensor, Station string
	SilentMs        int64
}

// EachClock visits the bounds that the engine puts on the stations' sampling clocks.
func (e *Engine) EachClock(now clock.Time, visit func(station int32, earliest, latest clock.Time)) {
	for station := range int32(len(e.links)) {
		if earliest, latest, known := e.store.SamplingClock(station, now); known {
			visit(station, earliest, latest)
		}
	}
}

// Report takes time in proportion to the number of stations, and of sensors in trouble.
func (e *Engine) Report(now clock.Time) Report {
	e.takeInFrames(now)
	inv := e.store.Inventory
	report := Report{Totals: e.totals, StreamingCost: e.Grid.streamingCost, Stations: len(inv.Stations), Pending: e.pending, StationsAt: map[int]int{}}
	for n, station := range inv.Stations {
		l := &e.links[n]
		if l.session != 0 && now < l.replyDue {
			report.StationsSynced++
			report.StationsAt[l.route.Server]++
		}
		banks := e.store.Banks[e.store.Stations[n].FirstBank:e.store.Stations[n].EndBank]
		if now.Sub(l.owedSince) < evidence.Overdue && !slices.ContainsFunc(banks, func(b evidence.Bank) bool { return b.Troubled }) {
			continue
		}
		for i := station.First; i < station.End; i++ {
			if e.store.Sensors[i].OutOfRange {
				if report.OutOfRange++; len(report.OutOfRangeSensors) < maxListed {
					report.OutOfRangeSensors = append(report.OutOfRangeSensors, inv.Sensors[i].ID)
				}
			}
			silent := now.Sub(min(l.owedSince, e.store.Sensors[i].SilentSince))
			if silent < evidence.Overdue {
				continue
			}
			report.Unreachable++
			if len(report.Silent) < maxListed {
				report.Silent = append(report.Silent, SilentSensor{inv.Sensors[i].ID, station.Name, silent.Milliseconds()})
			}
		}
	}
	return report
}
