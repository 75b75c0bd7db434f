package evidence

import "math"

// A count about an earlier instant needs only the side that each sensor is on. Later evidence stretches an interval only as far as
// the sensor's sketch and its cells in between, so a sensor for which all those are on one side needs no visit to its state.
//
// This holds only while no sensor of the sample group is in trouble, and its station is not silent.

// AtStill is the row's sample for a view with that use. No rate stands in for it.
func (r Row) AtStill() Samples {
	return Samples{first: r.Sample, last: r.Sample, earlier: true, offset: r.offset}
}

// Earlier is the row's sample for a view with that use. present is of the same sample group, when the reply is made.
// A rate stands in only while it would for the present sample, so the sides last until that ends.
func (r Row) Earlier(present *View) Samples {
	at := r.AtStill()
	if present.Known && present.Last-present.First <= 1 && present.First >= r.Sample {
		at.trusted = max(0, int64(r.trusted)-(present.Last-r.Sample))
	}
	return at
}

// earlierSides gives a Margin of zero if any sensor that it places rests on a vouch.
func (s *Store) earlierSides(at Samples, sensors []int32, cut float64, own []float64) Sides {
	sides, vouched := Sides{Margin: math.Inf(1), Oldest: NoSample}, uint32(0)
	for i, sensor := range sensors {
		if i < len(own) {
			cut = own[i]
		}
		k, c := &s.sketches[sensor], &s.cells[at.offset+sensor]
		over, under, reach := float64(k.lo)-cut, cut-float64(k.hi), 0.0
		isAbove, isBelow := bit(c.Lo > cut), bit(c.Hi <= cut)
		if age := at.last - k.sample; age > at.trusted || age <= 0 && !c.holds(at.last) {
			continue
		} else if age > 0 {
			reach, isAbove, isBelow = float64(k.step)*float64(age), 1, 1
		} else if age < -1 {
			since := s.between(&s.sampleGroups[s.briefs[sensor].SampleGroup], sensor, at.last, k.sample)
			isAbove, isBelow = isAbove&bit(since.Lo > cut), isBelow&bit(since.Hi <= cut)
		}
		isAbove, isBelow = isAbove&bit(over > reach), isBelow&bit(under >= reach)
		if sides.Above, sides.Below = sides.Above|isAbove<<(i&31), sides.Below|isBelow<<(i&31); isAbove|isBelow != 0 {
			sides.Oldest, vouched = min(sides.Oldest, k.sample, at.last), vouched|c.mark&1|bit(k.carried)
		}
	}
	if vouched != 0 {
		sides.Margin = 0
	}
	return sides
}
