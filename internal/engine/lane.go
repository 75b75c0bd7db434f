package engine

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/query"
)

const (
	// idleLife is how long a lane or a layout is kept without use. It bounds memory by the rate of queries.
	idleLife = 3 * time.Second
	// While the layouts have more members than these allow, they are kept only from one chore to the next.
	laidOutBase, laidOutPerSensor = 4 << 20, 16
	// partSpacing sets the gap between a lane's rounds, so that a large question takes a bounded share of the time.
	partSpacing = 2500 * time.Nanosecond
)

type laneKey struct {
	question string
	class    int
}

// lane is the queries that ask one question with about one deadline. Those that wait together share a round.
type lane struct {
	arithmetic
	// deadline is the longest that the lane's queries have had.
	deadline time.Duration
	layouts  []*layout
	parts    int
	shard    *shard
	// light says that its last round had few parts to watch.
	light bool
	// heard says that all its sensors have been heard from, or given up.
	heard bool
	// prepared is a round that has been read in this step, and has no waiters yet.
	prepared  *round
	large     bool
	allowance *allowance
	// A count keeps its settled parts in census. Any other question keeps its latest tallies in kept, once it is hot.
	census *census
	kept   [][]partTally
	heat   heat

	waiters                 []*waiter
	rounds                  int
	nextRound, openBy, used clock.Time
	// nextRenewal is when to look again for blockers that a probe could help in later rounds.
	nextRenewal clock.Time
}

func (e *Engine) laneOf(now clock.Time, q *query.Question, deadline time.Duration) *lane {
	key := laneKey{q.Key, int(4 * math.Log2(float64(deadline)))}
	l := e.lanes[key]
	if l == nil {
		l = &lane{arithmetic: arithmeticOf(q), nextRound: now, nextRenewal: now, heat: heat{since: now}, allowance: e.small}
		sensors := 0
		for _, set := range q.Sets {
			layout := e.layoutOf(now, set)
			l.layouts, l.parts, sensors = append(l.layouts, layout), l.parts+len(layout.parts), sensors+len(set.Members)
		}
		l.large, l.light = sensors > largeSensors, sensors <= largeSensors
		if q.Aggregate == query.Count {
			l.census = e.censusOf(now, q.Key, l.large)
			l.shard = l.census.shard
		} else {
			l.shard = e.nextShard(l.large)
		}
		e.lanes[key] = l
	}
	l.heat.warm(now)
	if l.census != nil {
		l.census.warm(now)
	}
	if l.large {
		// A burst of new questions can take thousands of probes each, and must not hold up those that recur.
		l.allowance = e.rare
		if l.heat.recurs || l.census != nil && l.census.recurs {
			l.allowance = e.large
		}
	}
	l.deadline, l.used = max(l.deadline, deadline), now
	if l.census != nil {
		l.census.deadlines.note(now, l.deadline)
	}
	return l
}

// beginRound gives a lane that has become hot the memory for its tallies.
func (l *lane) beginRound(now clock.Time) {
	if l.census != nil {
		l.census.beginRound(now, l)
	} else if l.kept == nil && l.heat.hot() {
		for _, set := range l.layouts {
			l.kept = append(l.kept, slices.Repeat([]partTally{{instant: now, ends: now}}, len(set.parts)))
		}
	}
}

func (e *Engine) forgetIdle(now clock.Time) {
	life, members := idleLife, 0
	for _, l := range e.layouts {
		members += len(l.members)
	}
	if members > laidOutBase+laidOutPerSensor*len(e.store.Sensors) {
		life = choreEvery
	}
	for key, l := range e.lanes {
		if now.Sub(l.used) > life && len(l.waiters) == 0 {
			delete(e.lanes, key)
		}
	}
	for key, c := range e.censuses {
		if now.Sub(c.used) > life {
			delete(e.censuses, key)
		}
	}
	for key, l := range e.layouts {
		if now.Sub(l.used) > life {
			delete(e.layouts, key)
		}
	}
}
