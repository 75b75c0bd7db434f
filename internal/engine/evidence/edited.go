package evidence

import (
	"cmp"
	"slices"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A station whose sensors have changed is out of step until its next snapshot. What was known of its clock and of its
// unchanged sensors is set aside until then, or the queries that are waiting would have to probe those again.

// beforeEdit is what was known of a station under the last inventory.
type beforeEdit struct {
	process *Process
	clock   stationClock
	sensors []keptSensor
}

// keptSensor is the last two samples of the sensor that now has this index.
type keptSensor struct {
	index          int32
	seq            uint32
	profile        wire.Profile
	reading        float64
	readAt, sample int64
	cells          [2]cell
}

func (s *Store) setAside(last *Store, old *Station) {
	kept, own := &beforeEdit{process: old.Process, clock: old.stationClock}, &s.Inventory.Stations[old.station]
	for _, sampleGroup := range last.sampleGroups[old.FirstSampleGroup:old.EndSampleGroup] {
		for i := sampleGroup.First; i < sampleGroup.End; i++ {
			was, row := &last.sensors[i], last.Inventory.At(i)
			if was.latestSeq == 0 || was.Bad || was.OutOfRange {
				continue
			}
			if index, found := s.Inventory.Find(row.ID); found && own.First <= index && index < own.End && s.Inventory.At(index).Spec() == row.Spec() {
				k := was.LatestSample
				cells := [2]cell{last.row(&sampleGroup, k-1)[i-sampleGroup.First], last.row(&sampleGroup, k)[i-sampleGroup.First]}
				kept.sensors = append(kept.sensors, keptSensor{index, was.Seq, was.Profile, was.Reading, was.ReadAt, k, cells})
			}
		}
	}
	s.stations[old.station].beforeEdit = kept
}

// takeBack comes before a snapshot is applied. It keeps a sensor only if that shows the same latest report, and so has not begun anew.
func (s *Store) takeBack(station int32, r *received) {
	state, first := &s.stations[station], s.Inventory.Stations[station].First
	kept := state.beforeEdit
	if state.beforeEdit = nil; kept == nil || kept.process != r.from {
		return
	}
	state.stationClock = kept.clock
	for _, was := range kept.sensors {
		i, listed := slices.BinarySearchFunc(r.Promises, was.index-first, func(p wire.Standing, sensor int32) int { return cmp.Compare(int32(p.Sensor), sensor) })
		if sensor := &s.sensors[was.index]; listed && r.Promises[i].Seq == was.seq && !sensor.OutOfRange {
			sensor.Profile, sensor.Reading, sensor.ReadAt = was.profile, was.reading, was.readAt
			for back, c := range was.cells {
				if k := was.sample - 1 + int64(back); c.holds(k) {
					s.write(was.index, func(sensor draft) { s.record(sensor, k, c.Interval, c.mark) })
				}
			}
		}
	}
}

// inheritSilence is for a station whose evidence was not copied. An edit brings back neither it nor any of its devices.
func (s *Store) inheritSilence(last *Store, old *Station, since clock.Time) {
	if old.station >= 0 {
		s.stations[old.station].OwedSince = since
	}
	for _, sampleGroup := range last.sampleGroups[old.FirstSampleGroup:old.EndSampleGroup] {
		for i := sampleGroup.First; i < sampleGroup.End && sampleGroup.Troubled; i++ {
			was, row := &last.sensors[i], last.Inventory.At(i)
			if was.SilentSince == clock.Never {
				continue
			}
			if index, found := s.Inventory.Find(row.ID); found && s.Inventory.At(index).Source == row.Source {
				s.write(index, func(sensor draft) { sensor.SilentSince, sensor.silenceInherited = was.SilentSince, true })
			}
		}
	}
}
