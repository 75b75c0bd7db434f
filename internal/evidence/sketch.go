package evidence

import (
	"math"

	"halden.example/bracket/internal/wire"
)

// sketch is a compact copy of a sensor's latest evidence, rounded outward.
type sketch struct {
	lo, hi, step float32
	// promised says that the sensor holds a promise, and read that its latest evidence is a report.
	promised, read bool
	sample         int64
}

// Sides is where up to 32 sensors stand against a cut.
type Sides struct {
	// Above and Below have a bit for each sensor that is surely there. Only At can tell about the others.
	Above, Below uint32
	// Margin is how near to the cut any sensor is whose evidence rests on a vouch, or will. It is +Inf if there is none.
	Margin float64
	// Oldest is the oldest sample that placed a sensor, or NoSample.
	Oldest int64
}

// Sides places most sensors, wherever the cut lies, without a visit to their cells or their states. The view must be known.
func (v *View) Sides(sensors []int32, cut float64) Sides {
	sides, sketches, oldest := Sides{Margin: math.Inf(1), Oldest: NoSample}, v.store.sketches, v.Last-v.bank.trusted
	for i, sensor := range sensors {
		k := &sketches[sensor]
		over, under, reach, vouched := float64(k.lo)-cut, cut-float64(k.hi), 0.0, !k.read
		if k.sample < v.Last {
			reach, vouched = float64(k.step)*float64(v.Last-k.sample), k.promised
		}
		if oldest <= k.sample && k.sample <= v.First {
			sides.Above |= bit(over > reach) << (i & 31)
			sides.Below |= bit(under > reach) << (i & 31)
			if k.sample < sides.Oldest && max(over, under) > reach {
				sides.Oldest = k.sample
			}
		}
		if vouched && over < sides.Margin && under < sides.Margin {
			sides.Margin = max(over, under)
		}
	}
	return sides
}

func bit(set bool) uint32 {
	if set {
		return 1
	}
	return 0
}

// redraw must follow each change of a sensor's latest evidence, promise or step.
func (s *Store) redraw(index int32) {
	sensor := &s.Sensors[index]
	k := sketch{
		lo: -above(-sensor.Latest.Lo), hi: above(sensor.Latest.Hi), step: above(sensor.Step),
		promised: sensor.Promise.Live(), read: sensor.latestRead && !sensor.Carried(), sample: sensor.LatestSample,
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
