package dnp3

import (
	"errors"
	"maps"
	"math"
	"slices"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

var (
	errUnsteady  = errors.New("it moves too fast to tell whether its integer is its float; add type=float32, or type=int32 if the outstation scales its integers")
	errAmbiguous = errors.New("its scale may be that of its float or of its integer; add type=float32, or type=int32 if the outstation scales its integers")
)

// askSome is ask for places that may be too scattered for one request.
func (t *turn) askSome(places []int, untyped source.Form) (all reply, err error) {
	for first, ranges, k := 0, 0, 1; k <= len(places); k++ {
		if k < len(places) && t.points[places[k]].Adjoins(t.points[places[k-1]]) {
			continue
		}
		if ranges++; k < len(places) && ranges < source.RangesPerRequest {
			continue
		}
		r, err := t.ask(places[first:k], untyped)
		if err != nil {
			return all, err
		}
		if first == 0 {
			all = r
		} else {
			maps.Copy(all.points, r.points)
			all.errors, all.takes = all.errors|r.errors, all.takes+r.takes
		}
		first, ranges = k, 0
	}
	return all, nil
}

func without(places []int, leave func(i int) bool) []int {
	return slices.DeleteFunc(slices.Clone(places), leave)
}

// readUntyped is read for places of which some may have floats. It asks for floats, integers, floats and integers again.
// Each request names only the points that are still in doubt, since a slow line has no room for more.
func (t *turn) readUntyped(places []int) (refused []int, err error) {
	before, err := t.askSome(without(places, func(i int) bool { return t.analogs[i].onlyInteger || t.analogs[i].sought }), source.Float32)
	if err != nil {
		return nil, err
	}
	open := without(places, func(i int) bool { return t.takeIfSettled(before, i) })
	integers, err := t.askSome(open, source.Int32)
	if err != nil {
		return nil, err
	}
	open = without(open, func(i int) bool {
		p, a := t.points[i], &t.analogs[i]
		float, integer := before.number(p, source.Float32), integers.number(p, source.Int32)
		if p.Untyped && !a.onlyInteger && integer.given {
			if !math.IsNaN(integer.value) || !float.given && a.hasFloat {
				return a.agrees(p, float, integer) && t.takeFloat(before, i)
			}
			// One that is marked as bad may have no float to give yet. So its search waits, and meanwhile it spoils no other's.
			a.sought = !float.given
		}
		if t.take(integers, i, p.Form) {
			refused = append(refused, i)
		}
		return true
	})
	if err := t.seekFloatless(open, before); err != nil {
		return nil, err
	}
	open = without(open, func(i int) bool {
		return t.analogs[i].sought || t.analogs[i].onlyInteger && !t.take(integers, i, source.Int32)
	})
	return refused, t.settle(open, before, integers)
}

// settle takes the points whose first float and integer did not agree.
func (t *turn) settle(open []int, before, integers reply) error {
	after, err := t.askSome(open, source.Float32)
	if err != nil {
		return err
	}
	judge := func(i int, isLast bool) (settled bool) {
		p, a := t.points[i], &t.analogs[i]
		first, integer, float := before.number(p, source.Float32), integers.number(p, source.Int32), after.number(p, source.Float32)
		switch apart, whole := integer.standsApart(first, float), first.isWhole() && float.isWhole(); {
		case t.takeIfSettled(after, i) || a.agrees(p, float, integer) && t.takeFloat(after, i):
		case apart && !isLast:
			return false
		case first == float && integer.isMadeOf(float): // Even a whole float may be the truth, as 57 is of 56.99999999.
			t.readings[i] = line.Unknown(errAmbiguous)
		case apart && (a.showsScaling(float, integer) || whole) || whole && a.losesNothing():
			t.take(integers, i, source.Int32)
		case !float.given:
			t.readings[i] = line.Unknown(errRefused)
		case integer.isMadeOf(float):
			t.readings[i] = line.Unknown(errAmbiguous)
		default:
			t.readings[i] = line.Unknown(errUnsteady)
		}
		return true
	}
	open = without(open, func(i int) bool { return judge(i, false) })
	if integers, err = t.askSome(open, source.Int32); err != nil {
		return err
	}
	for _, i := range open {
		judge(i, true)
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
	return !a.onlyInteger && (a.covers(p, float) || float.given && math.IsNaN(float.value)) && t.takeFloat(r, i)
}

func (t *turn) takeFloat(r reply, i int) (taken bool) {
	t.take(r, i, source.Float32)
	t.readings[i].Step, t.analogs[i].doubts = t.points[i].Step(), 0 // The outstation may have made its float from an integer.
	return true
}
