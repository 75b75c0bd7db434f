package dnp3

import (
	"errors"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// A busy spell can look like a point with no float, and a flicker like one with a scaled integer, for any number of requests.
// So no such verdict is final. A turn ends by asking one of those points for its float again, alone, and they take that in rotation.

// reviewTime is how much longer that makes the average turn, once the gaps between reviews have grown. A slow line has no room for one in each.
const reviewTime = 2 * time.Millisecond

var errReviewed = errors.New("it was read as an integer, but may have a float after all; add type")

// reviews says which point is next, and when. The gap is in turns, of which skip are left.
type reviews struct{ next, gap, skip int }

// dueForReview returns a place, or false if this turn has no review.
func (q *request) dueForReview() (int, bool) {
	if q.reviews.skip > 0 {
		q.reviews.skip--
		return 0, false
	}
	for k := range q.analogs {
		if i := (q.reviews.next + k) % len(q.analogs); q.analogs[i].onlyInteger {
			return i, true
		}
	}
	return 0, false
}

// review follows the turn's reads. A point whose verdict falls is unknown in this turn, and is then compared as on a new connection.
func (t *turn) review(i int) error {
	p, a, hadFloat := t.points[i], &t.analogs[i], t.analogs[i].hasFloat
	r, err := t.ask([]int{i}, source.Float32)
	gap := min(2*t.reviews.gap+1, int(r.takes/reviewTime))
	if t.reviews = (reviews{i + 1, gap, gap}); err != nil {
		return err
	}
	switch {
	case hadFloat && a.keepsDroppingAFraction(p, r.number(p, source.Float32)):
		t.reopen(i)
	case !hadFloat && a.hasFloat:
		// What refused its float may have refused the others'.
		for other, b := range t.analogs {
			if other == i || b.onlyInteger && !b.hasFloat {
				t.reopen(other)
			}
		}
	}
	return nil
}

func (t *turn) reopen(i int) {
	t.analogs[i], t.readings[i], t.reviews = analog{hasFloat: t.analogs[i].hasFloat}, line.Unknown(errReviewed), reviews{}
}
