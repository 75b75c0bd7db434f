package engine

import (
	"slices"
	"sort"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/plan"
)

// Of one plan, probesAtOnce leave at once. A burst would delay the vouches that other queries await, so the rest of all
// plans take turns. These are gapPerQuery apart for each query in hand, and at most probeGap, or three times that in a full engine.
const probesAtOnce, gapPerQuery, probeGap = 320, 200 * time.Nanosecond, 10 * time.Microsecond

// departure is a probe of the samples from one on, and the time of its turn.
type departure struct {
	sensor int32
	at     clock.Time
	from   int64
}

// lastTurn is the latest turn that has been given, or now.
func (e *Engine) lastTurn(now clock.Time) clock.Time {
	if len(e.departures) == 0 {
		return now
	}
	return max(now, e.departures[len(e.departures)-1].at)
}

// backlog is how long a new probe would wait.
func (e *Engine) backlog(now clock.Time) time.Duration {
	return max(e.lastTurn(now).Sub(now), e.throttle.timeFor(len(e.departures)))
}

// launch sends a plan's probes, or gives them turns.
func (e *Engine) launch(now, instant clock.Time, chosen []plan.Candidate) {
	gap := scaled(min(probeGap, time.Duration(e.pending)*gapPerQuery), 1+2*e.load.strain())
	turn := e.lastTurn(now)
	launched := 0
	for batch := range slices.Chunk(chosen, fetchBatch) {
		for _, c := range batch {
			e.fetchContact(c.Sensor)
		}
		for _, c := range batch {
			leaves := now
			if launched++; launched > probesAtOnce {
				turn = turn.Add(gap)
				leaves = turn
			}
			e.probe(now, instant, leaves, c.Sensor)
		}
	}
}

// depart sends the probes whose turn has come, as far as the throttle allows, apart from any that a report or a snapshot has made needless.
func (e *Engine) depart(now clock.Time) {
	due := e.throttle.admit(now, sort.Search(len(e.departures), func(i int) bool { return e.departures[i].at > now }))
	for batch := range slices.Chunk(e.departures[:due], fetchBatch) {
		for _, p := range batch {
			e.fetchContact(p.sensor)
		}
		for _, p := range batch {
			if e.probes[p.sensor].waiting {
				e.sendProbe(now, p)
			}
		}
	}
	if e.departures = e.departures[due:]; len(e.departures) == 0 {
		e.departures = nil
	}
}
