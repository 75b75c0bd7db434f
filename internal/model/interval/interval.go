// Package interval is closed ranges of real numbers.
package interval

import "math"

//go:generate go tool msgp -file interval.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Interval

// Interval is the closed range [Lo, Hi].
type Interval struct{ Lo, Hi float64 }

// Point is the interval that holds only v.
func Point(v float64) Interval { return Interval{v, v} }

// Width is Hi - Lo.
func (a Interval) Width() float64 { return a.Hi - a.Lo }

// Mid is the centre.
func (a Interval) Mid() float64 { return a.Lo + (a.Hi-a.Lo)/2 }

// Contains is false for NaN.
func (a Interval) Contains(v float64) bool { return a.Lo <= v && v <= a.Hi }

// Hull is the smallest interval that holds both.
func (a Interval) Hull(b Interval) Interval { return Interval{min(a.Lo, b.Lo), max(a.Hi, b.Hi)} }

// Meet is the part that both share. It has Lo > Hi if they share none.
func (a Interval) Meet(b Interval) Interval { return Interval{max(a.Lo, b.Lo), min(a.Hi, b.Hi)} }

// Negate mirrors the interval about zero.
func (a Interval) Negate() Interval { return Interval{-a.Hi, -a.Lo} }

// Stretch is the smallest interval that also holds a reading. NaN stretches nothing, and nor does a number
// so large that it can only be garbage, and sums of which could overflow.
func (a Interval) Stretch(reading float64) Interval {
	if math.Abs(reading) <= math.MaxFloat32 {
		return a.Hull(Point(reading))
	}
	return a
}

// Widen moves each end outward by a distance. Floats stand for their shortest decimals, so 0.1 widened by 0.2 ends
// exactly at 0.3. Numbers with too many digits for that are rounded outward.
func (a Interval) Widen(by float64) Interval {
	if by == 0 {
		return a
	}
	return Interval{0 - addUp(-a.Lo, by), addUp(a.Hi, by)} // Negation would give -0.
}

func addUp(v, by float64) float64 {
	size := math.Abs(v) + by
	// No two decimals of up to 15 digits share a float.
	for scale := 1.0; scale <= 1e22 && size*scale < 1e15; scale *= 10 {
		if x, y := math.Round(v*scale), math.Round(by*scale); x/scale == v && y/scale == by {
			return (x + y) / scale
		}
	}
	return v + by + size*0x1p-51
}
