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

var errUnsteady = errors.New("it moves too fast to tell whether its integer is its float; add type=float32, or type=int32 if the outstation scales its integers")

const (
	// From wholeFrom on a float has no fraction, and the integer has more digits.
	wholeFrom = 1 << 23
	// farApart is how many times further an integer must be from two floats than they are from each other, to show a scaling.
	farApart = 100
)

// analog is what one connection has shown of a point with no type.
type analog struct {
	// onlyInteger says that it has no float, or one of another scale.
	onlyInteger bool
	// If agreed, the floats low and high have each been seen with their integers.
	agreed    bool
	low, high float64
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

// compare remembers a float if the integer is that, cut short or rounded.
func (a *analog) compare(float, integer number) {
	f := float.value
	if math.Abs(f) >= wholeFrom || !slices.Contains([]float64{math.Trunc(f), math.Floor(f), math.Round(f), math.RoundToEven(f)}, integer.value) {
		return
	}
	if !a.agreed {
		a.agreed, a.low, a.high = true, f, f
	}
	a.low, a.high = min(a.low, f), max(a.high, f)
}

// trustsInteger reports whether an integer that agrees with neither of the floats around it has lost nothing.
func (a *analog) trustsInteger(before, integer, after number) bool {
	apart, moved := min(math.Abs(integer.value-before.value), math.Abs(integer.value-after.value)), math.Abs(after.value-before.value)
	if !before.given && !after.given || apart > farApart*moved+math.Abs(after.value)/wholeFrom {
		*a = analog{onlyInteger: true}
	}
	return a.onlyInteger || before.value == math.Trunc(before.value) && after.value == math.Trunc(after.value)
}

// readUntyped is read for places of which some may have floats. Each request asks for all those with no type in one form,
// which keeps their ranges whole: as floats, then as integers if any needs that, and as floats again if any may have moved meanwhile.
func (t *turn) readUntyped(places []int) (refused []int, err error) {
	before, err := t.ask(places, source.Float32)
	if err != nil {
		return nil, err
	}
	open := slices.DeleteFunc(slices.Clone(places), func(i int) bool { return t.takeIfSettled(before, i) })
	if len(open) == 0 {
		return nil, nil
	}
	integers, err := t.ask(places, source.Int32)
	if err != nil {
		return nil, err
	}
	open = slices.DeleteFunc(open, func(i int) bool {
		p, a := t.points[i], &t.analogs[i]
		if p.Untyped && !a.onlyInteger {
			if integer := integers.number(p, source.Int32); !math.IsNaN(integer.value) {
				a.compare(before.number(p, source.Float32), integer)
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
	after, err := t.ask(places, source.Float32)
	if err != nil {
		return nil, err
	}
	for _, i := range open {
		p, a := t.points[i], &t.analogs[i]
		integer, float := integers.number(p, source.Int32), after.number(p, source.Float32)
		switch a.compare(float, integer); {
		case t.takeIfSettled(after, i):
		case a.trustsInteger(before.number(p, source.Float32), integer, float):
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
