package inventory

import (
	"iter"
	"time"

	"halden.example/bracket/internal/model/interval"
)

// Numbers is those of a Sensor's fields that are not text.
type Numbers struct {
	Limits          interval.Interval
	Period, Latency time.Duration
	MaxRate, Cost   float64
}

func (s *Sensor) numbers() Numbers { return Numbers{s.Limits, s.Period, s.Latency, s.MaxRate, s.Cost} }

// Len counts the sensors.
func (v *Inventory) Len() int { return len(v.numbers) }

// At puts a sensor's row together. ID and Numbers are quicker.
func (v *Inventory) At(sensor int32) Sensor {
	n, quantity := &v.numbers[sensor], v.quantities.Code(sensor)
	return Sensor{
		ID: v.ID(sensor), Station: v.Stations[v.stations.Code(sensor)].Name, Quantity: v.quantities.Value(quantity), Unit: v.units[quantity],
		Limits: n.Limits, Period: n.Period, MaxRate: n.MaxRate, Cost: n.Cost, Latency: n.Latency,
		Source: v.sources.at(sensor), Read: v.reads.at(sensor), Assume: v.assumed.at(sensor), OutOfService: v.marks.at(sensor),
	}
}

// ID returns a sensor's.
func (v *Inventory) ID(sensor int32) string { return v.ids.Value(sensor) }

// Numbers returns a sensor's. Callers must not change them.
func (v *Inventory) Numbers(sensor int32) *Numbers { return &v.numbers[sensor] }

// List is At for every sensor. It is kept from the first call on, and takes more memory than all the rest, so it is not for servers.
// Callers must not change it.
func (v *Inventory) List() []Sensor {
	v.forms.listOnce.Do(func() {
		v.forms.list = make([]Sensor, v.Len())
		for i := range v.forms.list {
			v.forms.list[i] = v.At(int32(i))
		}
	})
	return v.forms.list
}

// IsOutOfService reports whether a sensor has such a mark.
func (v *Inventory) IsOutOfService(sensor int32) bool { return v.marks.at(sensor) != "" }

// IsPeriodic is false for a sensor that is read on demand or when asked.
func (v *Inventory) IsPeriodic(sensor int32) bool { return v.reads.at(sensor) == "" }

// marked gives the id of each sensor that is out of service, and the reason.
func (v *Inventory) marked() iter.Seq2[string, string] {
	return func(yield func(id, reason string) bool) {
		for i := range int32(len(v.marks.ends)) {
			if reason := v.marks.at(i); reason != "" && !yield(v.ID(i), reason) {
				return
			}
		}
	}
}

// LeastCost is that of a station's cheapest sensor.
func (v *Inventory) LeastCost(station Station) float64 {
	least := v.Numbers(station.First).Cost
	for i := station.First; i < station.End; i++ {
		least = min(least, v.Numbers(i).Cost)
	}
	return least
}
