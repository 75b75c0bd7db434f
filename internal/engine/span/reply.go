package span

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// withholds reports whether a group must be refused, because its verdict might rest on the limits of sensors that have yet to be tried.
func (r *round) withholds(q *Query, group int) bool {
	g, goal := &r.groups[group], q.goal()
	return r.unsampled || g.unreported && goal.VerdictByLimits(group) ||
		g.unheard.Sensors > 0 && goal.RestsOn(r.Arithmetic, group, &g.total, goal.Bounds(r.Arithmetic, group, &g.total, g.decimals), g.unheard)
}

// awaitsUnheard reports whether some waiter's verdict needs only those sensors.
func (r *round) awaitsUnheard() bool {
	for i := range r.groups {
		if r.groups[i].unheard.Sensors > 0 && slices.ContainsFunc(r.waiters, func(q *Query) bool { return r.withholds(q, i) }) {
			return true
		}
	}
	return false
}

func (r *round) result(q *Query, group int) waiting.Result {
	g := &r.groups[group]
	return waiting.Result{Total: &g.total, Decimals: g.decimals, Withheld: r.withholds(q, group)}
}

func (r *round) meetsGroup(q *Query, i int) bool {
	return r.result(q, i).Meets(q.goal(), r.Arithmetic, i)
}

// meets reports whether a waiter can be answered. Each partition is heard first, or given up, since it may know of a reading outside the limits.
func (r *round) meets(q *Query) bool {
	for i := range r.groups {
		if !r.meetsGroup(q, i) {
			return false
		}
	}
	// A verdict is withheld instead, and only if that partition could overturn it.
	return !r.any(func(s *share) bool {
		return s.report == nil && !s.hopeless || s.owesLimits && q.Question.Decision == nil
	})
}

// tightest is the round's answer or refusal, unless the waiter has an earlier one that is better.
func (c *Coordinator) tightest(now clock.Time, r *round, q *Query) (*api.Reply, clock.Time) {
	reply := r.bounds(now, q, true)
	if reply.Status == api.Refusal && r.overdrawn {
		reply.Reason = api.Overloaded
	} else if reply.Status == api.Refusal {
		q.goal().Refuse(reply, c.blame(now, r, q, reply.Groups))
	}
	if r.dropRefuted(q); !q.earlier.Beats(reply) {
		c.finish(r, q, reply)
		return reply, r.instant
	}
	kept := c.repeat(now, q)
	if kept.Probed, kept.Cost = r.spent(q); kept.Reason == api.Overloaded { // It was a replica's fallback, which blames nothing.
		kept.Reason, kept.Blockers, kept.BlockedStations = reply.Reason, reply.Blockers, reply.BlockedStations
		tally.BlameRange(kept)
	}
	return kept, q.earlier.Instant
}

func (c *Coordinator) keepTightest(now clock.Time, r *round, q *Query) {
	refusal, instant := c.tightest(now, r, q)
	q.keep(now, refusal, instant)
}

// repeat copies a query's earlier refusal, since the server may have that as a fallback.
func (c *Coordinator) repeat(now clock.Time, q *Query) *api.Reply {
	reply := q.earlier.Copy(now)
	if c.Witness != nil {
		c.Witness(reply, q.earlier.Reply, nil)
	}
	return reply
}

// bounds is a reply as far as the totals give it.
func (r *round) bounds(now clock.Time, q *Query, over bool) *api.Reply {
	if r.unsampled {
		return r.atLimits(q)
	}
	return waiting.Reply(now, q.goal(), r.Arithmetic, over, func(set int) waiting.Result { return r.result(q, set) })
}

func (r *round) atLimits(q *Query) *api.Reply {
	var stretched []*query.Stretched
	for i := range r.shares {
		stretched = append(stretched, r.shares[i].standIn.stretched)
	}
	return q.Question.AtLimits(api.TooSlow, query.JoinStretched(stretched...))
}

// finish adds what every reply from the evidence has.
func (c *Coordinator) finish(r *round, q *Query, reply *api.Reply) {
	reply.Probed, reply.Cost = r.spent(q)
	why := api.WhySilent
	if r.unsampled {
		why = api.WhyTooSlow
	}
	var reports []*deal.Report
	var outOfRange []string
	for i := range r.shares {
		s := &r.shares[i]
		joined := s.report
		if s.standIn != nil {
			s.standIn.list(&q.Request, why)
			joined, outOfRange = nil, append(outOfRange, s.standIn.outOfRange...)
		} else {
			outOfRange = append(outOfRange, joined.OutOfRange...)
		}
		if c.Witness != nil {
			reports = append(reports, joined)
		}
	}
	deal.Finish(reply, &q.Request, r.Arithmetic, outOfRange, func(set int) (details deal.Details) {
		for _, p := range r.lane.places[set] {
			s := &r.shares[p.part]
			if details.Unreachable += s.unreachableIn(p.group, c.selections); q.detailed() {
				details.Shares = append(details.Shares, s.group(p.group))
			}
		}
		details.Whole = r.groups[set].total.Known(r.Arithmetic)
		return details
	})
	if c.Witness != nil {
		c.Witness(reply, nil, reports)
	}
}

func (s *share) unreachableIn(own int, known *selections) int {
	switch {
	case s.lost:
		return s.Question.Sets[own].Size()
	case s.report != nil:
		return s.report.Groups[own].Unreachable
	}
	return len(s.outOfServiceIn(own, known))
}

