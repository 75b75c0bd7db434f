package node

import (
	"slices"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// maxListed bounds the lists in a Report.
const maxListed = 1000

// Report is the whole field, as any server that is ready sees it.
type Report struct {
	evidence.Totals
	Generation                           uint64
	StreamingCost, StreamBytes, ByteRate float64
	Stations, StationsSynced             int
	// StationsAt is how many stations talk through each server.
	StationsAt map[int]int
	// Unreachable counts the sensors that are 5 s overdue, and Silent lists the first of them.
	Unreachable int
	Silent      []SilentSensor
	// OutOfRange counts the sensors whose latest reading is outside their limits, and OutOfRangeSensors lists the first of them.
	OutOfRange        int
	OutOfRangeSensors []string
	// BrokenRates counts the sensors whose max_rate is no longer trusted, and BrokenRateSensors lists the first of them.
	BrokenRates       int
	BrokenRateSensors []string
	Pending           int
}

// SilentSensor is an unreachable sensor.
type SilentSensor struct {
	Sensor, Station string
	SilentMs        int64
}

// Report is nil unless the server is ready. It takes time in proportion to the number of stations, and of sensors in trouble.
func (n *Node) Report(now clock.Time) *Report {
	if !n.Ready(now) {
		return nil
	}
	s := n.store
	r := &Report{
		Totals: s.Totals, Generation: n.replica.Generation(), StreamingCost: s.Layout.StreamingCost, StreamBytes: s.Layout.StreamBytes, ByteRate: s.ByteRate(now),
		Stations: s.NumStations(), StationsAt: map[int]int{}, Pending: n.Pending(),
	}
	for i := range int32(s.NumStations()) {
		if silentAt, _ := s.SilentAt(i); now < silentAt {
			r.StationsSynced++
			r.StationsAt[s.Station(i).Process.Gateway]++
		}
	}
	for _, sensor := range s.BrokenRates() {
		if r.BrokenRates++; len(r.BrokenRateSensors) < maxListed {
			r.BrokenRateSensors = append(r.BrokenRateSensors, s.Inventory.ID(sensor))
		}
	}
	trouble := s.Trouble(now)
	for i := range int32(s.NumSensors()) {
		if s.Sensor(i).ReadOutside() { // An operator must hear of one that cannot be stored too.
			if r.OutOfRange++; len(r.OutOfRangeSensors) < maxListed {
				r.OutOfRangeSensors = append(r.OutOfRangeSensors, s.Inventory.ID(i))
			}
		}
		if trouble.Of(i).Unreachable {
			since := s.Sensor(i).SilentSince
			if at, stationSince := s.SilentAt(s.StationOf(i)); now >= at {
				since = min(since, stationSince)
			}
			if now.Sub(since) < evidence.Overdue {
				continue // It is only out of service.
			}
			if r.Unreachable++; len(r.Silent) < maxListed {
				r.Silent = append(r.Silent, SilentSensor{s.Inventory.ID(i), s.Inventory.At(i).Station, now.Sub(since).Milliseconds()})
			}
		}
	}
	return r
}

// TakeSharedCost returns the pushes and vouches since it was last called, in the order of the present grid.
func (n *Node) TakeSharedCost() evidence.SharedCost {
	if n.store == nil {
		return evidence.SharedCost{}
	}
	return n.store.TakeSharedCost()
}

// EachClock visits the bounds that this server puts on the stations' sampling clocks.
func (n *Node) EachClock(now clock.Time, visit func(station int32, earliest, latest clock.Time)) {
	for station := int32(0); n.store != nil && int(station) < n.store.NumStations(); station++ {
		if earliest, latest, known := n.store.SamplingClock(station, evidence.Instant{At: now}); known {
			visit(station, earliest, latest)
		}
	}
}

// watchField tells of the field processes that are lost or back, although nobody asks about them.
// A server that has been away has heard nothing itself, so it judges nobody until it has caught up.
func (n *Node) watchField() {
	if !n.Answering(n.now) {
		return
	}
	n.store.ForgetProcesses(n.now)
	overdue := func(p *evidence.Process) bool { return p.Stations > 0 && n.now >= p.OverdueAt() }
	if len(n.lost) == 0 && !slices.ContainsFunc(n.store.Processes, overdue) {
		return
	}
	var lost, returned []string
	for i := range n.store.NumStations() {
		s := n.store.Station(int32(i))
		switch gone := s.Process != nil && n.now >= s.Process.OverdueAt(); {
		case gone && !n.lost[s.Name]:
			n.lost[s.Name], lost = true, append(lost, s.Name)
		case !gone && len(n.lost) > 0 && s.Process != nil && n.lost[s.Name]:
			delete(n.lost, s.Name)
			returned = append(returned, s.Name)
		}
	}
	if len(lost)+len(returned) > 0 {
		n.Out.LinksChanged(lost, returned)
	}
}
