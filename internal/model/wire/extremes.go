package wire

import (
	"math"
	"slices"
)

// maxKnownExtremes bounds the extremes that a connection remembers. It forgets the one that has been unused for longest.
const maxKnownExtremes = 255

// extremes codes what mins and maxes need, exactly. All the members of a question are told the same, until its cut moves.
func (c *Codec) extremes(some bool, extremes []Extreme, size, chance *int64) []Extreme {
	return list(&c.coder, some, extremes, func(e *Extreme) {
		place := 0
		if !c.reading {
			place = slices.Index(c.knownExtremes, *e)
		}
		if !c.bit(place >= 0) {
			c.newExtreme(e, size, chance)
			if len(c.knownExtremes) < maxKnownExtremes {
				c.knownExtremes = append(c.knownExtremes, *e)
			}
			place = len(c.knownExtremes) - 1
		} else if named := c.sized(uint64(place)); named < uint64(len(c.knownExtremes)) {
			place, *e = int(named), c.knownExtremes[named]
		} else {
			c.fail()
			return
		}
		copy(c.knownExtremes[1:], c.knownExtremes[:place])
		c.knownExtremes[0] = *e
	})
}

// newExtreme codes one against the known one of that kind and accuracy whose cut is nearest, which is likely its forerunner.
func (c *Codec) newExtreme(e *Extreme, size, chance *int64) {
	const searched = 64
	recent, place, distance := c.knownExtremes[:min(searched, len(c.knownExtremes))], -1, math.Inf(1)
	for i := 0; i < len(recent) && !c.reading; i++ {
		if k := &recent[i]; k.Max == e.Max && k.Accuracy == e.Accuracy && math.Abs(k.Cut-e.Cut) < distance {
			place, distance = i, math.Abs(k.Cut-e.Cut)
		}
	}
	var like Extreme
	var near decimals
	if !c.bit(place >= 0) {
		e.Max, e.Accuracy = c.bit(e.Max), c.decimal(e.Accuracy, new(decimals))
	} else if named := c.sized(uint64(place)); named < uint64(len(recent)) {
		like = recent[named]
		e.Max, e.Accuracy = like.Max, like.Accuracy
		if places, short := Places(like.Cut, 0); short {
			near.places = places
			near.units, _ = Scaled(like.Cut, places)
		}
	} else {
		c.fail()
	}
	if e.Vacant = c.bit(e.Vacant); c.bit(math.IsInf(e.Cut, -1)) {
		e.Cut = math.Inf(-1)
	} else {
		e.Cut = c.decimal(e.Cut, &near)
	}
	e.Rate, e.Volatility = c.revised(e.Rate, &like.Rate, coarseBits, chance), c.revised(e.Volatility, &like.Volatility, coarseBits, size)
}
