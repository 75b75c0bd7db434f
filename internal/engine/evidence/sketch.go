package evidence

import (
	"math"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

// Sketch is a compact copy of a sensor's latest evidence, rounded outward. Whatever a count's threshold,
// it shows most sensors to be on one side, without a visit to the bulky original.
type Sketch struct {
	lo, hi, step float32
	// Promised says that the sensor holds a promise, and read that its latest evidence is a report.
	promised, read bool
	sample         int64
}

// Sketch returns a sensor's sketch.
func (s *Store) Sketch(sensor int32) *Sketch { return &s.sketches[sensor] }

// Latest holds the sensor's latest interval.
func (k *Sketch) Latest() interval.Interval {
	return interval.Interval{Lo: float64(k.lo), Hi: float64(k.hi)}
}

// At holds whatever v.At would return, or is false if only that can tell.
func (k *Sketch) At(v *View) (interval.Interval, bool) {
	age, reach := v.Last-k.sample, 0.0
	if age != 0 {
		reach = float64(k.step) * float64(age)
	}
	return interval.Interval{Lo: float64(k.lo) - reach, Hi: float64(k.hi) + reach}, k.sample <= v.First && age <= v.bank.trusted
}

// Vouchable reports whether the evidence in v rests on a vouch, or will.
func (k *Sketch) Vouchable(v *View) bool {
	if k.sample >= v.Last {
		return !k.read
	}
	return k.promised
}

// redraw must follow each change of a sensor's latest evidence, promise or step.
func (s *Store) redraw(index int32) {
	sensor := &s.Sensors[index]
	k := Sketch{
		lo: -above(-sensor.Latest.Lo), hi: above(sensor.Latest.Hi), step: above(sensor.Step),
		promised: sensor.Promise.Live(), read: sensor.latestRead, sample: sensor.LatestSample,
	}
	if sensor.latestSeq == 0 {
		k.sample = -wire.Forever
	}
	s.sketches[index] = k
}

// above is a float32 that is no less than v. It errs by a few places, which is quicker than finding the nearest.
func above(v float64) float32 {
	if v < -math.MaxFloat32 {
		return -math.MaxFloat32
	}
	return float32(v + math.Abs(v)*0x1p-22 + 0x1p-140)
}
