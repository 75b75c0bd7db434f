package sheet

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

// keptPeriod is the nearest that a sensor can keep. A device on the sensor link counts whole milliseconds.
func keptPeriod(s *inventory.Sensor) time.Duration {
	if s.Period%time.Millisecond == 0 || !source.FeedingOf(s.Spec()).OwnClock {
		return s.Period
	}
	return s.Period.Round(time.Millisecond)
}

// roundPeriods has a patch give each of its sensors a period that it can keep. It reports whether that changed the patch.
func roundPeriods(p *inventory.Patch, next *inventory.Site) bool {
	if !slices.ContainsFunc(p.Sensors, func(row inventory.Sensor) bool {
		s := next.Sensor(row.ID)
		return keptPeriod(s) != s.Period
	}) {
		return false
	}
	for i := range p.Sensors {
		p.Sensors[i].Period = keptPeriod(next.Sensor(p.Sensors[i].ID))
	}
	if period := inventory.FieldNamed(inventory.FieldPeriod); !slices.Contains(p.Fields, period) {
		p.Fields = append(p.Fields, period)
	}
	return true
}
