package span

import (
	"maps"
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

const (
	// sensorSpacing sets the gap between a lane's rounds, so that one large question takes a bounded share of every partition's time.
	sensorSpacing = 80 * time.Nanosecond
	// listSpacing does the same for the fallbacks of a query that lists its sensors.
	listSpacing = 2 * time.Microsecond
	// idleLife is how long a lane is kept without use.
	idleLife = 5 * time.Second
	// Most vouches come within oldestInstant, and a quick sensor's push does not reach back much further.
	oldestInstant = 200 * time.Millisecond
	// A round that keeps moving seldom falls over datingLife behind the present.
	datingLife = 2 * time.Second
	// floorDoubt allows for a replica's doubt about both the floor and the instant, so that a round with sampled_after seldom has to move.
	floorDoubt = 8 * time.Millisecond
)

type laneKey struct {
	question             string
	catalog              *query.Catalog
	deadlineMs, ageClass int
	// caller is set for queries that list their sensors, which is dear, or that have a budget.
	caller        deal.Caller
	explain, list bool
	// floor is each query's own, and so is its instant.
	floor clock.Time
	// A round that limits would settle waits for sensors that were never heard, and a verdict waits longer. Other queries need not.
	settledByLimits, verdict bool
	agedKey
}

func keyOf(q *Query) laneKey {
	key := laneKey{
		question: q.Question.Key, catalog: q.Catalog, deadlineMs: q.Request.DeadlineMs, ageClass: int(8 * q.age() / q.deadline()),
		explain: q.Request.Explain, list: q.Request.List, floor: q.Floor, settledByLimits: q.Question.SettledByLimits(q.Request.Accuracy), agedKey: q.agedKey(),
	}
	if key.verdict = key.settledByLimits && q.Question.Decision != nil; q.detailed() || q.Caller.Budget > 0 {
		key.caller = q.Caller
	}
	return key
}

// forgetIdle lets large lanes go soon if a flood of new questions has brought many, since each may hold its own list of sensors.
func forgetIdle(now clock.Time, lanes map[laneKey]*lane) {
	const manySensors, manyLanes, briefLife = 4096, 1024, idleLife / 10
	large := 0
	for _, l := range lanes {
		if l.sensors > manySensors {
			large++
		}
	}
	maps.DeleteFunc(lanes, func(_ laneKey, l *lane) bool {
		idle := now.Sub(l.used)
		return len(l.waiters) == 0 && (idle > idleLife || idle > briefLife && large > manyLanes && l.sensors > manySensors)
	})
}

// lane is the queries that ask one question with one deadline. Those that wait together share a round.
type lane struct {
	tally.Arithmetic
	agedKey
	// placeOf has each partition's place in parts.
	parts   []lanePart
	placeOf map[uint64]int
	// places says where each group's shares are.
	places  [][]place
	sensors int
	// spacing is the least gap between its rounds, and listing that between one query's fallbacks.
	spacing, listing, timeToSample time.Duration

	waiters         []*Query
	nextRound, used clock.Time
	// due says that it is in the coordinator's list of those.
	due bool
	// probedAt is when a round last needed offers.
	probedAt clock.Time
	// work is what its last round took, once that is measured.
	work     time.Duration
	measured bool
}

type lanePart struct {
	// outOfService is nil until it is needed.
	outOfService []map[string]bool
	query.Part
	limits *limits
	// allHeard says that its last report for a verdict had no unheard sensor.
	allHeard bool
}

// place is one of a part's own groups.
type place struct{ part, group int }

func newLane(now clock.Time, q *Query) *lane {
	l := &lane{
		Arithmetic: tally.ArithmeticOf(q.Question), agedKey: q.agedKey(), placeOf: map[uint64]int{},
		places: make([][]place, len(q.Question.Sets)), nextRound: now, probedAt: -clock.Never,
	}
	for i, p := range q.parts() {
		l.parts, l.placeOf[p.Partition] = append(l.parts, lanePart{Part: p}), i
		for own, group := range p.Groups {
			l.places[group], l.sensors = append(l.places[group], place{i, own}), l.sensors+p.Question.Sets[own].Size()
		}
	}
	if q.Floor != clock.Never {
		l.timeToSample = q.Question.TimeToSample()
	}
	if l.spacing = min(time.Duration(l.sensors)*sensorSpacing, q.deadline()/12); q.detailed() {
		l.listing = time.Duration(l.sensors) * listSpacing
	}
	return l
}

// sampledAt is when every sensor will have taken a sample since a query's floor.
func (l *lane) sampledAt(q *Query) clock.Time {
	return clock.NoLater(q.Floor, l.timeToSample+floorDoubt)
}
