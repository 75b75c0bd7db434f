package opcua

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// opcuaRequest reads some nodes of one server. It reads apart those that hold up or spoil a read, such as a dead controller's.
type opcuaRequest struct {
	*opcuaServer
	nodes    []source.Node
	ids      []string
	period   time.Duration
	onDemand bool

	// unknownFor counts, for each node, the replies in a row that gave it no value.
	unknownFor []int

	// together and the suspects hold each index of nodes once.
	together []int
	suspects []suspects
	rest     line.Part
	// took is how long the latest read that was not held up took. misses counts the failures since a suspect was last cleared.
	took   time.Duration
	misses int
	// failures counts the tries that cleared no suspect, and failedAt has that count as of each node's last try by itself.
	failures int
	failedAt map[int]int
}

// freeMisses is enough to find one node that holds up a read. More in a row show a dead controller with many.
const freeMisses = 3

// lasting tells a dead controller's node from a passing fault on a server that is slow anyway.
const lasting = 3

// triesPerTurn is enough to find one node among a request's. After that the line's other requests go first.
const triesPerTurn = 8

type suspects struct {
	points []int
	cause  error
	// untried is for the halves of a read that failed. They may be healthy, and wait for no rest until too many have failed.
	untried bool
}

func (s *opcuaServer) Prepare(request *source.Request) line.Asker { return newRequest(s, request).ask }

func newRequest(s *opcuaServer, request *source.Request) *opcuaRequest {
	q := &opcuaRequest{opcuaServer: s, nodes: line.SourcesOf[source.Node](request), ids: request.IDs, period: request.Period, onDemand: request.Kind == wire.Live, failedAt: map[int]int{}}
	q.unknownFor = make([]int, len(q.nodes))
	for point := range q.nodes {
		q.together = append(q.together, point)
	}
	return q
}

func (q *opcuaRequest) ask(ctx context.Context, readings []line.Reading) error {
	defer q.lessons().saveSoon()
	defer pinsOf(q.network).save(ctx)
	var heldUp bool
	var err error
	if points := q.together; len(points) > 0 {
		q.together = nil
		slices.Sort(points)
		heldUp, err = q.try(ctx, suspects{points: points}, readings)
	}
	// returned is a node that has just given a value after failing, or -1.
	for tried, failed, returned := map[int]bool{}, 0, -1; err == nil && !heldUp && len(q.suspects) > 0 && failed < triesPerTurn; {
		switch q.sortSuspects(); {
		case returned >= 0:
			q.followKin(returned)
		case q.misses > freeMisses && q.rest.Resting() == nil:
			q.scout()
		}
		next := q.suspects[0]
		if !next.untried && tried[next.points[0]] || (!next.untried || q.misses > freeMisses) && q.rest.Resting() != nil {
			break
		}
		q.suspects, tried[next.points[0]] = q.suspects[1:], true
		known := len(q.together)
		if heldUp, err = q.try(ctx, next, readings); len(q.together) > known {
			if q.misses = 0; !next.untried {
				returned = next.points[0]
			}
		} else {
			if failed, returned, q.failures = failed+1, -1, q.failures+1; len(next.points) == 1 {
				q.failedAt[next.points[0]] = q.failures
			}
		}
	}
	if err != nil {
		return err
	}
	for _, group := range q.suspects {
		for _, point := range group.points {
			if errors.Is(readings[point].Err, line.ErrUnread) {
				readings[point] = line.Unknown(group.cause)
			}
		}
	}
	if len(q.suspects) == 0 {
		q.rest, q.misses = line.Part{}, 0
		delete(q.requests.ByID, q)
	}
	return nil
}

// sortSuspects puts first the untried that are likeliest to hold healthy nodes: those beside healthy ones, since a controller's
// nodes tend to be listed together, and then the largest. The others keep their turns.
func (q *opcuaRequest) sortSuspects() {
	promise := func(s suspects) int {
		switch {
		case !s.untried:
			return 0
		case slices.Contains(q.together, slices.Min(s.points)-1), slices.Contains(q.together, slices.Max(s.points)+1):
			return len(q.nodes) + len(s.points)
		}
		return len(s.points)
	}
	slices.SortStableFunc(q.suspects, func(a, b suspects) int { return promise(b) - promise(a) })
}

// try reads some nodes, and puts each back, among the suspects or not.
func (q *opcuaRequest) try(ctx context.Context, group suspects, readings []line.Reading) (heldUp bool, err error) {
	began, points := time.Now(), group.points
	if err = q.readWithin(ctx, group, readings); err == nil {
		return q.sortOut(points, readings, began), nil
	}
	late := errors.Is(err, line.ErrLate)
	spoilt := !late && q.isSpoilt(ctx, err)
	switch half := len(points) / 2; {
	case !late && !spoilt:
		q.together = append(q.together, points...)
	case half > 0:
		q.suspects = slices.Insert(q.suspects, 0, suspects{slices.Clone(points[:half]), err, true}, suspects{points[half:], err, true})
	default:
		q.suspects = append(q.suspects, suspects{points: points, cause: err})
	}
	if late || spoilt {
		if q.misses++; len(points) == 1 || q.misses > freeMisses {
			q.fail(err, began)
		}
	}
	switch {
	case spoilt:
		return false, nil
	case errors.Is(err, line.ErrMayBeOld):
		return false, err
	}
	return false, line.Broken{Cause: err}
}

