package evidence

import (
	"slices"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/inventory"
)

// A reading outside a sensor's limits says that those are wrong, so it is kept when all other evidence is lost.
// Only a later reading ends it, and a bad reading is none.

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

// Excursions has one for each sensor that is out of range, in no order.
func (s *Store) Excursions() (all []inventory.Excursion) {
	for i := range s.outOfRange {
		all = append(all, s.Inventory.Sensors[i].Excursion(s.Sensors[i].Limits))
	}
	return all
}

// Recall takes excursions that were known elsewhere or earlier, for the sensors that have given no reading here.
func (s *Store) Recall(excursions []inventory.Excursion) {
	var sampleGroups []int32
	for _, x := range excursions {
		index, limits, applies := x.In(s.Inventory)
		if !applies {
			continue
		}
		if sensor := &s.Sensors[index]; !sensor.OutOfRange && (!sensor.Heard || sensor.Bad) {
			s.setLimits(index, limits)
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
