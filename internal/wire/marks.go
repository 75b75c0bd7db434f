package wire

import (
	"cmp"
	"math"
	"slices"
)

// maxKnownMarks bounds the thresholds that a connection remembers. It starts again when it has so many.
const maxKnownMarks = 256

// marks codes a count's thresholds exactly. Most sensors are told of much the same ones, at much the same few rates.
func (c *Codec) marks(some bool, marks []Mark) []Mark {
	if len(c.knownMarks) >= maxKnownMarks {
		c.knownMarks = nil
	}
	var near decimals
	var rates [4]float32
	next, exponent := 0, int64(-3)
	return list(&c.coder, some, marks, func(m *Mark) {
		place, known := c.findMark(m.At)
		if known = c.bit(known && place >= next); !known {
			m.At = c.threshold(m.At, &near)
			if place, known = c.findMark(m.At); !known && len(c.knownMarks) < 2*maxKnownMarks {
				c.knownMarks, known = slices.Insert(c.knownMarks, place, Mark{At: m.At}), true
			}
		} else if skipped := c.gamma(uint64(place - next)); skipped < uint64(len(c.knownMarks)-next) {
			place = next + int(skipped)
			m.At = c.knownMarks[place].At
		} else {
			c.fail()
			return
		}
		last := new(float32)
		if known {
			last, next = &c.knownMarks[place].Rate, place+1
		}
		// A rate is that of the threshold's last mention, or one of the last few in this list, or new.
		switch i := slices.Index(rates[:], m.Rate); {
		case c.bit(m.Rate == *last):
			m.Rate = *last
		case c.bit(i >= 0):
			m.Rate = rates[c.bits(uint64(i), 2)]
		default:
			m.Rate = c.estimate(m.Rate, &exponent)
		}
		if *last = m.Rate; !slices.Contains(rates[:], m.Rate) {
			rates = [...]float32{m.Rate, rates[0], rates[1], rates[2]}
		}
	})
}

func (c *Codec) findMark(at float64) (place int, known bool) {
	return slices.BinarySearchFunc(c.knownMarks, at, func(m Mark, at float64) int { return cmp.Compare(m.At, at) })
}

// threshold allows for the cut of a comparison such as "< 5", which is the float below a short decimal.
func (c *coder) threshold(at float64, near *decimals) float64 {
	_, short := Places(at, 0)
	if above := math.Nextafter(at, math.Inf(1)); c.bit(!short && above > at) {
		return math.Nextafter(c.decimal(above, near), math.Inf(-1))
	}
	return c.decimal(at, near)
}