// readWithin gives a half little longer than the healthy nodes have just taken. A single node's failure needs the full wait as proof.
func (q *opcuaRequest) readWithin(ctx context.Context, group suspects, readings []line.Reading) error {
	if group.untried && len(group.points) > 1 && len(q.together) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(line.LeastWait, 4*q.took))
		defer cancel()
	}
	return q.readNodes(ctx, group.points, readings)
}

// sortOut sets apart the nodes of a slow read that keep giving no value, and reports whether there were any.
func (q *opcuaRequest) sortOut(points []int, readings []line.Reading, began time.Time) (heldUp bool) {
	slow := time.Since(began)-2*q.quickest > min(q.period, line.LeastWait)/2
	var apart suspects
	for _, point := range points {
		cause := readings[point].Err
		if q.unknownFor[point]++; cause == nil {
			q.unknownFor[point] = 0
		}
		if slow && q.unknownFor[point] >= lasting {
			apart = suspects{points: append(apart.points, point), cause: cause}
		} else {
			q.together = append(q.together, point)
		}
	}
	if apart.points != nil {
		q.suspects = append(q.suspects, apart)
		q.fail(apart.cause, began)
		return true
	}
	q.requests.Answered(new(line.Part), began)
	q.took = time.Since(began)
	return false
}

func (q *opcuaRequest) fail(cause error, began time.Time) {
	q.requests.ByID[q] = &q.rest
	q.requests.Failed(&q.rest, cause, began)
}

// isSpoilt reports whether a read failed for one of its nodes. It did if the session still gives the server's own.
func (q *opcuaRequest) isSpoilt(ctx context.Context, err error) bool {
	if isSessionOver(err) || errors.Is(err, line.ErrMayBeOld) {
		return false
	}
	if isUndecodable(err) {
		return true
	}
	_, err = q.read(ctx, []*ua.NodeID{namespaceArray})
	return err == nil
}

// isUndecodable is also what gopcua makes of some values that it cannot read.
func isUndecodable(err error) bool { return errors.Is(err, ua.StatusBadEncodingLimitsExceeded) }

// readNodes fills in readings only if the namespaces that it went by still hold after the last value, and the server stands by its data.
func (q *opcuaRequest) readNodes(ctx context.Context, points []int, readings []line.Reading) error {
	got := map[int]line.Reading{}
	var asked []int
	var ids []*ua.NodeID
	for _, point := range points {
		if resolved, err := q.resolve(q.ids[point], q.nodes[point]); err != nil {
			got[point] = line.Unknown(err)
		} else {
			asked, ids = append(asked, point), append(ids, resolved)
		}
	}
	// A standby may take over between two requests, so a read that needs several also asks for its standing first.
	var first []*ua.NodeID
	if len(ids)+len(ownNodes) > q.perRead {
		first = standingNodes
	}
	values, clocks, err := q.readAll(ctx, slices.Concat(first, ids, ownNodes))
	if err != nil {
		return err
	}
	if first != nil {
		q.wasDisowned = ownValues{state: values[0], serviceLevel: values[1]}.disowned() != nil
		values, clocks = values[len(first):], clocks[len(first):]
	} else if clocks[0].asked != clocks[len(clocks)-1].asked {
		return line.ErrMayBeOld // It has only just shown its limit.
	}
	own := ownValues{values[len(ids)], values[len(ids)+1], values[len(ids)+2]}
	uris, _ := valueOf(own.namespaces).([]string)
	disowned := own.disowned()
	// A server that has just taken over may have done so after it gave the values.
	changed := !slices.Equal(uris, q.uris) || q.wasDisowned && disowned == nil
	if q.uris, q.wasDisowned = uris, disowned != nil; changed {
		return line.ErrMayBeOld
	}
	for i, point := range asked {
		if got[point] = line.Unknown(disowned); disowned == nil {
			got[point] = q.readingOf(point, q.nameOf(ids[i]), values[i], clocks[i])
		}
	}
	for point, r := range got {
		readings[point] = r
	}
	return nil
}

func (q *opcuaRequest) readingOf(point int, name string, data *ua.DataValue, c serverClock) line.Reading {
	r := q.lessons().judge(name, data, q.nodes[point], c, q.period)
	if r.Node = name; q.onDemand && c.isCoarse() { // Its period allows for a cache, but not for the second that the clock hides.
		r.Age = max(r.Age, r.Cached)
	}
	return r
}
