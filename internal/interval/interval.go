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
