package evidence

import (
	"math"

	"halden.example/bracket/internal/model/wire"
)

// sketch is a compact copy of a sensor's latest evidence, rounded outward.
type sketch struct {
	lo, hi, step float32
	// promised says that the sensor holds a promise, read that its latest evidence is a report, and vouched that it is a band.
	// carried is as Sensor.Carried.
	promised, read, vouched, carried bool
	sample                           int64
}

// Sides is where up to 32 sensors stand against a cut.
type Sides struct {
	// Above and Below have a bit for each sensor that is surely there. Only At can tell about the others.
	Above, Below uint32
	// Margin is how near to the cut any sensor is whose evidence rests on a vouch, or will. It is +Inf if there is none, and zero for one that straddles it.
	Margin float64
	// Step is the most that any of them moves in a sample.
	Step float32
	// Oldest is the oldest sample that placed a sensor, or NoSample.
	Oldest int64
}

// Outside joins the sides of a range's upper cut with those of its lower. Above is then outside the range, and Below inside.
func (upper Sides) Outside(lower Sides) Sides {
	return Sides{upper.Above | lower.Below, upper.Below & lower.Above, min(upper.Margin, lower.Margin), upper.Step, min(upper.Oldest, lower.Oldest)}
}

// Samples is those of a sample group that may be current at an instant.
type Samples struct {
	first, last, trusted int64
	// If the instant is earlier than its query, offset is that of its row.
	earlier bool
	offset  int32
}

// Samples takes a view that is known.
func (v *View) Samples() Samples {
	return Samples{first: v.First, last: v.Last, trusted: v.sampleGroup.trusted}
}

// Samples is for an instant at which only the row's sample can be current.
func (r Row) Samples() Samples {
	return Samples{first: r.Sample, last: r.Sample, trusted: int64(r.trusted)}
}

// Sides places most sensors, wherever the cut lies, without a visit to their cells or their states. Unless own is nil, it has a cut for each.
// It avoids branches on which side a sensor is, since those would be mispredicted.
func (s *Store) Sides(at Samples, sensors []int32, cut float64, own []float64) Sides {
	if at.earlier {
		return s.earlierSides(at, sensors, cut, own)
	}
	first, last, trusted := at.first, at.last, at.trusted
	var above, below, longestStep uint32
	margin, sketches, oldest, oldestUsed := uint64(math.MaxInt64), s.sketches, last-trusted, NoSample
	for i, sensor := range sensors {
		if i < len(own) {
			cut = own[i]
		}
		k := &sketches[sensor]
		over, under := float64(k.lo)-cut, cut-float64(k.hi)
		vouched := bit(!k.read)
		isAbove, isBelow := bit(over > 0), bit(under >= 0)
		// A sample group is vouched for as a whole, so this branch seldom differs from one sensor to the next.
		if k.sample != last || first != last {
			reach, known := 0.0, bit(oldest <= k.sample)&bit(k.sample <= first)
			if age := last - k.sample; age > 0 {
				reach, vouched = float64(k.step)*float64(age), bit(k.promised)
			}
			isAbove, isBelow = bit(over > reach)&known, bit(under >= reach)&known
		}
		if above, below = above|isAbove<<(i&31), below|isBelow<<(i&31); isAbove|isBelow != 0 {
			oldestUsed = min(oldestUsed, k.sample)
		}
		// The bits of floats that are not negative are in the order of their values.
		distance := uint64(max(int64(math.Float64bits(over)), int64(math.Float64bits(under)), 0))
		margin, longestStep = min(margin, distance|(uint64(vouched)-1)), max(longestStep, math.Float32bits(k.step))
	}
	return Sides{
		Above: above, Below: below, Oldest: oldestUsed, Step: math.Float32frombits(longestStep),
		Margin: math.Float64frombits(min(margin, math.Float64bits(math.Inf(1)))),
	}
}

func bit(set bool) uint32 {
	if set {
		return 1
	}
	return 0
}

func (s *Store) drawSketch(k *sketch, sensor *Sensor, index int32) {
	k.lo, k.hi, k.step, k.sample = -above(-sensor.Latest.Lo), above(sensor.Latest.Hi), above(sensor.Step), sensor.LatestSample
	k.promised, k.read, k.vouched, k.carried = sensor.Promise.Live(), sensor.latestRead && !sensor.Carried(), !sensor.latestRead, sensor.Carried()
	if sensor.latestSeq == 0 || !sensor.TrustsRate() && s.Layout.RequestOf(index) != nil {
		k.sample = -wire.Forever
	}
}

// above is the least float32 that is no less than v. A band that ends on a threshold must not reach past it.
func above(v float64) float32 {
	f := float32(v)
	if v < -math.MaxFloat32 {
		f = -math.MaxFloat32
	}
	// Half of all values need the next float, so a branch would be mispredicted. f has the sign of v, even if it is zero.
	bits := math.Float32bits(f)
	return math.Float32frombits(bits + bit(float64(f) < v)*(1-bits>>31*2))
}
