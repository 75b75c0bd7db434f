package dnp3

import (
	"errors"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// An outstation may refuse a whole range, a whole read or the rest of one, for one point that it lacks.
// Such points are found by halving, and are then left out and tried apart.

const (
	// mostReads bounds one turn. The next goes on where it stopped.
	mostReads = 40
	// retryEvery is how often the points that are left out are tried again.
	retryEvery = 5 * time.Second
)

var (
	errNoPoint  = errors.New("the outstation has no such point, or cannot give it as that type")
	errRefused  = errors.New("the outstation refuses some of the points that are read with it, which are being sought")
	errSettings = errors.New("the outstation says that its configuration is corrupt")
)

// request is the points of one association that are read together, in order.
type request struct {
	points []source.Static
	// leftOut has their places in points, with the next to be tried alone first.
	leftOut   []int
	retriedAt time.Time
	// analogs has a place for each point. It and reviews hold only for the connection learntOn. The next may lead to other settings.
	analogs  []analog
	reviews  reviews
	learntOn *connection
}

// reconnected forgets every verdict. How the floats have moved is kept, since a connection may be too short to show it.
func (q *request) reconnected() {
	q.reviews = reviews{}
	for i, a := range q.analogs {
		q.analogs[i] = analog{hasFraction: a.hasFraction, moves: a.moves, float: a.float}
	}
}

// turn is one reading of a request.
type turn struct {
	*request
	// exchange reads some of its points.
	exchange func([]source.Static) (reply, error)
	readings []line.Reading
	reads    int
	// It seeks points with no float for seekFor, which ends at seekUntil.
	seekFor   time.Duration
	seekUntil time.Time
}

func (t *turn) readAll() error {
	var usual []int
	for i := range t.points {
		if slices.Contains(t.leftOut, i) {
			t.readings[i] = line.Unknown(errNoPoint)
		} else {
			usual = append(usual, i)
		}
	}
	retries := len(t.leftOut) > 0 && (len(usual) == 0 || time.Since(t.retriedAt) >= retryEvery)
	reviewed, reviews := t.dueForReview()
	err := t.seek(usual, true)
	if err == nil && retries {
		err = t.retry()
	}
	if err == nil && reviews {
		err = t.review(reviewed)
	}
	return err
}

// seek reads some points, and then those again whose refusal may be for another's sake, by halves if none was given.
func (t *turn) seek(places []int, whole bool) error {
	if len(places) == 0 || t.reads >= mostReads {
		return nil
	}
	refused, err := t.read(places)
	if err != nil || len(refused) < 2 {
		if !whole && len(refused) == 1 {
			t.leftOut, t.retriedAt = append(t.leftOut, refused[0]), time.Now()
		}
		return err
	}
	for _, i := range refused {
		t.readings[i].Err = errRefused
	}
	half := 0
	if len(refused) == len(places) {
		half = len(refused) / 2
	}
	if err := t.seek(refused[:half], false); err != nil {
		return err
	}
	return t.seek(refused[half:], false)
}

// retry asks for all that are left out, and then for the one that has waited longest, in case the rest hide it.
// Points mostly return together, so once any has, all are sought anew.
func (t *turn) retry() error {
	t.retriedAt = time.Now()
	tries := [][]int{slices.Sorted(slices.Values(t.leftOut)), {t.leftOut[0]}}
	for _, places := range tries[:min(2, len(t.leftOut))] {
		refused, err := t.read(places)
		if err != nil {
			return err
		} else if len(refused) < len(places) {
			t.leftOut = nil
			return nil
		}
	}
	t.leftOut = append(t.leftOut[1:], t.leftOut[0])
	return nil
}

// read takes one request, unless an analog with no type needs more.
func (t *turn) read(places []int) (refused []int, err error) {
	t.reads++
	if slices.ContainsFunc(places, func(i int) bool { return t.points[i].Untyped && !t.analogs[i].onlyInteger }) {
		return t.readUntyped(places)
	}
	r, err := t.ask(places, source.Int32)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(places), func(i int) bool { return !t.take(r, i, t.points[i].Form) }), nil
}

// ask makes one request, in which the analogs with no type have this form. It notes what they give.
func (t *turn) ask(places []int, untyped source.Form) (reply, error) {
	points := make([]source.Static, len(places))
	for k, i := range places {
		if points[k] = t.points[i]; points[k].Untyped {
			points[k].Form = untyped
		}
	}
	r, err := t.exchange(points)
	for _, i := range places {
		if p := t.points[i]; p.Untyped {
			t.analogs[i].note(untyped, r.number(p, untyped))
		}
	}
	return r, err
}

// take gives a point its reading from a reply, in which it was asked for in this form.
func (t *turn) take(r reply, i int, asked source.Form) (refused bool) {
	p := t.points[i]
	p.Form = asked
	switch form, raw := r.points.find(p); {
	case r.errors&corruptSettings != 0:
		t.readings[i] = line.Unknown(errSettings)
	case raw != nil:
		t.readings[i] = readingOf(form, raw, p.Scaling)
	case r.errors&(noFunction|noObject|badParameter) != 0:
		t.readings[i], refused = line.Unknown(errNoPoint), true
	case r.points.hasAnother(p):
		t.readings[i] = line.Unknown(errNoPoint)
	}
	t.readings[i].HeldUp, t.readings[i].Takes = r.heldUp, r.takes
	return refused
}
