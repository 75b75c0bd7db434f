package evidence

import (
	"maps"
	"slices"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/wire"
)

// A reading outside a sensor's limits says that those are wrong, so it is kept when all other evidence is lost.
// Only a later value ends it or narrows it. A bad reading is none, and nor is a station's word on the sensor's health.

// setLimits must make every change of a sensor's limits.
func (s *Store) setLimits(index int32, limits interval.Interval) {
	sensor := &s.Sensors[index]
	if sensor.Limits == limits {
		return
	}
	sensor.Limits, sensor.OutOfRange = limits, limits != s.Inventory.Sensors[index].Limits
	if s.Stretchings++; sensor.OutOfRange {
		s.outOfRange[index] = true
	} else {
		delete(s.outOfRange, index)
	}
}

// Excursions is those of the sensors that are out of range, in no order. With no sensors yet, it is all that were recalled.
func (s *Store) Excursions() []inventory.Excursion {
	all := slices.Collect(maps.Keys(s.awaitingInventory))
	for i := range s.outOfRange {
		all = append(all, s.Inventory.Sensors[i].Excursions(s.Sensors[i].Limits)...)
	}
	return all
}

// Recall takes excursions that were known elsewhere or earlier, unless their sensors are known here to be in range.
// Nothing says which of two is the later, so both stand.
func (s *Store) Recall(excursions []inventory.Excursion) {
	if len(s.Sensors) == 0 {
		s.keepForAnInventory(excursions)
		return
	}
	var sampleGroups []int32
	for _, x := range excursions {
		index, limits, applies := x.In(s.Inventory)
		if !applies {
			continue
		}
		if sensor := &s.Sensors[index]; (sensor.latestSeq == 0 || sensor.Bad || sensor.OutOfRange) && sensor.Limits.Hull(limits) != sensor.Limits {
			s.setLimits(index, sensor.Limits.Hull(limits))
			s.forgetSensor(index)
			sampleGroups = append(sampleGroups, sensor.SampleGroup)
		}
	}
	slices.Sort(sampleGroups)
	for _, b := range slices.Compact(sampleGroups) {
		s.summarize(&s.SampleGroups[b])
		s.changed(s.SampleGroups[b].Station)
	}
}

// excursionsIn is for a frame that fits, of a station that is out of step here. Other servers may be in step, and tell of them.
func (s *Store) excursionsIn(station int32, f *wire.Frame) (all []inventory.Excursion) {
	rows := s.Inventory.Sensors[s.Inventory.Stations[station].First:]
	add := func(row *inventory.Sensor, v float64) { all = append(all, row.Excursions(row.Limits.Stretch(v))...) }
	for i := range f.Reports {
		row := &rows[f.Reports[i].Sensor]
		for _, v := range slices.Backward(f.Reports[i].Values) {
			if isValue(row.Limits, v) {
				add(row, v)
				break
			}
		}
	}
	for _, health := range f.Health {
		if health.OutOfRange != nil {
			add(&rows[health.Sensor], *health.OutOfRange)
		}
	}
	return all
}

// keepForAnInventory is for a cluster that has lost its logs, and will be restored.
func (s *Store) keepForAnInventory(excursions []inventory.Excursion) {
	if s.awaitingInventory == nil {
		s.awaitingInventory = map[inventory.Excursion]bool{}
	}
	for _, x := range excursions {
		s.awaitingInventory[x] = true
	}
}

// PerhapsBackInRange returns the sensors that are out of range although their stations find nothing wrong, in order.
// Those will report nothing unasked.
func (s *Store) PerhapsBackInRange() (sensors []int32) {
	for i := range s.outOfRange {
		if sensor := &s.Sensors[i]; (sensor.Heard || sensor.Promise.Live()) && !sensor.Bad {
			sensors = append(sensors, i)
		}
	}
	slices.Sort(sensors)
	return sensors
}

// inheritExcursions follows the copying of the unchanged stations. A sensor of any other is out of range if it was,
// or if its new limits leave out all that it was known to be.
func (s *Store) inheritExcursions(last *Store) {
	excursions := last.Excursions()
	for _, x := range excursions {
		if index, found := s.Inventory.Find(x.ID); found && s.Sensors[index].OutOfRange {
			s.outOfRange[index] = true
		}
	}
	for n := range last.Stations {
		old := &last.Stations[n]
		if old.station >= 0 && s.Stations[old.station].Synced {
			continue
		}
		for i := last.Inventory.Stations[n].First; i < last.Inventory.Stations[n].End; i++ {
			was, row := &last.Sensors[i], &last.Inventory.Sensors[i]
			if was.latestSeq == 0 || was.OutOfRange {
				continue
			}
			if index, found := s.Inventory.Find(row.ID); found && was.Latest.Lo > s.Sensors[index].Limits.Hi {
				excursions = append(excursions, inventory.Excursion{ID: row.ID, Source: row.Source, Reading: was.Latest.Hi})
			} else if found && was.Latest.Hi < s.Sensors[index].Limits.Lo {
				excursions = append(excursions, inventory.Excursion{ID: row.ID, Source: row.Source, Reading: was.Latest.Lo})
			}
		}
	}
	s.Recall(excursions)
}

// isValue is false for NaN and the like, which say nothing of where a sensor is.
func isValue(declared interval.Interval, v float64) bool { return declared.Stretch(v).Contains(v) }
