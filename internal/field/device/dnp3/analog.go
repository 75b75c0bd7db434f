package dnp3

import (
	"encoding/binary"
	"math"
	"slices"

	"halden.example/bracket/internal/model/inventory/source"
)

// An analog with no type means the outstation's integer, with any fraction that the integer drops.
// The float cannot simply be read in its place, since some outstations have none, and others scale only their integers.
// So a float is used only beside an integer that agrees with it, or between two floats that have agreed. No scaling can differ there
// by a whole count. With no offset they agree at 0 too, so a large float that agrees stands for all up to twice its size.
//
// No request gives both forms of one instant, so a value that moves can look like either kind. Nothing lasting rests on one comparison.

const (
	// From wholeFrom on a float has no fraction, and the integer has more digits.
	wholeFrom = 1 << 23
	// farApart is how many times further an integer must be from two floats than they are from each other, to show a scaling.
	farApart = 100
	// A float that agrees from largeFrom on shows that any scale is within 1% of 1.
	largeFrom = 100
	// A value can flicker in step with the requests. So integers that are not far off show a scaling only this often in a row.
	// Those that are far off are taken at once, but must come twice before the floats are given up.
	enoughDoubts = 3
	// enoughAgreements leaves out those at 0, where any scale agrees.
	enoughAgreements = 2
	// A value with fractions can be whole by chance, but hardly after each of so many moves.
	enoughMoves = 8
)

// analog is what a point with no type has shown.
type analog struct {
	// onlyInteger says that it has no float, or one of another scale. While it is sought, its float is left out of shared reads.
	onlyInteger, sought bool
	// hasFloat says that it has given a sound one, and hasFraction one that is not whole. moves counts their changes.
	hasFloat, hasFraction bool
	moves                 int
	// These are the last that it gave.
	float, integer number
	// If agreed, the floats from low to high need no comparison.
	agreed    bool
	low, high float64
	// doubts counts the signs of a scaling since a float was last taken, and agreements those of none since an integer was far off.
	doubts, agreements int
	// dropped counts the reviews that found its integer to be its float less a fraction, since one found it to be another number.
	dropped int
}

// number is a point as one reply gave it. Its value is NaN if it has none, or if its flags spoil it.
type number struct {
	given bool
	value float64
}

func (r reply) number(p source.Static, form source.Form) number {
	p.Form = form
	form, raw := r.points.find(p)
	switch {
	case raw == nil || r.errors&corruptSettings != 0 || checkFlags(raw[0]) != nil:
		return number{raw != nil, math.NaN()}
	case form == source.Int16:
		return number{true, float64(int16(binary.LittleEndian.Uint16(raw[1:])))}
	case form == source.Int32:
		return number{true, float64(int32(binary.LittleEndian.Uint32(raw[1:])))}
	}
	return number{true, float64(math.Float32frombits(binary.LittleEndian.Uint32(raw[1:])))}
}

// isMadeOf reports whether an integer is the float, cut short or rounded. Both may have been made from a double beside it.
func (n number) isMadeOf(float number) bool {
	return math.Abs(float.value) < wholeFrom && slices.ContainsFunc([]float32{-wholeFrom, wholeFrom}, func(towards float32) bool {
		v := float64(math.Nextafter32(float32(float.value), towards))
		return slices.Contains([]float64{math.Trunc(v), math.Floor(v), math.Round(v)}, n.value)
	})
}

func (n number) isWhole() bool { return n.value == math.Trunc(n.value) }

func (n number) isFarFrom(float number) bool {
	return math.Abs(n.value-float.value) > math.Abs(float.value)/4
}

// standsApart reports whether an integer is much further from two floats than they are from each other.
func (n number) standsApart(before, after number) bool {
	apart := min(math.Abs(n.value-before.value), math.Abs(n.value-after.value))
	return !n.isMadeOf(after) && apart > farApart*math.Abs(after.value-before.value)+math.Abs(after.value)/wholeFrom
}

// scalesOnlyIntegers reports whether nothing of this size shows what a scale is of. With scale=100, 0.9 beside the integer 0 may mean 90, or 0.9.
// A float is then used only if it is the integer itself.
func scalesOnlyIntegers(p source.Static, size float64) bool {
	return hasScaling(p) && size < largeFrom
}

func hasScaling(p source.Static) bool { return p.Step() != 1 || !p.KeepsZero() }

func (a *analog) note(form source.Form, n number) {
	if form == source.Int32 {
		a.integer = n
	} else if !math.IsNaN(n.value) {
		if n != a.float {
			a.moves++
		}
		a.hasFloat, a.hasFraction, a.float = true, a.hasFraction || !n.isWhole(), n
	}
}

// losesNothing reports whether its integer has every digit, even at a moment when no float was asked for.
func (a *analog) losesNothing() bool {
	return a.moves >= enoughMoves && !a.hasFraction || math.Abs(a.float.value) >= wholeFrom
}

func (a *analog) covers(p source.Static, float number) bool {
	return a.agreed && a.low <= float.value && float.value <= a.high && (float.isWhole() || !scalesOnlyIntegers(p, max(-a.low, a.high)))
}

// agrees counts a comparison, and reports whether its float may be used.
func (a *analog) agrees(p source.Static, float, integer number) bool {
	if !integer.isMadeOf(float) || scalesOnlyIntegers(p, math.Abs(float.value)) && float.value != integer.value {
		if integer.isFarFrom(float) && a.agreements < enoughAgreements {
			a.agreements = 0 // Or a jump away could be one agreement, and the jump back the other.
		}
		return false
	}
	if float.value != 0 {
		a.agreements++
	}
	if float.value == 0 && p.KeepsZero() || a.agreements >= enoughAgreements {
		a.remember(p, float.value)
	}
	return true
}

func (a *analog) remember(p source.Static, float float64) {
	low, high := float, float
	if size := math.Abs(float); p.KeepsZero() && size >= largeFrom {
		high = max(size, min(2*size, wholeFrom-1))
		low = -high
	}
	if a.agreed {
		low, high = min(a.low, low), max(a.high, high)
	}
	a.agreed, a.low, a.high = true, low, high
}

// showsScaling counts a comparison in which two integers stood apart from the floats, and reports whether they may be used.
func (a *analog) showsScaling(float, integer number) bool {
	farOff := integer.isFarFrom(float)
	a.doubts++
	a.onlyInteger = a.doubts >= enoughDoubts || farOff && a.doubts > 1
	return a.onlyInteger || farOff
}

// keepsDroppingAFraction counts a review of a point that seemed scaled. Any scale gives the integer 0, and noise can give any by chance.
func (a *analog) keepsDroppingAFraction(p source.Static, float number) bool {
	if !a.integer.isMadeOf(float) {
		a.dropped = 0
	} else if a.integer.value != 0 && !float.isWhole() && !scalesOnlyIntegers(p, math.Abs(float.value)) {
		a.dropped++
	}
	return a.dropped >= enoughDoubts
}
