package chaos

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/engine/demand"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
)

// dice draws the parts of a trial.
type dice struct{ *rand.Rand }

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// between draws evenly on a log scale.
func (d dice) between(lo, hi time.Duration) time.Duration {
	return time.Duration(float64(lo) * math.Pow(float64(hi)/float64(lo), d.Float64()))
}

// quantities names the limits that sensors share. One spans zero, where relative accuracy and rounding are hardest.
var quantities = []struct {
	name   string
	limits interval.Interval
}{{"load", interval.Interval{Lo: 0, Hi: 100}}, {"flow", interval.Interval{Lo: -50, Hi: 50}}}

const zones = 3

// site draws a small grid whose values last until end, and whose readings are good from healthy on.
// With onDemand, the sensors that declare a rate are read so.
func (d dice) site(healthy, end time.Duration, onDemand bool) (Site, error) {
	const ms = time.Millisecond
	var sensors []inventory.Sensor
	labels := map[string][]string{}
	stations := 1 + d.IntN(5)
	for station := range stations {
		periods := []time.Duration{oneOf(d, 100*ms, 250*ms, 1000*ms, 1000*ms), oneOf(d, 70*ms, 500*ms, 1000*ms, 3000*ms)}
		for range 1 + d.IntN(6) {
			quantity := oneOf(d, quantities...)
			sensors = append(sensors, inventory.Sensor{
				ID: fmt.Sprint("sensor-", len(sensors)), Station: fmt.Sprint("station-", station),
				Quantity: quantity.name, Limits: quantity.limits, Period: oneOf(d, periods...),
				MaxRate: oneOf(d, math.Inf(1), math.Inf(1), 0.5, 10), Cost: float64(1 + d.IntN(9)), Latency: d.between(2*ms, 300*ms),
			})
			if last := &sensors[len(sensors)-1]; onDemand && !math.IsInf(last.MaxRate, 1) {
				last.Read = inventory.OnDemand
			}
			labels["zone"] = append(labels["zone"], fmt.Sprint(d.IntN(zones)))
		}
	}
	v, err := inventory.New(sensors, labels)
	if err != nil {
		return Site{}, err
	}
	site := Site{Drifting: true, Servers: oneOf(d, 1, 3, 3, 3, 3, 5, 5), Spares: oneOf(d, 0, 0, 0, 1, 2), Policy: d.policy(), Inventory: v, Processes: 1 + d.IntN(min(3, stations))}
	for _, station := range v.Stations {
		phase := time.Duration(d.Int64N(int64(time.Second)))
		for i := station.First; i < station.End; i++ {
			sensor := &v.List()[i]
			truth := d.values(sensor, int(end/sensor.Period)+1)
			readings := d.spoil(sensor, truth, int(healthy/sensor.Period)-1)
			site.Truth = append(site.Truth, workload.Series{Phase: phase, Values: truth})
			site.Readings = append(site.Readings, workload.Series{Phase: phase, Values: readings})
		}
	}
	return site, nil
}

// policy gives the default half of all trials.
func (d dice) policy() string { return oneOf(d, demand.Names()[0], oneOf(d, demand.Names()...)) }

// values draws a series that rests, wanders, runs at exactly its declared rate, jumps or dithers.
func (d dice) values(sensor *inventory.Sensor, samples int) []float64 {
	limits := sensor.Limits
	most := sensor.MaxRate * sensor.Period.Seconds()
	wander, jumps, whole := oneOf(d, 0, 0.1, 1, 5), oneOf(d, 0, 0.02, 0.2), math.IsInf(most, 1) && d.IntN(2) == 0
	values := make([]float64, samples)
	value, run := limits.Lo+d.Float64()*limits.Width(), 0.0
	for k := range values {
		if d.IntN(10) == 0 {
			run = oneOf(d, 0, 0, -1.0, 1) * min(most, wander)
		}
		change := run + wander*d.NormFloat64()
		if d.Float64() < jumps {
			change = limits.Width() * (d.Float64() - 0.5)
		}
		value = min(max(value+min(max(change, -most), most), limits.Lo), limits.Hi)
		if whole {
			value = math.Round(value) // Whole numbers land exactly on thresholds.
		}
		values[k] = value
		if whole && wander < 1 && k%3 == 0 {
			values[k] = min(value+10, limits.Hi) // a meter that dithers in a rhythm
		}
	}
	return values
}

// spoil returns the readings of a series, perhaps with bad ones before sample healthy. Where no rate forbids it,
// it also moves the truth under them to a physical limit, so that any narrower claim is wrong half the time.
func (d dice) spoil(sensor *inventory.Sensor, truth []float64, healthy int) []float64 {
	readings := append([]float64(nil), truth...)
	if d.IntN(5) > 0 {
		return readings
	}
	for k, bad := 0, false; k < healthy; k++ {
		if bad = bad != (d.IntN(5) == 0); !bad {
			continue
		}
		readings[k] = oneOf(d, math.NaN(), math.Inf(1), sensor.Limits.Hi+1, sensor.Limits.Lo-1)
		if math.IsInf(sensor.MaxRate, 1) {
			truth[k] = oneOf(d, sensor.Limits.Lo, sensor.Limits.Hi)
		}
	}
	return readings
}
