package hindsight

import (
	"math"
	"time"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/workload"
)

// sensor is one sensor's future, second by second.
type sensor struct {
	cost   float64
	limits interval.Interval
	// values[t] is true at the end of second t, and ranges[t] holds every sample of that second.
	values []float64
	ranges []interval.Interval

	demands []*demand
	// counted has an entry for each of demands that has counts.
	counted []ranked
}

// newSensor replaces a bad reading with the last good one.
func newSensor(row *inventory.Sensor, series *workload.Series, seconds int) sensor {
	s := sensor{cost: row.Cost, limits: row.Limits, values: make([]float64, seconds+1), ranges: make([]interval.Interval, seconds+1)}
	value, k := row.Limits.Mid(), int64(0)
	for t := range s.values {
		last := int64((workload.WarmUp + time.Duration(t)*time.Second - series.Phase) / row.Period)
		seen := interval.Point(value)
		for ; k <= last; k++ {
			if v := series.At(k); row.Limits.Contains(v) {
				value = v
			}
			seen = seen.Hull(interval.Point(value))
		}
		s.values[t], s.ranges[t] = value, seen
	}
	return s
}

func (s *sensor) bookLimits(t int) {
	for _, d := range s.demands {
		d.sums[t].used += s.limits.Width()
	}
	for i := range s.counted {
		s.counted[i].counts.book(s.counted[i].limits, t, t)
	}
}

func (s *sensor) bookBand(from, until int) {
	band := interval.Point(s.values[from])
	for _, r := range s.ranges[from+1 : until+1] {
		band = band.Hull(r)
	}
	for _, d := range s.demands {
		for t := from + 1; t <= until; t++ {
			d.sums[t].used += band.Width()
		}
	}
	for i := range s.counted {
		cuts := noSpan
		for _, r := range s.counted[i].ranges[from+1 : until+1] {
			cuts = cuts.hull(r)
		}
		s.counted[i].counts.book(cuts, from+1, until)
	}
}

var everything = interval.Interval{Lo: math.Inf(-1), Hi: math.Inf(1)}

func within(inner, outer interval.Interval) bool { return outer.Lo <= inner.Lo && inner.Hi <= outer.Hi }
