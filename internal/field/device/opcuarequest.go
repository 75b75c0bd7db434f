package device

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/inventory/source"
)

// opcuaRequest reads some nodes of one server. It reads apart those that hold up or spoil a read, such as a dead controller's.
type opcuaRequest struct {
	*opcuaServer
	nodes  []source.Node
	period time.Duration
	// ahead has the latest stamp of each node that lay in the future.
	ahead map[int]time.Time

	// together and the suspects hold each index of nodes once.
	together []int
	suspects []suspects
	rest     part
}

type suspects struct {
	points []int
	cause  error
	// untried is for the halves of a read that failed. They may be healthy, and wait for no rest.
	untried bool
}

func (s *opcuaServer) prepare(request *source.Request) asker {
	q := &opcuaRequest{opcuaServer: s, nodes: sourcesOf[source.Node](request), period: request.Period, ahead: map[int]time.Time{}}
	for point := range q.nodes {
		q.together = append(q.together, point)
	}
	return q.ask
}

func (q *opcuaRequest) ask(ctx context.Context, readings []Reading) error {
	var heldUp bool
	var err error
	if points := q.together; len(points) > 0 {
		q.together = nil
		heldUp, err = q.try(ctx, points, readings)
	}
	for tried := map[int]bool{}; err == nil && !heldUp && len(q.suspects) > 0; {
		next := q.suspects[0]
		if !next.untried && (tried[next.points[0]] || q.rest.resting() != nil) {
			break
		}
		q.suspects, tried[next.points[0]] = q.suspects[1:], true
		heldUp, err = q.try(ctx, next.points, readings)
	}
	if err != nil {
		return err
	}
	for _, group := range q.suspects {
		for _, point := range group.points {
			if errors.Is(readings[point].Err, errUnread) {
				readings[point] = unknown(group.cause)
			}
		}
	}
	if len(q.suspects) == 0 {
		q.rest = part{}
		delete(q.requests.byID, q)
	}
	return nil
}

// try reads some nodes, and puts each back, among the suspects or not.
func (q *opcuaRequest) try(ctx context.Context, points []int, readings []Reading) (heldUp bool, err error) {
	began := time.Now()
	err = q.readNodes(ctx, points, readings)
	late := errors.Is(err, errLate)
	var apart suspects
	switch half := len(points) / 2; {
	case err == nil:
		heldUp = time.Since(began)-2*q.quickest > min(q.period, leastWait)/2
		for _, point := range points {
			if cause := readings[point].Err; heldUp && errors.Is(cause, errQuality) {
				apart = suspects{points: append(apart.points, point), cause: cause}
			} else {
				q.together = append(q.together, point)
			}
		}
		if heldUp = apart.points != nil; !heldUp {
			q.requests.answered(new(part), began)
		}
	case !late && !isUndecodable(err):
		q.together = append(q.together, points...)
	case half > 0:
		q.suspects = slices.Insert(q.suspects, 0, suspects{slices.Clone(points[:half]), err, true}, suspects{points[half:], err, true})
	default:
		apart = suspects{points: points, cause: err}
	}
	if apart.points != nil {
		q.suspects = append(q.suspects, apart)
		q.requests.byID[q] = &q.rest
		q.requests.failed(&q.rest, apart.cause, began)
	}
	switch {
	case err == nil, isUndecodable(err):
		return heldUp, nil
	case errors.Is(err, errMayBeOld):
		return false, err
	}
	return false, broken{err}
}

// isUndecodable is also what gopcua makes of some values that it cannot read.
func isUndecodable(err error) bool { return errors.Is(err, ua.StatusBadEncodingLimitsExceeded) }

// readNodes fills in readings only if the namespaces that it went by still hold after the last value.
func (q *opcuaRequest) readNodes(ctx context.Context, points []int, readings []Reading) error {
	got := map[int]Reading{}
	var asked []int
	var ids []*ua.NodeID
	for _, point := range points {
		if resolved, err := q.resolve(q.nodes[point].ID); err != nil {
			got[point] = unknown(err)
		} else {
			asked, ids = append(asked, point), append(ids, resolved)
		}
	}
	var uris []string
	for ids = append(ids, namespaceArray); len(ids) > 0; {
		began := time.Now()
		response, err := q.readSome(ctx, ids)
		if err != nil {
			return err
		}
		clock, err := q.clockOf(ctx, response, began)
		if err != nil {
			return err
		}
		for _, data := range response.Results {
			node := ids[0]
			if ids = ids[1:]; len(ids) == 0 {
				uris, _ = valueOf(data).([]string)
				break
			}
			r := q.readingOf(asked[0], data, clock)
			r.node = q.nameOf(node)
			got[asked[0]], asked = r, asked[1:]
		}
	}
	if !slices.Equal(uris, q.uris) {
		q.uris = uris
		return errMayBeOld
	}
	for point, r := range got {
		readings[point] = r
	}
	return nil
}

// readingOf goes on distrusting a stamp from the future, since the server's clock will reach one that has stopped.
func (q *opcuaRequest) readingOf(point int, data *ua.DataValue, clock serverClock) Reading {
	r := opcuaReading(data, q.nodes[point], clock, q.period)
	if errors.Is(r.Err, ErrUndated) {
		if !clock.repliedAt.IsZero() {
			q.ahead[point] = stampOf(data)
		}
	} else if stamp, was := q.ahead[point]; was && stamp.Equal(stampOf(data)) {
		return unknown(ErrStale)
	}
	return r
}
