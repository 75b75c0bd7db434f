package dnp3

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// An analog with no type means the outstation's integer, with any fraction that the integer drops.
// The float cannot simply be read in its place, since some outstations have none, and others scale only their integers.
// So a float is used only between two that have agreed with the integer. No scaling can differ there by a whole count.
// With no offset they agree at 0 too, so one large float that agrees stands for all up to twice its size.
//
// No request gives both forms of one instant, so a value that moves can look like either kind. Nothing rests on one reply, therefore:
// floats are trusted once two have agreed, and an integer is taken for a scaled one only if the next is as far from the floats.

var errUnsteady = errors.New("it moves too fast to tell whether its integer is its float; add type=float32, or type=int32 if the outstation scales its integers")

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
)

// analog is what one connection has shown of a point with no type.
type analog struct {
	// onlyInteger says that it has no float, or one of another scale.
	onlyInteger bool
	// If agreed, the floats from low to high need no comparison.
	agreed    bool
	low, high float64
	// doubts counts the signs of a scaling since a float was last taken, and agreements those of none since an integer was far off.
	doubts, agreements int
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

func (a *analog) covers(float number) bool {
	return a.agreed && a.low <= float.value && float.value <= a.high
}

// mayMeet reports whether mere noise could make a float agree with an integer that is scaled as the source says.
func mayMeet(p source.Static, float number) bool {
	scale := p.Step()
	return scale != 1 && (math.Abs(float.value) < largeFrom || 0.5 < scale && scale < 2)
}

func isFarOff(integer, float number) bool {
	return math.Abs(integer.value-float.value) > math.Abs(float.value)/4
}

// isMadeOf reports whether an integer is the float, cut short or rounded. Both may have been made from a double beside it.
func (n number) isMadeOf(float number) bool {
	return math.Abs(float.value) < wholeFrom && slices.ContainsFunc([]float32{-wholeFrom, wholeFrom}, func(towards float32) bool {
		v := float64(math.Nextafter32(float32(float.value), towards))
		return slices.Contains([]float64{math.Trunc(v), math.Floor(v), math.Round(v)}, n.value)
	})
}

func (a *analog) trustsFloats() bool { return a.agreements >= enoughAgreements }

// noteMismatch keeps a jump away from counting as one agreement, and the jump back as the other.
func (a *analog) noteMismatch(float, integer number) {
	if isFarOff(integer, float) && !a.trustsFloats() {
		a.agreements = 0
	}
}

// agrees counts a comparison.
func (a *analog) agrees(p source.Static, float, integer number) bool {
	if !integer.isMadeOf(float) {
		a.noteMismatch(float, integer)
		return false
	}
	if float.value != 0 {
		a.agreements++
	}
	if float.value == 0 || a.trustsFloats() {
		a.remember(p, float)
	}
	return true
}

func (a *analog) remember(p source.Static, float number) {
	low, high := float.value, float.value
	if size := math.Abs(float.value); p.KeepsZero() && size >= largeFrom && !mayMeet(p, float) {
		high = max(size, min(2*size, wholeFrom-1))
		low = -high
	}
	if a.agreed {
		low, high = min(a.low, low), max(a.high, high)
	}
	a.agreed, a.low, a.high = true, low, high
}

// floats is the two around an integer.
type floats struct{ before, after number }

func (f floats) moved() float64 { return math.Abs(f.after.value - f.before.value) }

// standApartFrom reports whether an integer is much further from them than they are from each other.
func (f floats) standApartFrom(integer number) bool {
	apart := min(math.Abs(integer.value-f.before.value), math.Abs(integer.value-f.after.value))
	return apart > farApart*f.moved()+math.Abs(f.after.value)/wholeFrom
}

// allowAgreement rules out noise, where that could bring one about. It takes the integer that was read between them.
func (f floats) allowAgreement(p source.Static, first number) bool {
	return !mayMeet(p, f.after) || farApart*f.moved() <= math.Abs(f.after.value) && first.isMadeOf(f.after)
}

// needsSecond reports whether an integer points to a scaling, or to none where chance could do that.
func (a *analog) needsSecond(p source.Static, f floats, first number) bool {
	if first.isMadeOf(f.after) {
		return mayMeet(p, f.after) && !a.trustsFloats() && f.allowAgreement(p, first)
	}
	return f.standApartFrom(first)
}

// trustsInteger reports whether the last integer of a comparison that brought no agreement has lost nothing.
func (a *analog) trustsInteger(f floats, first, integer number) bool {
	a.noteMismatch(f.after, integer)
	farOff := false
	if f.standApartFrom(first) && f.standApartFrom(integer) && !first.isMadeOf(f.after) && !integer.isMadeOf(f.after) {
		a.doubts, farOff = a.doubts+1, isFarOff(integer, f.after)
		a.onlyInteger = a.doubts >= enoughDoubts || farOff && a.doubts > 1
	}
	a.onlyInteger = a.onlyInteger || !f.before.given && !f.after.given
	return a.onlyInteger || farOff || f.before.value == math.Trunc(f.before.value) && f.after.value == math.Trunc(f.after.value)
}

// narrowed gives some of the places, unless one request cannot name those apart from the rest.
func (t *turn) narrowed(places, some []int) []int {
	ranges := 0
	for k, i := range some {
		if k == 0 || !t.points[i].Adjoins(t.points[some[k-1]]) {
			ranges++
		}
	}
	if ranges > source.RangesPerRequest {
		return places
	}
	return some
}

// readUntyped is read for places of which some may have floats. It asks for those as floats, then for the integers that are needed,
// for the floats again that may have moved meanwhile, and for some integers again. A slow line has no room to ask for all of them each time.
func (t *turn) readUntyped(places []int) (refused []int, err error) {
	mayBeFloats := slices.DeleteFunc(slices.Clone(places), func(i int) bool { return t.analogs[i].onlyInteger })
	before, err := t.ask(t.narrowed(places, mayBeFloats), source.Float32)
	if err != nil {
		return nil, err
	}
	open := slices.DeleteFunc(slices.Clone(places), func(i int) bool { return t.takeIfSettled(before, i) })
	if len(open) == 0 {
		return nil, nil
	}
	integers, err := t.ask(t.narrowed(places, open), source.Int32)
	if err != nil {
		return nil, err
	}
	open = slices.DeleteFunc(open, func(i int) bool {
		p, a := t.points[i], &t.analogs[i]
		if p.Untyped && !a.onlyInteger {
			if integer := integers.number(p, source.Int32); !math.IsNaN(integer.value) {
				float := before.number(p, source.Float32)
				return !mayMeet(p, float) && a.agrees(p, float, integer) && t.takeFloat(before, i)
			}
		}
		if t.take(integers, i, p.Form) {
			refused = append(refused, i)
		}
		return true
	})
	if len(open) == 0 {
		return refused, nil
	}
	return refused, t.settle(places, open, before, integers)
}

// settle takes the points whose first float and integer did not agree.
func (t *turn) settle(places, open []int, before, integers reply) error {
	after, err := t.ask(t.narrowed(places, open), source.Float32)
	if err != nil {
		return err
	}
	around := func(i int) floats {
		return floats{before.number(t.points[i], source.Float32), after.number(t.points[i], source.Float32)}
	}
	open = slices.DeleteFunc(open, func(i int) bool { return t.takeIfSettled(after, i) })
	doubted := slices.DeleteFunc(slices.Clone(open), func(i int) bool {
		return !t.analogs[i].needsSecond(t.points[i], around(i), integers.number(t.points[i], source.Int32))
	})
	seconds := integers
	if len(doubted) > 0 {
		if seconds, err = t.ask(t.narrowed(places, doubted), source.Int32); err != nil {
			return err
		}
	}
	for _, i := range open {
		p, a, f, last := t.points[i], &t.analogs[i], around(i), integers
		if slices.Contains(doubted, i) {
			last = seconds
		}
		first, integer := integers.number(p, source.Int32), last.number(p, source.Int32)
		switch {
		case f.allowAgreement(p, first) && a.agrees(p, f.after, integer):
			t.takeFloat(after, i)
		case a.trustsInteger(f, first, integer):
			t.take(last, i, source.Int32)
		default:
			t.readings[i] = line.Unknown(errUnsteady)
		}
	}
	return nil
}

// takeIfSettled takes a point from a reply of floats, unless its integer is needed. One that is marked as bad needs none.
func (t *turn) takeIfSettled(r reply, i int) bool {
	p, a := t.points[i], &t.analogs[i]
	if !p.Untyped {
		return !t.take(r, i, p.Form)
	}
	float := r.number(p, source.Float32)
	return !a.onlyInteger && (a.covers(float) || float.given && math.IsNaN(float.value)) && t.takeFloat(r, i)
}

func (t *turn) takeFloat(r reply, i int) (taken bool) {
	t.take(r, i, source.Float32)
	t.readings[i].Step, t.analogs[i].doubts = t.points[i].Step(), 0 // The outstation may have made its float from an integer.
	return true
}
