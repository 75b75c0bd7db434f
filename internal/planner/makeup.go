package planner

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/prospect"
)

// The other sensors of a count or a sum can make up for its blockers. But as late signals trickle in, every round passes
// through a state in which a probe of all the others would just do. So a round waits for slow ones while that is safe, and then buys
// room only for the blockers that are likely to be missing in the end. Whether a refusal would be excused plays no part.

const (
	// Probes are sent whatever they cost if they add likely to the chance of an answer. For less than that, an answer is
	// worth leastWorth probes, or memberWorth for each member if that is more. journal/making-up-for-late-sensors.md has the curve.
	likely, leastWorth, memberWorth = 0.5, 3000, 2
	// No plan is drawn up for an outcome whose chance is negligible.
	negligible = 1e-4
	// Waiting is safe while lastBatches of probes still fit.
	lastBatches = 2
	// After that the chances are weighed again each time one part in weighShare of the time left has gone.
	weighShare = 3
	// Widths that differ by less than sameWidth of the accuracy differ by rounding.
	sameWidth = 1e-6
)

// lateBlocker takes width more unless it is heard in time. All the sensors of a silent station are one.
type lateBlocker struct {
	width, chance float64
	silent        bool
	station       int32
}

// makeUp is one weighing of a group's blockers.
type makeUp struct {
	*chooser
	now clock.Time
	r   *round
	g   *group
	// least is the width that they take if all the late ones are heard.
	least float64
	// Until lastCall there is time to see which are.
	lastCall clock.Time
}

// weigh is aim, but it leaves the others more width where making up for a late blocker is not yet worth its cost.
func (ch *chooser) weigh(now clock.Time, r *round, g *group, batches int) (payer *waiter, target float64) {
	payer, target = r.aim(g, batches)
	a, t := r.lane.Arithmetic, &g.total
	// A coordinator has set a dealt round's target. Reads on demand take turns, so no wait is known to be safe for them.
	if t.Expected.Width() <= target || t.Blockers == t.Spent || a.Extreme || r.dealt != nil || g.onDemand {
		return payer, target
	}
	m := makeUp{chooser: ch, now: now, r: r, g: g}
	if m.findLate(); len(ch.late) == 0 || !m.findProbes(t.Expected.Width()-target) {
		return payer, target
	}
	if g.weighAgainAt = m.lastCall; now >= m.lastCall {
		g.weighAgainAt = now.Add(r.replyBy.Sub(now) / weighShare)
	}
	payer, target = nil, math.Inf(1)
	for _, w := range r.waiters {
		width := t.Unstraddled(a, w.target(a, g, batches))
		if w.question.Decision == nil && width < min(target, t.Expected.Width()) {
			width = m.bestWidth(width, t.Unstraddled(a, w.goal().Allowed(a, t, batches)))
		}
		if width < target && !w.overdrawn {
			payer, target = w, width
		}
	}
	return payer, target
}

// findLate lists the blockers that may yet be heard.
func (m *makeUp) findLate() {
	r, g, slowest := m.r, m.g, m.g.slowest
	m.late, m.least = m.late[:0], g.total.Blocked.Width()-g.total.Straddled.Width()
	// A member whose link has slowed may need a probe too, and that could not leave later.
	allowFor := func(lag, linkTrip time.Duration) {
		if lag <= prospect.LongestLag(r.lane.deadline, linkTrip) {
			slowest = max(slowest, max(2*lag, g.slowest)+linkTrip)
		}
	}
	m.reader.eachHeldUp(m.now, r, g, func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool {
		allowFor(0, s.LinkTrip)
		if allowFor(m.store.Sensors[sensor].Lag, s.LinkTrip); !o.Blocks() {
			return true
		}
		b := lateBlocker{term.Width() - r.lane.Term(sensor, o.Expect).Width(), s.ChanceOfHearing(sensor, o), o.Why == api.WhySilent, s.SampleGroup.Station}
		if b.width <= 0 || b.chance == 0 {
			return true
		}
		m.least = max(0, m.least-b.width)
		if n := len(m.late) - 1; n >= 0 && b.silent && m.late[n].silent && m.late[n].station == b.station && !s.HasVouched() {
			m.late[n].width += b.width
		} else {
			m.late = append(m.late, b)
		}
		return true
	})
	for i := 0; i < len(g.parts) && len(m.late) > 0; i++ {
		allowFor(m.store.SampleGroups[g.parts[i].sampleGroup].SlowestLag, 0)
	}
	m.lastCall = min(r.replyBy.Add(-lastBatches*prospect.BatchTime(slowest)), r.instant.At.Add(firstReread))
	// Beside a silent sensor no wait is safe. Others may have failed too, which shows only once their probes are overdue.
	if r.hurried() || slices.ContainsFunc(m.late, func(b lateBlocker) bool { return b.silent }) {
		m.lastCall = m.now
	}
}

