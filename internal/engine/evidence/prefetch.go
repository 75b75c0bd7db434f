package evidence

import (
	"halden.example/bracket/internal/base/prefetch"
	"halden.example/bracket/internal/model/wire"
)

// PrefetchView starts to fetch what a View of the sample group reads.
func (s *Store) PrefetchView(sampleGroup, station int32) {
	prefetch.Of(&s.SampleGroups[sampleGroup])
	prefetch.Of(&s.Stations[station])
}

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
	prefetch.Of(&s.Sensors[sensor].state)
	prefetch.Of(&s.Probes[sensor])
}

// prefetchReports does so for what a frame's reports will change.
func (s *Store) prefetchReports(station int32, reports []wire.Report) {
	first := s.Inventory.Stations[station].First
	for i := range reports {
		sensor := first + int32(reports[i].Sensor)
		prefetch.Of(&s.Sensors[sensor])
		prefetch.Of(&s.Probes[sensor])
		prefetch.Of(&s.sketches[sensor])
	}
}

// prefetchAhead is how many sensors before its turn one is asked of memory, as a vouch passes over them.
const prefetchAhead = 8

func (s *Store) prefetchExtend(sampleGroup *SampleGroup, sensor int32, k int64) {
	prefetch.Of(&s.Sensors[sensor].proof)
	prefetch.Of(&s.row(sampleGroup, k)[sensor-sampleGroup.First])
}
