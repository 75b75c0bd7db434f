package evidence

import (
	"halden.example/bracket/internal/base/prefetch"
	"halden.example/bracket/internal/model/wire"
)

// PrefetchView starts to fetch what a View of the sample group reads.
func (s *Store) PrefetchView(sampleGroup, station int32) {
	prefetch.Of(&s.sampleGroups[sampleGroup])
	prefetch.Of(&s.stations[station])
}

// PrefetchLastLead does so for dating a recent sample. The station's Cursor must have been fetched.
func (s *Store) PrefetchLastLead(station int32) { s.stations[station].leads.prefetchLast() }

func (l *leads) prefetchLast() {
	if len(l.all) > 0 {
		prefetch.Of(&l.all[len(l.all)-1])
	}
}

// PrefetchNeed does so for NoteFresh.
func (s *Store) PrefetchNeed(sampleGroup int32) { prefetch.Of(&s.sampleGroups[sampleGroup]) }

// PrefetchCells does so for Held. The row may be the zero one, or out of date.
func (s *Store) PrefetchCells(row Row, sensors []int32) { prefetchColumn(s.cells, row.offset, sensors) }

// PrefetchSides does so for Sides.
func (s *Store) PrefetchSides(sensors []int32) { prefetchColumn(s.sketches, 0, sensors) }

// prefetchColumn skips a sensor whose neighbours' cache lines hold it too.
func prefetchColumn[T any](column []T, offset int32, sensors []int32) {
	if first, last := offset+sensors[0], offset+sensors[len(sensors)-1]; int(last-first) < 2*len(sensors) {
		prefetch.Between(&column[first], &column[last])
		return
	}
	last := int32(-2)
	for _, sensor := range sensors {
		if sensor > last+1 {
			prefetch.Of(&column[offset+sensor])
			last = sensor + 1
		}
	}
}

// PrefetchSensor does so for all that tells whether a sensor can be tightened.
func (s *Store) PrefetchSensor(sensor int32) {
	prefetch.Of(&s.sensors[sensor].state)
	prefetch.Of(&s.probes[sensor])
}

// prefetchStations does so for those of a batch's first frames. On a large site none is in any cache, and each frame would wait for a dozen lines in turn.
func (s *Store) prefetchStations(b *Batch) {
	const most = 32
	cursors := make([]*Cursor, 0, most)
	for i := range b.Arrivals {
		frames := b.Arrivals[i].Frames
		for j := range min(len(frames), most-len(cursors)) {
			if c := s.byName[frames[j].Station]; c != nil {
				prefetch.Of(c)
				cursors = append(cursors, c)
			}
		}
	}
	for _, c := range cursors {
		if station := c.station; station >= 0 {
			prefetch.Of(&s.stations[station])
			prefetch.Of(&s.Inventory.Stations[station])
			prefetch.Each(&s.revisions[station], &s.revisedWhole[station], &s.shared.Stations[station], c)
			c.leads.prefetchLast()
		}
	}
	for _, c := range cursors {
		if c.station >= 0 {
			s.prefetchVouch(c.station)
		}
	}
}

// prefetchVouch does so for what shows which of a station's first sensors a vouch extends.
func (s *Store) prefetchVouch(station int32) {
	const mostGroups, mostSensors = 4, 32
	state, own := &s.stations[station], &s.Inventory.Stations[station]
	prefetch.Between(&s.sampleGroups[state.FirstSampleGroup], &s.sampleGroups[min(state.EndSampleGroup, state.FirstSampleGroup+mostGroups)-1])
	prefetch.Between(&s.sketches[own.First], &s.sketches[min(own.End, own.First+mostSensors)-1])
}

// prefetchFirst does so for the first of some frames, if there is one, and returns its cursor.
func (s *Store) prefetchFirst(frames []wire.Frame) (c *Cursor) {
	if len(frames) > 0 {
		c = s.cursor(frames[0].Station)
		s.prefetchFrame(c, &frames[0])
	}
	return c
}

// prefetchFrame does so for what the first reports of a frame will change. The frame need not fit.
func (s *Store) prefetchFrame(c *Cursor, f *wire.Frame) {
	for i := 0; c.station >= 0 && i < min(len(f.Reports), prefetchAhead); i++ {
		s.prefetchReport(c.station, &f.Reports[i])
	}
}

// prefetchReport finds the cells without the sensor's state, which has yet to come.
func (s *Store) prefetchReport(station int32, r *wire.Report) {
	state := &s.stations[station]
	sensor := s.sampleGroups[state.FirstSampleGroup].First + int32(r.Sensor)
	for b := state.FirstSampleGroup; b < state.EndSampleGroup; b++ {
		if sampleGroup := &s.sampleGroups[b]; sensor < sampleGroup.End {
			prefetch.Of(&s.sensors[sensor])
			prefetch.Each(&s.probes[sensor], &s.sketches[sensor], &s.probeTags[sensor], &s.revised[sensor])
			at := func(k int64) *cell { return &s.row(sampleGroup, k)[sensor-sampleGroup.First] }
			prefetch.Each(at(r.Sample), at(r.Sample-1), at(r.Sample-2), &s.probes[sensor].InFlight)
			prefetch.Of(r)
			prefetch.Of(&s.shared.Pushes[sensor])
			return
		}
	}
}

// PrefetchProbe does so for what it takes to record a probe, and to give it terms.
func (s *Store) PrefetchProbe(sensor int32) {
	prefetch.Of(&s.sensors[sensor])
	prefetch.Each(&s.probes[sensor], &s.probes[sensor].NotBefore, &s.probeTags[sensor], &s.revised[sensor])
}

// prefetchAhead is how many sensors before its turn one is asked of memory, as a vouch passes over them.
const prefetchAhead = 8

func (s *Store) prefetchExtend(sampleGroup *SampleGroup, sensor int32, k int64) {
	prefetch.Of(&s.sensors[sensor].proof)
	prefetch.Each(&s.row(sampleGroup, k)[sensor-sampleGroup.First], &s.sketches[sensor], &s.sensors[sensor].SilentSince, sampleGroup)
	// A vouch often covers several samples, and each has a row of its own.
	for earlier := k - 1; earlier > max(s.sketches[sensor].sample, k-MaxStride); earlier-- {
		prefetch.Of(&s.row(sampleGroup, earlier)[sensor-sampleGroup.First])
	}
}
