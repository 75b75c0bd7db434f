package span

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// A count that is nearlyAll times as wide as its target needs nearly every probe, so offers are not worth a pass over the sensors.
// A sum may be that wide for only a few sensors that stand at their limits.
const nearlyAll = 20

// strictest returns the waiter that needs the narrowest width of a total, and that width.
func (r *round) strictest(group int, t *tally.Total, batches int) (strictest *Query, target float64) {
	target = math.Inf(1)
	for _, q := range r.waiters {
		if width := q.goal().In(group).Target(r.Arithmetic, t, batches); width < target {
			strictest, target = q, width
		}
	}
	return strictest, target
}

// deal gives the partitions new targets where the old would not do, and reports whether some have yet to act on theirs.
// A count or a sum waits for that. A min need not, since each partition can use a lower ceiling at once.
func (r *round) deal(now clock.Time, server Server) (behind bool) {
	r.nextDeal = clock.Never
	if !r.unsampled && !r.overdrawn && (r.Extreme && !r.Ranked || !r.any((*share).behind)) {
		spend := 0.0
		for i := range r.groups {
			spend += r.dealGroup(now, i)
		}
		// The partitions pay as they probe. If only some could, their probes would be wasted, and the caller would never save up.
		r.overdrawn = spend > 0 && r.open.Caller.Budget > 0 && !server.Affords(r.open.Caller, spend)
	}
	return r.any((*share).behind)
}

// eachLive visits a group's shares that can be dealt a target.
func (r *round) eachLive(group int, visit func(report *deal.Group, target *deal.Target)) {
	for _, p := range r.lane.places[group] {
		if s := &r.shares[p.part]; s.live() {
			s.revise(p.group, func(t *deal.Target) { visit(&s.report.Groups[p.group], t) })
		}
	}
}

// dealGroup returns about what the new targets will cost, as far as offers tell that.
func (r *round) dealGroup(now clock.Time, i int) (spend float64) {
	if r.Ranked {
		r.dealRanks(now, i)
		return 0
	}
	g, batch := &r.groups[i], time.Millisecond
	t := &g.total
	r.eachLive(i, func(report *deal.Group, _ *deal.Target) { batch = max(batch, report.Batch) })
	payer, target := r.strictest(i, t, tally.Batches(r.replyBy.Sub(now), batch+repeatAfter, g.plans))
	target = t.Unstraddled(r.Arithmetic, target)
	if t.Blockers > 0 {
		hoped := t.BoundsWithin(r.Arithmetic, target)
		blocked := slices.ContainsFunc(r.waiters, func(q *Query) bool { return !q.goal().In(i).MetBy(q.Question.Trim(hoped, q.Request.Accuracy)) })
		r.markBlocked(i, blocked)
	}
	if g.plans > 0 && now < g.holdUntil && (t.Coming > 0 || r.any((*share).behind)) {
		r.nextDeal = min(r.nextDeal, g.holdUntil)
		return 0
	}
	dealt := false
	if r.Extreme {
		dealt = r.dealCeiling(i, target)
	} else if t.Expected.Width() > target {
		dealt, spend = r.dealWidths(now, i, target)
	}
	if dealt && payer != nil {
		if g.plans++; payer.goal().Hopeful() {
			g.holdUntil = now.Add(batch + repeatAfter)
		}
		r.charge(payer)
	}
	return spend
}

// markBlocked tells the partitions that have blockers whether those are in the way of an answer.
func (r *round) markBlocked(group int, blocked bool) {
	r.eachLive(group, func(report *deal.Group, own *deal.Target) {
		inTheWay := blocked && report.Total.Blockers > report.Total.Spent
		if own.Blocked = inTheWay && r.open.Caller.Budget == 0; inTheWay {
			r.wantBlockers(&r.groups[group].total, own)
		}
	})
}

// dealCeiling tells the partitions that may hold a sensor too far below a min's ceiling, or were last told that they might.
// It reports whether it has asked for a narrower width.
func (r *round) dealCeiling(group int, target float64) (narrower bool) {
	ceiling := r.groups[group].total.Expected.Hi
	r.eachLive(group, func(report *deal.Group, own *deal.Target) {
		if lowest := report.Total.Expected.Lo; ceiling-lowest > target || own.Ceiling-lowest > own.Width {
			narrower = narrower || target < own.Width
			own.Width, own.Ceiling = target, ceiling
		}
	})
	return narrower
}

// dealWidths reports false if it must first ask for offers, or would deal what it has already.
func (r *round) dealWidths(now clock.Time, group int, target float64) (dealt bool, spend float64) {
	var reports []*deal.Group
	g, offered := &r.groups[group], true
	r.eachLive(group, func(report *deal.Group, _ *deal.Target) {
		reports, offered = append(reports, report), offered && (report.OffersFor > g.plans || report.Total.Expected.Width() == 0)
	})
	var widths []float64
	switch {
	case offered:
		var dearest float64
		widths, spend, dearest = deal.Widths(reports, target)
		g.dearest, r.lane.probedAt = max(g.dearest, dearest), now
	case r.open.Caller.Budget == 0 && (len(reports) == 1 || r.Question.Aggregate == query.Count && g.total.Expected.Width() > nearlyAll*target):
		widths = deal.Shares(reports, target)
	default:
		if g.plans < 2*tally.MaxBatches {
			r.eachLive(group, func(_ *deal.Group, own *deal.Target) { own.OffersFor = g.plans + 1 })
		}
		return false, 0
	}
	r.eachLive(group, func(_ *deal.Group, own *deal.Target) {
		dealt = dealt || own.Width != widths[0]
		own.Width, widths = widths[0], widths[1:]
	})
	return dealt, spend
}

