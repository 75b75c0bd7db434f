package wire

import (
	"cmp"
	"math"
	"slices"
)

// maxKnownMarks bounds the thresholds that a connection remembers. It starts again when it has so many.
const maxKnownMarks = 256

// knownMark is a threshold with the rate of its last mention. skips is how many known ones the next in that list passed over.
type knownMark struct {
	Mark
	skips int
}

// rateChanges is how the last few rates of a list differ from those of their thresholds' last mentions.
// Thresholds that had one rate for one sensor mostly share another for the next.
type rateChanges struct{ from, to [4]float32 }

func (r *rateChanges) expect(last float32) float32 {
	if i := slices.Index(r.from[:], last); i >= 0 {
		return r.to[i]
	}
	return last
}

func (r *rateChanges) note(from, to float32) {
	r.from, r.to = [...]float32{from, r.from[0], r.from[1], r.from[2]}, [...]float32{to, r.to[0], r.to[1], r.to[2]}
}

// marks codes a count's thresholds exactly. Most sensors are told of much the same ones, at much the same few rates.
// One that follows the same threshold as last time, at the expected rate, takes a bit.
func (c *Codec) marks(some bool, marks []Mark) []Mark {
	if len(c.knownMarks) >= maxKnownMarks {
		c.knownMarks = nil
	}
	var near decimals
	var rates rateChanges
	next, exponent := 0, int64(-3)
	return list(&c.coder, some, marks, func(m *Mark) {
		place := next
		if next > 0 {
			place += c.knownMarks[next-1].skips
		}
		if place < len(c.knownMarks) {
			last := &c.knownMarks[place]
			if expected := (Mark{last.At, rates.expect(last.Rate)}); c.bit(*m == expected) {
				*m, last.Mark, next = expected, expected, place+1
				return
			}
		}
		place, known := c.markAt(&m.At, next, &near)
		last := new(float32)
		if known {
			if next > 0 && place >= next {
				c.knownMarks[next-1].skips = place - next
			}
			last, next = &c.knownMarks[place].Rate, place+1
		}
		from, expected := *last, rates.expect(*last)
		switch i := slices.Index(rates.to[:], m.Rate); {
		case c.bit(m.Rate == expected):
			m.Rate, *last = expected, expected
			return
		case c.bit(i >= 0):
			*last = rates.to[c.bits(uint64(i), 2)]
		default:
			c.revised(m.Rate, last, coarseBits, &exponent)
		}
		m.Rate = *last
		rates.note(from, m.Rate)
	})
}

// markAt codes a threshold, by its place if that is known and no earlier than next. It remembers a new one if there is room.
func (c *Codec) markAt(at *float64, next int, near *decimals) (place int, known bool) {
	if place, known = c.findMark(*at); !c.bit(known && place >= next) {
		*at = c.threshold(*at, near)
		if place, known = c.findMark(*at); !known && len(c.knownMarks) < 2*maxKnownMarks {
			c.knownMarks, known = slices.Insert(c.knownMarks, place, knownMark{Mark: Mark{At: *at}}), true
		}
		return place, known
	}
	skipped := c.gamma(uint64(place - next))
	if skipped >= uint64(len(c.knownMarks)-next) {
		c.fail()
		return 0, false
	}
	*at = c.knownMarks[next+int(skipped)].At
	return next + int(skipped), true
}

func (c *Codec) findMark(at float64) (place int, known bool) {
	return slices.BinarySearchFunc(c.knownMarks, at, func(m knownMark, at float64) int { return cmp.Compare(m.At, at) })
}

// threshold allows for the cut of a comparison such as "< 5", which is the float below a short decimal.
func (c *coder) threshold(at float64, near *decimals) float64 {
	_, short := Places(at, 0)
	if above := math.Nextafter(at, math.Inf(1)); c.bit(!short && above > at) {
		return math.Nextafter(c.decimal(above, near), math.Inf(-1))
	}
	return c.decimal(at, near)
}
