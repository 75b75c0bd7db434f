package span

import (
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

const (
	// A round moves only if one part in moveShare of its deadline would be left.
	moveShare = 8
	// moveMargin is added to a move, since a replica's doubt about the next instant may be greater.
	moveMargin = time.Millisecond
)

// round answers queries about one instant, by which all of them had been sent.
type round struct {
	tally.Arithmetic
	name    deal.Round
	lane    *lane
	waiters []*Query
	// The partitions hear of it at opensAt. Until then it has no shares, and none of the fields after those are set.
	instant, opensAt clock.Time
	// dating is a state of the site from before the instant, or else from before a barrier that found this clock to have lost at most hidden.
	dating *deal.Vantage
	hidden time.Duration
	// fences is the site's when it opened.
	fences deal.Fences
	// disownings counts the earlier instants that a partition would not speak of.
	disownings int
	slot       slot
	// narrowest is nil, or else an earlier round of its waiters that is still gathering.
	narrowest *round

	shares []share
	// open is what every partition is told alike.
	open deal.Open
	// replyBy is the earliest of the waiters', and endsAt the latest with its overtime.
	replyBy, endsAt clock.Time
	// passed says that the site's barrier has passed barrierFrom.
	barrierFrom clock.Time
	passed      bool
	// unsampled says that the samples which its queries insist on cannot all be taken in time. Older ones must not be mistaken for those.
	unsampled bool

	// groups joins the shares, once it is joined, unless they have changed since.
	groups          []group
	joined, changed bool
	// putOff says that the last tick had no time for some waiter.
	putOff bool
	// blame is nil, or else that of the groups as they are, in a refusal whose own were blamed.
	blame  *tally.Blame
	blamed []api.Group
	// nextDeal is when to deal again, even if nothing has changed.
	nextDeal  clock.Time
	overdrawn bool
	// payer is the waiter for which the partitions have last been asked to probe.
	payer *Query
	// paidProbes and paidCost is what they had spent by then, which earlier payers have been charged.
	paidProbes int
	paidCost   float64
}

// group is one set of the question, over all the partitions.
type group struct {
	total tally.Total
	// decimals is nil unless some waiter needs the sum without rounding, and every partition has told it.
	decimals *query.DecimalSum
	// reachable is the same for the sensors that do not block.
	reachable *query.DecimalSum
	// unheard is as in a report. unreported says that some partition has neither reported nor been given up.
	unheard    tally.Unheard
	unreported bool
	// plans counts its batches of probes. The next waits until holdUntil for what the last will read.
	plans     int
	holdUntil clock.Time
	// dearest is the most that a unit of width has cost.
	dearest float64
	ranking ranking
	// deadbands is what the partitions were last told.
	deadbands tally.Deadbands
}

func (r *round) begin(now clock.Time, ro *roster, server Server) {
	first, l := r.waiters[0], r.lane
	r.open = deal.Open{
		Query: first.Request.Query, SkipOutOfService: first.Request.SkipOutOfService, InventoryVersion: r.Question.InventoryVersion,
		Caller: first.Caller, Deadline: first.deadline(), Within: deal.NoAccuracy, Percent: deal.NoAccuracy,
		Explain: first.Request.Explain, List: first.Request.List, SettledByLimits: first.Question.SettledByLimits(first.Request.Accuracy),
		Respelt: first.Question.Respelt, Aged: r.told(now),
	}
	if now < l.probedAt.Add(idleLife) {
		r.open.OffersFor = 1
	}
	if r.unsampled = first.Floor != clock.Never && r.instant < l.sampledAt(first); r.unsampled {
		// The partitions are asked only how many of their sensors are unreachable.
		r.open.Explain, r.open.List, r.open.SettledByLimits = false, false, false
	} else if first.Floor != clock.Never {
		r.open.Floored, r.open.Floor = true, r.instant.Sub(first.Floor)
	}
	r.replyBy, r.endsAt, r.barrierFrom, r.nextDeal = clock.Never, now, r.instant, clock.Never
	for _, q := range r.waiters {
		r.replyBy, r.endsAt, r.barrierFrom = min(r.replyBy, q.ReplyBy), max(r.endsAt, q.LastBy), max(r.barrierFrom, q.Arrived)
		r.open.Hurry, r.open.Resent = r.open.Hurry || q.Request.Hurry, r.open.Resent || q.Request.SpentMs > 0
		r.open.Require(q.Request.Accuracy)
		r.open.Decides = r.open.Decides || q.Question.Decision != nil && !r.unsampled
		if q.Caller != first.Caller {
			r.open.Caller = deal.Caller{} // One caller's flood must not put the others behind.
		}
	}
	r.shares, r.groups, r.payer = make([]share, len(l.parts)), make([]group, len(l.places)), first
	for i := range r.shares {
		r.shares[i] = share{lanePart: &l.parts[i], respelt: r.open.Respelt, stage: uint8(l.stage)}
		r.shares[i].begin(now, ro, server.Servers(l.parts[i].Partition), r.open.FirstTarget())
	}
}

// openFor is the Open for a partition's present replica.
func (r *round) openFor(now clock.Time, s *share, ro *roster) *deal.Open {
	open, to := r.open, s.present.server
	open.Left = r.replyBy.Sub(now) - ro.trip(to) - handOver
	open.Overtime = r.endsAt.Sub(now) - open.Left + silentAfter
	open.Instant = deal.Dating{At: r.instant, Age: now.Sub(r.instant)}
	if peer := r.dating.Peer(to); to == ro.self {
		open.Instant.Echo = r.instant
	} else if peer != nil {
		if open.Instant.Echo, open.Instant.EchoOf, open.Instant.Since = peer.Sent, peer.Origin, r.instant.Sub(peer.Arrived); r.instant < peer.Arrived {
			open.Instant.Since -= r.hidden
		}
	}
	for i := 0; i < len(s.Groups) && open.SettledByLimits; i++ {
		open.VerdictByLimits = append(open.VerdictByLimits, slices.ContainsFunc(r.waiters, func(q *Query) bool { return q.goal().VerdictByLimits(int(s.Groups[i])) }))
	}
	return &open
}

func (r *round) close(server Server) {
	for i := range r.shares {
		s := &r.shares[i]
		for k := range s.replicas {
			if to := &s.replicas[k]; to.asked && !to.void {
				c := new(deal.Close)
				if to == s.source && s.wanted != nil {
					c.Wanted, c.Elsewhere, c.Foci = s.wanted, r.elsewhere(s), r.foci(s)
				}
				server.Send(to.server, &deal.Message{Partition: s.Partition, Round: r.name, Close: c})
			}
		}
	}
}

// dropWaiters keeps those for which done reports false.
func (r *round) dropWaiters(done func(*Query) bool) {
	r.waiters, r.replyBy = slices.DeleteFunc(r.waiters, done), clock.Never
	for _, q := range r.waiters {
		r.replyBy = min(r.replyBy, q.ReplyBy)
	}
}

func (r *round) any(is func(*share) bool) bool {
	for i := range r.shares {
		if is(&r.shares[i]) {
			return true
		}
	}
	return false
}

// join brings the groups up to date, and reports whether they may have changed. The first time, it waits for every partition that may yet speak.
func (r *round) join(now clock.Time, ro *roster, server Server) bool {
	for i := range r.shares {
		r.changed = r.shares[i].watch(now, r, ro, server) || r.changed
	}
	if r.joined && !r.changed || !r.joined && now < r.replyBy && r.any((*share).behind) {
		return false
	}
	for i := range r.groups {
		g := &r.groups[i]
		g.total, g.decimals, g.unheard, g.unreported = tally.Total{Tally: r.Empty()}, nil, tally.Unheard{}, false
	}
	for i := range r.shares {
		s := &r.shares[i]
		if s.standIn = nil; s.report == nil || r.unsampled {
			s.standIn = s.limitsOf(server)
		}
		r.overdrawn = r.overdrawn || s.report != nil && s.report.Overdrawn
		if s.report != nil && r.open.Decides {
			s.allHeard = !slices.ContainsFunc(s.report.Groups, func(g deal.Group) bool { return g.Unheard })
		}
		for own, group := range s.Groups {
			g, t := &r.groups[group], &s.group(own).Total
			if s.absent && s.standIn == nil {
				// What it has proved stays true, but what it expected will not come.
				stuck := blocking(r.Arithmetic, t.Known(r.Arithmetic), t.Magnitude, t.Sensors)
				stuck.SampledAt, stuck.Order, t = t.SampledAt, t.Order.Stuck(), &stuck
			}
			g.total.Join(r.Arithmetic, t)
			g.unheard.Join(r.Arithmetic, s.unheardIn(r, own))
			g.unreported = g.unreported || s.report == nil && !s.lost
		}
	}
	for i := range r.groups {
		r.joinDecimals(i)
		r.groups[i].reachable = r.joinReachable(i)
	}
	if !r.joined && r.lane.stage != stills.LookingBack {
		r.shareDemand(server)
	}
	r.joined, r.changed, r.blame = true, false, nil
	return true
}

// group is what was last joined of one of its own groups.
func (s *share) group(own int) *deal.Group {
	if s.standIn != nil {
		return &s.standIn.groups[own]
	}
	return &s.report.Groups[own]
}

// unheardIn counts all of a group's sensors, if the partition has not told which they are.
func (s *share) unheardIn(r *round, own int) tally.Unheard {
	g := s.group(own)
	if s.report == nil && !s.lost && !s.allHeard || g.Unheard && g.UnheardSensors.Sensors == 0 {
		return g.Total.AllUnheard(r.Arithmetic)
	}
	return g.UnheardSensors
}

// joinDecimals asks for a group's sum without rounding, if some waiter needs that, and joins it once all have told it.
func (r *round) joinDecimals(i int) {
	g := &r.groups[i]
	bounds := g.total.Bounds(r.Arithmetic)
	if !slices.ContainsFunc(r.waiters, func(q *Query) bool { return q.goal().NeedsDecimals(i, &g.total, bounds) }) {
		return
	}
	sum, whole := new(query.DecimalSum), true
	for _, p := range r.lane.places[i] {
		s := &r.shares[p.part]
		own := s.group(p.group)
		ends := own.Decimals
		if s.standIn != nil {
			ends = s.standIn.decimals(p.group)
		} else {
			s.revise(p.group, func(t *deal.Target) { t.Decimals = true })
		}
		whole = whole && sum.Join(ends, own.Total.Sensors)
	}
	if whole {
		g.decimals = sum
	}
}

// joinReachable is joinDecimals for the sensors that do not block. An absent partition has none.
func (r *round) joinReachable(i int) *query.DecimalSum {
	t := &r.groups[i].total
	if t.Blockers == 0 || !slices.ContainsFunc(r.waiters, func(q *Query) bool { return q.goal().In(i).ReachableNeedsDecimals(r.Arithmetic, t) }) {
		return nil
	}
	sum, sensors := new(query.DecimalSum), 0
	r.eachLive(i, func(report *deal.Group, own *deal.Target) {
		ends, others := report.Reachable, report.Total.Sensors-int(report.Total.Blockers)
		if own.Decimals = true; report.Total.Blockers == 0 {
			ends = report.Decimals
		}
		if sum.Join(ends, others) {
			sensors += others
		}
	})
	if sensors != t.Sensors-int(t.Blockers) {
		return nil
	}
	return sum
}

// gathered reports whether the partitions that speak have nothing more on its way.
func (r *round) gathered() bool {
	return !r.any(func(s *share) bool { return s.behind() || s.live() && !s.report.Idle })
}

// exhausted reports whether waiting would gain nothing. An absent partition may be back at any time until it counts as lost.
func (r *round) exhausted() bool {
	return r.unsampled || r.gathered() && !r.any(func(s *share) bool { return s.absent && !s.lost && !s.missed }) && !r.awaitsUnheard()
}

func (r *round) disowned() bool { return r.any(func(s *share) bool { return s.disowned }) }

// nextInstant is where all partitions should move, if this instant is in the way. gathered says that it can get no tighter.
func (r *round) nextInstant(now clock.Time, gathered bool) (next clock.Time, moves bool) {
	var later time.Duration
	needs := r.open.Deadline / moveShare
	for i := range r.shares {
		if s := &r.shares[i]; s.live() {
			if later = max(later, s.report.Later); s.report.Stale {
				moves, needs = true, handOver // This instant gives only the limits.
			}
		}
	}
	for i := 0; i < len(r.groups) && later > 0 && !moves; i++ {
		if t := &r.groups[i].total; t.Spent > 0 {
			_, target := r.strictest(i, t, 1)
			moves = t.InstantBlocks(r.Arithmetic, target, gathered)
		} else if gathered && t.Blockers == 0 {
			// A partition may have chosen its probes while a sensor seemed spent, and so have asked it nothing.
			moves = slices.ContainsFunc(r.waiters, func(q *Query) bool { return !r.meetsGroup(q, i) })
		}
	}
	if next = r.instant.Add(later + moveMargin); r.disowned() {
		// It has most likely just started, or is about to take on the inventory.
		next, moves = max(next, now.Add(handOver<<min(r.disownings, 6))), true
	}
	return next, moves && !r.unsampled && r.replyBy.Sub(max(now, next)) > needs
}