// findProbes lists the candidates for the greatest need, and reports false if they are too many to weigh.
func (m *makeUp) findProbes(need float64) bool {
	if g := m.g; g.answerWorth == 0 {
		for _, sensor := range g.members {
			m.spend(1)
			g.answerWorth += m.store.CostOf(sensor)
		}
		g.answerWorth *= max(memberWorth, leastWorth/float64(len(g.members)))
	}
	m.reset()
	return !m.findCandidates(m.now, m.r, m.g, need)
}

// forecast takes sensors that are known to be slow to have their own luck. Silent ones may well share a cause.
func (m *makeUp) forecast(allowed float64) prospect.Forecast {
	f, together := prospect.NewForecast(m.least, allowed), 0.0
	for _, b := range m.late {
		if m.spend(1); b.silent {
			f.Add(b.width, b.chance)
			together = max(together, b.chance)
		}
	}
	f.OrAllHeard(together)
	for _, b := range m.late {
		if m.spend(1); !b.silent {
			f.Add(b.width, b.chance)
		}
	}
	return f
}

// bestWidth is what to bring the others to: from allowed, which even a refusal needs, down to narrowest.
func (m *makeUp) bestWidth(narrowest, allowed float64) float64 {
	expected, rounding := m.g.total.Expected.Width(), sameWidth*allowed
	if m.least > allowed+rounding {
		return narrowest // No arrival would help, but a percentage may grow to fit.
	}
	best, bestChance, bestCost, fits := max(allowed, narrowest), 0.0, 0.0, 0.0
	if allowed < expected {
		bestCost, _ = m.appraise(allowed)
	}
	for i, o := range m.forecast(allowed + rounding).Outcomes {
		fits += o.Chance
		width, allHeard := allowed-o.Width(), i == 0
		if width >= expected {
			bestChance = fits
		} else if o.Chance >= negligible && width >= narrowest-rounding && (allHeard || m.now >= m.lastCall) {
			cost, inTime := m.appraise(max(width, narrowest))
			if allHeard {
				inTime = 1 // That much room will be needed by the next rounds too, which even late probes serve.
			}
			if gain := (fits - bestChance) * inTime; gain >= likely || gain*m.g.answerWorth >= cost-bestCost {
				best, bestChance, bestCost = width, bestChance+gain, cost
			}
		}
	}
	return max(best-rounding, narrowest)
}

// appraise is what it would cost to bring the others to a width, and the chance that enough replies would be in time.
func (m *makeUp) appraise(width float64) (cost, inTime float64) {
	left := m.r.replyBy.Sub(m.now)
	probes := m.cover(m.r, m.g, width, left)
	spare, copied := (width-m.g.total.Expected.Width())*(1-sameWidth), m.r.sendsCopies(probes)
	var short prospect.Shortfall
	for _, c := range probes {
		m.spend(1)
		tries := m.tries(c.Sensor, left, copied)
		short.Add(c.Gain, prospect.ChanceAllLate(m.prober.roundTrip(c.Sensor), left, tries))
		cost, spare = cost+float64(tries)*m.store.CostOf(c.Sensor), spare+c.Gain
	}
	return cost, short.ChanceWithin(spare)
}
