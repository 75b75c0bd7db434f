package estimate

import (
	"errors"
	"math"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// replayed is the inventory as the export bears it out. It also notes where that differs from the site's.
func (r *Result) replayed(all *inventory.Inventory, export *Export, from time.Duration) (*inventory.Inventory, error) {
	var sensors []inventory.Sensor
	labels, names := map[string][]string{}, all.LabelNames()
	for i, readings := range export.readings {
		if len(readings) == 0 {
			continue
		}
		// A first reading stands in for the time before it, which is fair only for about as long as that sensor's readings last.
		if readings[0].at-from > min(r.Length, max(workload.WarmUp, 10*usualGap(readings, export.Length))) {
			r.Late++
			continue
		}
		sensor := all.List()[i]
		if sensor.Read != inventory.WhenAsked && breaksRate(&sensor, readings) {
			r.FalseRates = append(r.FalseRates, sensor.ID)
			sensor.MaxRate, sensor.Read = inventory.Defaults.MaxRate, inventory.Defaults.Read
		}
		if sensor.Read == inventory.OnDemand {
			sensor.Source, sensor.Assume = "", "" // A replay has no live values.
		}
		sensors = append(sensors, sensor)
		for _, name := range names {
			labels[name] = append(labels[name], all.Label(int32(i), name))
		}
	}
	if len(sensors) == 0 {
		return nil, errors.New("no sensor has readings from the start of that time; use --skip")
	}
	return inventory.New(sensors, labels)
}

// breaksRate allows a period more between two readings, since each may be stamped at any time in its own.
func breaksRate(sensor *inventory.Sensor, readings []reading) bool {
	last := reading{value: math.NaN()}
	for _, next := range readings {
		if math.Abs(next.value-last.value) > sensor.MaxRate*(next.at-last.at+sensor.Period).Seconds() {
			return true
		}
		if !math.IsNaN(next.value) {
			last = next
		}
	}
	return false
}