// charge has a waiter pay for the probes from now on, so that each is counted in one reply.
func (r *round) charge(payer *Query) {
	if payer != r.payer {
		r.bill()
		r.payer = payer
	}
}

// bill adds what the partitions have spent since the last bill to the payer's own count.
func (r *round) bill() {
	q := r.payer
	probed, cost := r.spent(q)
	r.paidProbes, r.paidCost = r.paidProbes+probed-q.probed, r.paidCost+cost-q.cost
	q.probed, q.cost = probed, cost
}

// spent is what has been sent for a query, in all its rounds.
func (r *round) spent(q *Query) (probed int, cost float64) {
	if q != r.payer {
		return q.probed, q.cost
	}
	for i := range r.shares {
		for _, from := range r.shares[i].replicas {
			probed, cost = probed+from.probed, cost+from.cost
		}
	}
	return q.probed + probed - r.paidProbes, q.cost + max(0, cost-r.paidCost)
}

// askForBlockers prepares for a refusal, once nothing more can come or little time is left.
func (r *round) askForBlockers(now clock.Time) {
	if from := r.replyBy.Add(-min(r.open.Deadline/6, 2*silentAfter)); now < from && !r.gathered() {
		r.nextDeal = min(r.nextDeal, from)
		return
	}
	for i := 0; i < len(r.groups) && !r.unsampled; i++ {
		if slices.ContainsFunc(r.waiters, func(q *Query) bool { return !r.meetsGroup(q, i) }) {
			t := &r.groups[i].total
			r.sharpen(i)
			r.eachLive(i, func(report *deal.Group, own *deal.Target) {
				if known := report.Total.Known(r.Arithmetic); r.Ranked || known.Width() > 0 && t.Matters(r.Arithmetic, known.Lo) {
					r.wantBlockers(t, own)
				}
			})
		}
	}
}

// weighDeadbands is the last step before a refusal. Only the joined total shows whether deadbands are in the way.
func (r *round) weighDeadbands() {
	if r.unsampled || r.overdrawn || !r.gathered() {
		return
	}
	for i := range r.groups {
		g, fed := &r.groups[i], false
		r.eachLive(i, func(report *deal.Group, _ *deal.Target) { fed = fed || report.Fed })
		if !fed || !slices.ContainsFunc(r.waiters, func(q *Query) bool { return !r.meetsGroup(q, i) }) {
			continue
		}
		g.deadbands = g.deadbands.Next(r.Arithmetic, &g.total, r.goals(i))
		r.eachLive(i, func(report *deal.Group, own *deal.Target) {
			if report.Fed {
				own.Deadbands = g.deadbands
			}
		})
	}
}

func (r *round) wantBlockers(t *tally.Total, own *deal.Target) {
	if r.Extreme && (!own.Blockers || own.Proven < t.Ceiling(r.Arithmetic)) {
		own.Proven = t.Ceiling(r.Arithmetic)
	}
	own.Blockers = true
}

// shareDemand gives each partition its share of the standing demand: a sum's accuracy in proportion to its sensors, or an extreme's whole accuracy.
// Promises cost pushes that nobody is billed for, so a caller with a budget shapes them only if it could pay for the worst case.
func (r *round) shareDemand(server Server) {
	streaming := 0.0
	for i := range r.shares {
		if report := r.shares[i].report; report != nil {
			streaming += report.Streaming
		}
	}
	if r.unsampled || !slices.ContainsFunc(r.waiters, func(q *Query) bool { return !q.noted }) || !server.MayShape(r.open.Caller, r.Question.Key, streaming) {
		return
	}
	for i := range r.shares {
		r.shares[i].wanted = make([]float64, len(r.shares[i].Groups))
	}
	for i := range r.groups {
		t, wanted := &r.groups[i].total, math.Inf(1)
		for _, q := range r.waiters {
			if !q.noted {
				wanted = min(wanted, q.goal().In(i).Wanted(r.Arithmetic, t))
			}
		}
		for _, p := range r.lane.places[i] {
			s := &r.shares[p.part]
			if s.wanted[p.group] = wanted; !r.Extreme {
				s.wanted[p.group] *= float64(s.group(p.group).Total.Sensors) / float64(t.Sensors)
			}
		}
	}
	for _, q := range r.waiters {
		q.noted = true
	}
}

// elsewhere is a partition's Close.Elsewhere. Without it, each would keep promises tight around a min of its own,
// and one with only dear sensors would take a count's slack to be free.
func (r *round) elsewhere(s *share) (told []float64) {
	for _, group := range s.Groups {
		if g := &r.groups[group]; r.Ranked {
			told = append(told, r.level(g))
		} else if r.Extreme {
			told = append(told, g.total.Proven.Hi)
		} else if r.Question.Aggregate == query.Count {
			told = append(told, g.dearest)
		}
	}
	for own := 0; own < len(told) && r.Extreme && !r.Ranked; own++ {
		if told[own] >= s.report.Groups[own].Total.Proven.Hi {
			told[own] = math.Inf(1) // It holds the min itself.
		}
	}
	return told
}
