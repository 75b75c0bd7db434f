package wire

import (
	"math"
	"math/bits"
	"strconv"
)

const (
	// A change that would need longestRun ones in its Rice code is written out instead.
	longestRun = 12
	// maxRemembered bounds the sensors whose last readings a link keeps.
	maxRemembered = 1 << 21
)

// form is a way to write a reading as a whole number: up to mostPlaces, as a decimal with that many places.
type form uint8

const (
	mostPlaces form = iota + 15
	// single is the bits of the float32 whose shortest decimal the reading is, and double those of the reading itself.
	single
	double
	formBits = 5
)

// readingState predicts a sensor's next reading: it is the last, moved by a number of steps that is near to usual.
type readingState struct {
	last int64
	// step divides every change so far, which finds the scale of a register. usual is four times the mean of the coded ones.
	step, usual uint64
	form        form
}

func (c *Codec) row(row *Row, s *stationState) {
	row.Sample = c.delta(row.Sample, &s.sample)
	next := uint16(0)
	row.Readings = list(&c.coder, true, row.Readings, func(r *Reading) {
		r.Sensor = c.after(r.Sensor, &next)
		state := &readingState{}
		if more := max(0, int(r.Sensor)+1-len(s.readings)); c.remembered+more <= maxRemembered {
			s.readings, c.remembered = append(s.readings, make([]readingState, more)...), c.remembered+more
			state = &s.readings[r.Sensor]
		}
		r.Value = c.value(r.Value, state)
	})
}

// value codes a reading exactly, in about two bits more than the logarithm of its usual change.
func (c *coder) value(v float64, s *readingState) float64 {
	low, code, run := bits.Len64(s.usual/8), uint64(0), longestRun
	if whole, exact := s.form.whole(v); exact && !c.reading {
		steps := (whole - s.last) / max(1, int64(s.step))
		if code = zigzag(steps); s.last+steps*int64(s.step) == whole {
			run = int(min(code>>low, longestRun))
		}
	}
	if run = c.unary(run, longestRun); run < longestRun {
		code = uint64(run)<<low | c.bits(code, low)
		s.last += unzigzag(code) * int64(s.step)
	} else {
		code = c.rewrite(v, s)
	}
	s.usual += min(code, 1<<60) - (s.usual+3)/4
	return s.form.value(s.last)
}

// rewrite codes a reading that its state could not predict, and returns what its change would now be coded as.
func (c *coder) rewrite(v float64, s *readingState) (code uint64) {
	f := form(c.bits(uint64(formFor(v, s.form)), formBits))
	if f > double {
		c.fail()
		return 0
	}
	whole, _ := f.whole(v)
	if f != s.form || *s == (readingState{}) {
		*s = readingState{form: f, last: unzigzag(c.gamma(zigzag(whole)))}
		return 0
	}
	change, wasStill := unzigzag(c.gamma(zigzag(whole-s.last))), s.step == 0
	s.last, s.step = s.last+change, gcd(s.step, magnitude(change))
	if code = zigzag(change / max(1, int64(s.step))); wasStill {
		s.usual = 3 * min(code, 1<<60)
	}
	return code
}

// formFor keeps the form in use if it can, and otherwise takes the shortest.
func formFor(v float64, last form) form {
	if _, exact := last.whole(v); exact {
		return last
	}
	_, isSingle := single.whole(v)
	for places := range mostPlaces + 1 {
		// Any float32 is some decimal, but one of more than six digits is seldom that by chance.
		if whole, exact := places.whole(v); exact && (magnitude(whole) < 1e6 || !isSingle) {
			return places
		}
	}
	if isSingle {
		return single
	}
	return double
}

func (f form) whole(v float64) (whole int64, exact bool) {
	switch f {
	case double:
		whole = int64(math.Float64bits(v))
	case single:
		whole = int64(math.Float32bits(float32(v)))
	default:
		whole = int64(max(-1<<53, min(math.Round(v*math.Pow10(int(f))), 1<<53)))
	}
	return whole, f == double || f.value(whole) == v
}

func (f form) value(whole int64) float64 {
	switch f {
	case double:
		return math.Float64frombits(uint64(whole))
	case single:
		v, _ := strconv.ParseFloat(strconv.FormatFloat(float64(math.Float32frombits(uint32(whole))), 'g', -1, 32), 64)
		return v
	default:
		return float64(whole) / math.Pow10(int(f))
	}
}
