package planner

import "halden.example/bracket/internal/engine/prospect"

// Probes are sent whatever they cost if they add likely to the chance of an answer. A smaller gain has a price.
// journal/planning/cost-while-sensors-are-slow.md has the curve.
const (
	likely = 0.5
	// An answer is worth leastWorth probes, or memberWorth for each member if that is more.
	leastWorth, memberWorth = 3000, 2
	// One that rests on the luck of sensors that are too slow for its deadline is worth luckyShare of that,
	// and one that would still be unlikely unlikelyShare.
	luckyShare, unlikelyShare = 0.15, 0.03
)

// worthOfAnswer is in field cost.
func (ch *chooser) worthOfAnswer(g *group) float64 {
	if g.answerWorth == 0 {
		total := 0.0
		for _, sensor := range g.members {
			ch.spend(1)
			total += ch.store.CostOf(sensor)
		}
		g.answerWorth = total * max(memberWorth, leastWorth/float64(len(g.members)))
	}
	return g.answerWorth
}

// worthAt is that of an answer that would have the given chance.
func (m *makeUp) worthAt(chance float64) float64 {
	switch {
	case chance < likely:
		return unlikelyShare * m.g.answerWorth
	case m.lucky:
		return luckyShare * m.g.answerWorth
	}
	return m.g.answerWorth
}

// restsOnLuck reports whether the limits of the sensors that are far too slow for the deadline exceed a width.
// No plan can then make sure of an answer, and none is owed.
func (m *makeUp) restsOnLuck(allowed float64) bool {
	longest := prospect.LongestLag(m.r.lane.deadline, 0)
	for i := 0; i < len(m.g.parts) && allowed >= 0; i++ {
		part := &m.g.parts[i]
		if m.spend(1); m.store.SampleGroup(part.sampleGroup).SlowestLag <= longest {
			continue
		}
		m.spend(part.work())
		for _, sensor := range m.g.members[part.first:part.end] {
			if state := m.store.Sensor(sensor); state.Lag > longest {
				allowed -= m.r.lane.Term(sensor, state.Limits).Width()
			}
		}
	}
	return allowed < 0
}