// outOfServiceIn is for a partition that has not reported. The inventory alone shows that those sensors are unreachable.
func (p *lanePart) outOfServiceIn(own int, known *selections) map[string]bool {
	if p.outOfService == nil {
		p.outOfService = known.outOfService(p.Question)
	}
	return p.outOfService[own]
}

// blame says what was in the way. Nothing was, in the groups that are answered.
func (c *Coordinator) blame(now clock.Time, r *round, q *Query, groups []api.Group) *tally.Blame {
	// Unheard sensors block only some verdicts. All other waiters must share one blame, or a coordinator that is behind falls further behind by refusing.
	own := false
	for i := range r.groups {
		own = own || r.groups[i].unheard.Sensors > 0 && r.withholds(q, i)
	}
	if r.blame != nil && !own && tally.AnsweredAlike(groups, r.blamed) {
		return r.blame
	}
	blame := new(tally.Blame)
	if !own {
		r.blame, r.blamed = blame, groups
	}
	if r.unsampled {
		blame.AddUnsampled(q.Question, r.replyBy.Sub(q.Floor))
	}
	for i := 0; i < len(r.groups) && !r.unsampled; i++ {
		if groups != nil && groups[i].Status == api.Answer {
			continue
		}
		var unheard []tally.Blocker
		if r.withholds(q, i) {
			unheard = c.nameUnheard(r, i)
		}
		named := len(blame.Sensors)
		blame.AddSet(r.Arithmetic, i, &r.groups[i].total, r.groups[i].reachable, unheard, func(unprobed bool) {
			for _, p := range r.lane.places[i] {
				c.blameShare(now, r, p, unprobed, blame)
			}
			if !unprobed && (len(blame.Sensors) > named || r.onlySpentMatter(i)) {
				r.blameSpent(i, blame)
			}
		})
		if blame.HasRoom() && slices.ContainsFunc(r.lane.places[i], func(p place) bool { return !c.hasNamedAll(r, p) }) {
			blame.Incomplete(i)
		}
	}
	return blame
}

// nameUnheard includes the sensors of the partitions that have not reported.
func (c *Coordinator) nameUnheard(r *round, group int) []tally.Blocker {
	named := slices.Clip(r.groups[group].unheard.Named)
	for _, p := range r.lane.places[group] {
		if s := &r.shares[p.part]; s.report == nil && s.unheardIn(r, p.group).Sensors > 0 {
			named = append(named, s.limitsOf(c.server).named(p.group, c.selections)...)
		}
	}
	return named
}

// hasNamedAll reports whether the blockers of a share are all that matter. They may not have been asked for in time, or have been too many.
func (c *Coordinator) hasNamedAll(r *round, p place) bool {
	s := &r.shares[p.part]
	own, t := s.group(p.group), &r.groups[s.Groups[p.group]].total
	switch heldUp := int(own.Total.Blockers + own.Total.AwaitedSensors); {
	case !s.live():
		return len(s.limitsOf(c.server).blockers(p.group, c.selections)) == own.Total.Sensors
	case r.Extreme:
		return !t.Matters(r.Arithmetic, max(own.NamedBelow, min(own.Total.Blocked.Lo, own.Total.Awaited.Lo)))
	default:
		return heldUp == len(own.Spent) || !own.Unprobed && heldUp == len(own.Blockers)
	}
}

// onlySpentMatter reports whether all the sensors that the partitions name for a group have told all they can.
func (r *round) onlySpentMatter(group int) bool {
	for _, p := range r.lane.places[group] {
		s := &r.shares[p.part]
		own := s.group(p.group)
		for _, b := range own.Blockers {
			spent := slices.ContainsFunc(own.Spent, func(x tally.Blocker) bool { return x.Sensor == b.Sensor })
			if s.live() && !spent && r.groups[group].total.Matters(r.Arithmetic, b.Lowest) {
				return false
			}
		}
	}
	return true
}

// blameSpent is for a group that some sensors block. Its reachable part also lacks those that have told all they can.
func (r *round) blameSpent(group int, blame *tally.Blame) {
	for _, p := range r.lane.places[group] {
		s := &r.shares[p.part]
		for _, b := range s.group(p.group).Spent {
			if s.live() && r.groups[group].total.Matters(r.Arithmetic, b.Lowest) {
				blame.Add(&b)
			}
		}
	}
}

// blameShare names all the sensors of an absent partition, whatever it said before.
func (c *Coordinator) blameShare(now clock.Time, r *round, p place, unprobed bool, blame *tally.Blame) {
	s := &r.shares[p.part]
	if blame.Full() && !s.live() && !s.lost && len(s.outOfServiceIn(p.group, c.selections)) == 0 {
		return // There is no room for its stations, and none of its sensors would change the reason.
	}
	var blockers []tally.Blocker
	if own := s.group(p.group); s.live() && own.Unprobed == unprobed {
		blockers = own.Blockers
	} else if !s.live() && !unprobed {
		blockers = s.limitsOf(c.server).blockers(p.group, c.selections)
	}
	for _, b := range blockers {
		if !s.live() {
			b.SilentMs, b.Unreachable = now.Sub(s.silentSince).Milliseconds(), s.lost || s.outOfServiceIn(p.group, c.selections)[b.Sensor]
		}
		if r.groups[s.Groups[p.group]].total.Matters(r.Arithmetic, b.Lowest) {
			blame.Add(&b)
		}
	}
}
