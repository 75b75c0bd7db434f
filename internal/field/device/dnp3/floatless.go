package dnp3

import (
	"errors"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// For the sake of one point with no float, an outstation may refuse a whole read of floats, cut it short or give it as integers.
// So what a shared reply lacks shows nothing. A point has no float only if it was asked for alone and has given none, and until then it is unknown.
// That takes a request for each such point, on each connection, since the next may lead to other settings.

var errSeeking = errors.New("it is not yet known whether it has a float; add type to spare that search")

// seekFloatless takes points that have integers, and leaves unknown those that it has no time for.
func (t *turn) seekFloatless(places []int, floats reply) error {
	if t.seekUntil.IsZero() {
		t.seekUntil = time.Now().Add(t.seekFor)
	}
	lacking := func(places []int, r reply) []int {
		return without(places, func(i int) bool {
			t.analogs[i].sought = !r.number(t.points[i], source.Float32).given
			return !t.analogs[i].sought
		})
	}
	places = lacking(places, floats)
	// The requests grow while floats are given, so a few points that lack them are soon found among many.
	for size, hasTime := 1, true; len(places) > 0 && hasTime; hasTime = time.Now().Before(t.seekUntil) {
		size = min(size, len(places))
		r, err := t.askSome(places[:size], source.Float32)
		if err != nil {
			return err
		} else if r.mayBeOld || r.errors&(corruptSettings|alreadyExecuting) != 0 {
			break
		}
		left := lacking(places[:size], r)
		places = append(left, places[size:]...)
		switch {
		case len(left) == 0:
			size *= 2
		case size > 1:
			size /= 2
		case t.analogs[places[0]].hasFloat:
			t.readings[places[0]], places = line.Unknown(errSeeking), places[1:]
		default:
			t.analogs[places[0]], places = analog{onlyInteger: true}, places[1:]
		}
	}
	for _, i := range places {
		t.readings[i] = line.Unknown(errSeeking)
	}
	return nil
}
