package planner

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

// An answer is owed if the prompt sensors could give one whatever the others tell. This file finds how wide the others may be.

// isPrompt is the published rule for whether a round trip fits a deadline.
func isPrompt(trip, deadline time.Duration) bool { return trip*5/4+50*time.Millisecond <= deadline }

// isSlow reports whether a periodic sensor is surely not prompt. A measured delay is noisy, so unless the inventory agrees
// it counts only if it is far above that, and then at its luckiest.
func (s *setting) isSlow(sensor int32) bool {
	trip := 2 * s.store.Sensors[sensor].Lag
	if s.sampleGroup.Kind != wire.Periodic || isPrompt(trip, s.deadline) {
		return false
	}
	declared := s.store.Inventory.Sensors[sensor].Latency
	return !isPrompt(declared, s.deadline) || trip > 2*declared && !isPrompt(scaled(trip, luckyTrip), s.deadline)
}

// atWorst is how wide a blocker may be in later rounds. It is zero for one that slowWidth counts.
func (s *setting) atWorst(a arithmetic, sensor int32, term interval.Interval, o *status) float64 {
	switch {
	case s.isSlow(sensor):
		return 0
	case o.why == api.WhyTooSlow:
		return term.Width() // Its probe left too late, or it is read on demand and widens only by its rate.
	default:
		return a.term(sensor, s.store.Sensors[sensor].Limits).Width()
	}
}

// slowPart is the width of a set's slow members at their limits, as it was found a moment ago.
type slowPart struct {
	width float64
	until clock.Time
}

// slowWidth counts the slow members whether or not they have been heard this time.
func (p *Planner) slowWidth(now clock.Time, l *lane, g *group) float64 {
	for len(l.slow) <= g.index {
		l.slow = append(l.slow, slowPart{until: now})
	}
	found := &l.slow[g.index]
	if now < found.until {
		return found.width
	}
	*found = slowPart{until: now.Add(cleanupEvery)}
	for _, part := range g.parts {
		s := setting{store: p.store, sampleGroup: &p.store.SampleGroups[part.sampleGroup], deadline: l.deadline}
		if isPrompt(2*s.sampleGroup.SlowestLag, l.deadline) {
			continue
		}
		for _, sensor := range g.members[part.first:part.end] {
			if s.isSlow(sensor) {
				found.width += l.term(sensor, p.store.Sensors[sensor].Limits).Width()
			}
		}
	}
	return found.width
}
