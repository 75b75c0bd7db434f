package planner

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

// An answer is owed if the prompt sensors could give one whatever the others tell. This file finds how wide the others may be.

// longestPromptTrip is the published rule for whether a round trip fits a deadline.
func longestPromptTrip(deadline time.Duration) time.Duration {
	return (deadline - 50*time.Millisecond) * 4 / 5
}

func isPrompt(trip, deadline time.Duration) bool { return trip <= longestPromptTrip(deadline) }

// Where signals are over rareSignals apart, a changed delay is for long known from just one. It may be luckySignal of that.
const rareSignals, luckySignal = 2 * time.Second, 0.6

// isSlow reports whether a periodic sensor is surely not prompt. A measured delay is noisy, so unless the inventory agrees
// it counts only if it is far above that, and then at its luckiest.
func (s *setting) isSlow(sensor int32) bool {
	trip := 2 * s.store.Sensors[sensor].Lag
	if s.sampleGroup.Kind != wire.Periodic || isPrompt(trip, s.deadline) {
		return false
	}
	declared, luck := s.store.Inventory.Sensors[sensor].Latency, luckyTrip
	if s.sampleGroup.Period > rareSignals {
		luck = luckySignal
	}
	return !isPrompt(declared, s.deadline) || trip > 2*declared && !isPrompt(scaled(trip, luck), s.deadline)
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

// slowLife is how long a list of slow members is used. A sensor's lag takes a few samples to change.
const slowLife = 500 * time.Millisecond

// slowMembers is a set's members that are slow for one deadline, as they were found a moment ago.
type slowMembers struct {
	sensors []int32
	limits  []interval.Interval
	until   clock.Time
}

// slowWidth is that of the slow members at their limits, whether or not they have been heard this time.
func (p *Planner) slowWidth(now clock.Time, l *lane, g *group) float64 {
	if g.slowOf != nil && now < g.slowOf.until {
		return g.slowWidth
	}
	if g.slowOf = g.slow[l.deadline]; g.slowOf == nil || now >= g.slowOf.until {
		g.slowOf = p.findSlow(now, g.layout, l.deadline)
	}
	g.slowWidth = 0
	for i, sensor := range g.slowOf.sensors {
		g.slowWidth += l.term(sensor, g.slowOf.limits[i]).Width()
	}
	return g.slowWidth
}

func (p *Planner) findSlow(now clock.Time, l *layout, deadline time.Duration) *slowMembers {
	found := &slowMembers{until: now.Add(slowLife)}
	for _, part := range l.parts {
		s := setting{store: p.store, sampleGroup: &p.store.SampleGroups[part.sampleGroup], deadline: deadline}
		if isPrompt(2*s.sampleGroup.SlowestLag, deadline) {
			continue
		}
		p.prefetchSensors(l.members[part.first:part.end], part.everyone())
		for _, sensor := range l.members[part.first:part.end] {
			if s.isSlow(sensor) {
				found.sensors, found.limits = append(found.sensors, sensor), append(found.limits, p.store.Sensors[sensor].Limits)
			}
		}
	}
	if l.slow == nil {
		l.slow = map[time.Duration]*slowMembers{}
	}
	l.slow[deadline] = found
	return found
}
