package wire

import (
	"math"
	"slices"
)

// maxKnownExtremes bounds the extremes that a connection remembers. It forgets the one that has been unused for longest.
const maxKnownExtremes = 255

// extremes codes what mins and maxes need, exactly. All the members of a question are told the same, until its cut moves.
func (c *Codec) extremes(some bool, extremes []Extreme, size, chance *int64) []Extreme {
	var near, accuracy decimals
	return list(&c.coder, some, extremes, func(e *Extreme) {
		place := 0
		if !c.reading {
			place = slices.Index(c.knownExtremes, *e)
		}
		if !c.bit(place >= 0) {
			e.Max, e.Vacant = c.bit(e.Max), c.bit(e.Vacant)
			if c.bit(math.IsInf(e.Cut, -1)) {
				e.Cut = math.Inf(-1)
			} else {
				e.Cut = c.decimal(e.Cut, &near)
			}
			e.Accuracy, e.Rate, e.Volatility = c.decimal(e.Accuracy, &accuracy), c.estimate(e.Rate, chance), c.estimate(e.Volatility, size)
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
