package evidence

import (
	"slices"
	"sync"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

const stationsPerCopier = 256

// Succeed takes over from the store of the last inventory, with the evidence of every station whose sensors are unchanged.
// It returns each sample group's index in that store, or -1. All servers do this at once, and answer nothing meanwhile,
// so it only copies memory, and on every core.
func (s *Store) Succeed(now clock.Time, last *Store) (sampleGroups []int32) {
	var synced []int32
	silentSince := make([]clock.Time, len(last.stations))
	for i := range int32(len(last.stations)) {
		if last.stations[i].Synced {
			synced = append(synced, i)
		}
		silentSince[i] = min(now, last.stations[i].OwedSince)
		if at, since := last.SilentAt(i); now >= at {
			silentSince[i] = min(now, since)
		}
	}
	s.bind(now, last.Field)
	s.stops = last.stops
	s.ClockLosses, sampleGroups = last.ClockLosses, slices.Repeat([]int32{-1}, len(s.sampleGroups))
	if s.offers.succeed(last.offers); last.timings != nil {
		s.timings = make([]timing, len(s.sensors))
	}
	if last.anchors != nil {
		s.makeAnchors()
	}
	var copying sync.WaitGroup
	for some := range slices.Chunk(synced, stationsPerCopier) {
		copying.Go(func() {
			for _, was := range some {
				s.inheritStation(now, last, &last.stations[was], sampleGroups)
			}
		})
	}
	copying.Wait()
	for i := range last.stations {
		if old := &last.stations[i]; !old.Synced {
			s.inheritSilence(last, old, silentSince[i])
			s.inheritTraces(last, i)
		}
	}
	s.inheritBreaches(last)
	s.Remark(s.Inventory)
	return sampleGroups
}

func (s *Store) inheritStation(now clock.Time, last *Store, old *Station, sampleGroups []int32) {
	if old.station < 0 {
		return
	}
	state := &s.stations[old.station]
	if old.Digest != state.WantedDigest {
		s.setAside(last, old)
		return
	}
	state.Synced, state.Link, state.Vouched = true, old.Link, old.Vouched
	state.stationClock = old.stationClock
	for b := range state.EndSampleGroup - state.FirstSampleGroup {
		sampleGroups[state.FirstSampleGroup+b] = old.FirstSampleGroup + b
		s.inheritSampleGroup(now, last, &last.sampleGroups[old.FirstSampleGroup+b], state.FirstSampleGroup+b)
	}
}

// inheritSampleGroup copies sensors that may differ only in their costs, latencies and marks of service.
func (s *Store) inheritSampleGroup(now clock.Time, last *Store, from *SampleGroup, index int32) {
	to := &s.sampleGroups[index]
	to.Troubled, to.SlowestLag, to.Carries, to.LastProbe = from.Troubled, from.SlowestLag, from.Carries, from.LastProbe
	to.unhealthy, to.timing = from.unhealthy, from.timing
	copy(s.sensors[to.First:to.End], last.sensors[from.First:])
	copy(s.probes[to.First:to.End], last.probes[from.First:])
	copy(s.lagsMs[to.First:to.End], last.lagsMs[from.First:])
	copy(s.sketches[to.First:to.End], last.sketches[from.First:])
	if last.timings != nil {
		copy(s.timings[to.First:to.End], last.timings[from.First:])
	}
	if last.anchors != nil {
		copy(s.anchors[to.First:to.End], last.anchors[from.First:])
	}
	if to.Fed {
		copy(s.feds[to.First:to.End], last.feds[from.First:])
	}
	if to.Kind == wire.Live {
		copy(s.reads[to.First:to.End], last.reads[from.First:])
	}
	for k := range to.rowMask + 1 {
		copy(s.row(to, k), last.row(from, k))
	}
	for i := to.First; i < to.End; i++ {
		s.sensors[i].SampleGroup, s.sensors[i].Cost = index, s.Inventory.Numbers(i).Cost
		s.probeTags[i].through = uint32(s.probes[i].Through)
		// A request names a sensor by its place in a layout, so one that has yet to reach its gateway is lost, and must be made again.
		if p := &s.probes[i]; p.InFlight && now.Sub(p.SentAt) < Slack {
			*p = Probe{}
		}
	}
}

// Remark takes an inventory of the same layout, in which other sensors may be out of service.
func (s *Store) Remark(inv *inventory.Inventory) {
	s.Inventory = inv
	for i := range s.sensors {
		sensor := &s.sensors[i]
		if out := inv.IsOutOfService(int32(i)); out != sensor.OutOfService {
			sampleGroup := &s.sampleGroups[sensor.SampleGroup]
			// Its station may have vouched for this sample already. With no promise to wait on, the sensor gets a probe.
			s.write(int32(i), func(sensor draft) { sensor.OutOfService, sensor.Promise = out, wire.Promise{} })
			s.probes[i].forget()
			s.forgetSensor(int32(i))
			s.changed(sampleGroup.Station)
		}
	}
}
