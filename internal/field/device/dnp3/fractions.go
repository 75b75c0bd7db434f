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

var errUnsteady = errors.New("it moves too fast to tell whether its integer is its float; add type=float32, or type=int32 if the outstation scales its integers")

const (
	// From wholeFrom on a float has no fraction, and the integer has more digits.
	wholeFrom = 1 << 23
	// farApart is how many times further an integer must be from two floats than they are from each other, to show a scaling.
	farApart = 100
	// A float that agrees from largeFrom on shows that any scale is within 1% of 1.
	largeFrom = 100
	// A value can step away and back between two floats. So an integer that is not far off shows a scaling only this often in a row.
	// One that is far off is taken at once, but must come twice before the floats are given up.
	enoughDoubts = 3
)

// analog is what one connection has shown of a point with no type.
type analog struct {
	// onlyInteger says that it has no float, or one of another scale.
	onlyInteger bool
	// If agreed, the floats from low to high need no comparison.
	agreed    bool
	low, high float64
	// doubts counts the signs of a scaling since a float last agreed.
	doubts int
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

// compare remembers a float if the integer is that, cut short or rounded. Both may have been made from a double beside it.
func (a *analog) compare(p source.Static, float, integer number) {
	f := float.value
	isMadeFrom := func(towards float32) bool {
		v := float64(math.Nextafter32(float32(f), towards))
		return slices.Contains([]float64{math.Trunc(v), math.Floor(v), math.Round(v)}, integer.value)
	}
	if math.Abs(f) >= wholeFrom || !slices.ContainsFunc([]float32{-wholeFrom, wholeFrom}, isMadeFrom) {
		return
	}
	low, high := f, f
	if size := math.Abs(f); p.KeepsZero() && size >= largeFrom && !mayMeet(p, float) {
		high = max(size, min(2*size, wholeFrom-1))
		low = -high
	}
	if a.agreed {
		low, high = min(a.low, low), max(a.high, high)
	}
	*a = analog{agreed: true, low: low, high: high}
}

// trustsInteger reports whether an integer that agrees with neither of the floats around it has lost nothing.
func (a *analog) trustsInteger(before, integer, after number) bool {
	apart, moved := min(math.Abs(integer.value-before.value), math.Abs(integer.value-after.value)), math.Abs(after.value-before.value)
	size := math.Abs(after.value)
	farOff := false
	if apart > farApart*moved+size/wholeFrom {
		a.doubts, farOff = a.doubts+1, apart > size/4
		a.onlyInteger = a.doubts >= enoughDoubts || farOff && a.doubts > 1
	}
	a.onlyInteger = a.onlyInteger || !before.given && !after.given
	return a.onlyInteger || farOff || before.value == math.Trunc(before.value) && after.value == math.Trunc(after.value)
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
// and for the floats again that may have moved meanwhile. A slow line has no room to ask for all of them each time.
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
				if float := before.number(p, source.Float32); !mayMeet(p, float) {
					a.compare(p, float, integer)
				}
				return t.takeIfSettled(before, i)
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
	after, err := t.ask(t.narrowed(places, open), source.Float32)
	if err != nil {
		return nil, err
	}
	for _, i := range open {
		p, a := t.points[i], &t.analogs[i]
		first, integer, float := before.number(p, source.Float32), integers.number(p, source.Int32), after.number(p, source.Float32)
		if !mayMeet(p, float) || farApart*math.Abs(float.value-first.value) <= math.Abs(float.value) {
			a.compare(p, float, integer)
		}
		switch {
		case t.takeIfSettled(after, i):
		case a.trustsInteger(first, integer, float):
			t.take(integers, i, source.Int32)
		default:
			t.readings[i] = line.Unknown(errUnsteady)
		}
	}
	return refused, nil
}

// takeIfSettled takes a point from a reply of floats, unless its integer is needed. One that is marked as bad needs none.
func (t *turn) takeIfSettled(floats reply, i int) bool {
	p, a := t.points[i], &t.analogs[i]
	if !p.Untyped {
		return !t.take(floats, i, p.Form)
	}
	float := floats.number(p, source.Float32)
	if a.onlyInteger || !a.covers(float) && (!float.given || !math.IsNaN(float.value)) {
		return false
	}
	t.take(floats, i, source.Float32)
	t.readings[i].Step = p.Step() // The outstation may have made its float from an integer.
	return true
}
