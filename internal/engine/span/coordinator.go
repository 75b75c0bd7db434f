package span

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

// A tick makes at most mostUnhurried replies and fallbacks for queries that have over unhurried left.
// Thousands at once would hold up the short deadlines of other callers, and let more thousands gather for the next tick.
const mostUnhurried, unhurried = 256, time.Second

// Coordinator answers queries by joining the reports of partitions. It is not safe for concurrent use.
type Coordinator struct {
	// Witness, unless it is nil, is told of the reports that each reply or fallback joins. A partition that stands at its limits has nil.
	// A reply that only repeats an earlier one is given with that, and no reports.
	Witness func(reply, repeats *api.Reply, reports []*deal.Report)

	server Server
	queue  *Queue
	*roster
	// recent is the states of the site that it has seen lately, oldest first.
	recent []*deal.Vantage
	// last is the latest round that was opened.
	last  deal.Round
	lanes map[laneKey]*lane
	// due is the lanes that have waiters which are not held.
	due []*lane
	// flows has those that are, with short deadlines first.
	flows  []*flow
	flowOf map[flowKey]*flow
	// arrivals have yet to join a lane. Some wait for their sensors to be found.
	arrivals []*Query
	rounds   []*round
	byName   map[deal.Round]*round
	cleanup  clock.Time
	sweep    waiting.Sweep
	// answered has the instant that last answered each question that is asked with an age.
	answered map[string]clock.Time
	// selections lasts until the next cleanup.
	selections *selections
	// unhurriedMade counts against mostUnhurried.
	unhurriedMade int
}

// New returns a coordinator on server self. No other, nor an earlier start of this one, may have had its id.
func New(id uint64, self int, server Server, queue *Queue) *Coordinator {
	return &Coordinator{
		server: server, queue: queue, roster: newRoster(self), last: deal.Round{Coordinator: id},
		lanes: map[laneKey]*lane{}, byName: map[deal.Round]*round{}, answered: map[string]clock.Time{}, cleanup: -clock.Never, flowOf: map[flowKey]*flow{}, selections: newSelections(),
	}
}

// Busy reports whether there are queries in hand.
func (c *Coordinator) Busy() bool { return len(c.arrivals)+len(c.due)+len(c.flows)+len(c.rounds) > 0 }

// Ask takes a query.
func (c *Coordinator) Ask(q *Query) { c.arrivals = append(c.arrivals, q) }

// admit reports whether a query has joined its lane, or has run out of time.
func (c *Coordinator) admit(now clock.Time, q *Query) bool {
	if at := q.failedAt; at != (address{}) {
		c.of(at.partition, at.server).shun(now)
		q.failedAt = address{}
	}
	if !c.server.Find(q) {
		return now >= q.ReplyBy
	}
	if q.Gathers && !q.Question.Periodic {
		return true
	}
	key := keyOf(q)
	l := c.lanes[key]
	if l == nil {
		l = newLane(now, q)
		c.lanes[key] = l
	}
	if q.Floor != clock.Never && q.Stage.Fresh() { // A round that opened before its instant would take no room in the queue until too late.
		l.nextRound = max(l.nextRound, c.instantFor(now, l, q))
	}
	c.makeDue(l)
	l.waiters, l.used = append(l.waiters, q), now
	q.fallbacks.Hurry()
	return true
}

func (c *Coordinator) makeDue(l *lane) {
	if !l.due {
		c.due, l.due = append(c.due, l), true
	}
}

// Take takes a replica's message.
func (c *Coordinator) Take(now clock.Time, from int, m *deal.Message) {
	c.hear(now, from, m)
	if r := c.byName[m.Round]; r != nil && r.shares != nil {
		if i, found := r.lane.placeOf[m.Partition]; found && r.shares[i].take(now, from, m) {
			r.changed = true
		}
	}
}

// Tick does what is due. Call it after each batch of inputs, and every millisecond or two while the coordinator is Busy.
func (c *Coordinator) Tick(now clock.Time, site *deal.Vantage) {
	if site != c.site {
		c.site, c.recent = site, append(c.recent, site)
		c.recent = c.recent[slices.IndexFunc(c.recent, func(v *deal.Vantage) bool { return site.At.Sub(v.At) < datingLife && v.Catalog == site.Catalog }):]
	}
	c.unhurriedMade = 0
	c.dropGone(now)
	c.arrivals = slices.DeleteFunc(c.arrivals, func(q *Query) bool { return c.admit(now, q) })
	transit := c.transit()
	for _, l := range c.due {
		if now >= l.nextRound {
			c.offer(now, l, transit)
		}
	}
	c.due = slices.DeleteFunc(c.due, func(l *lane) bool {
		l.due = slices.ContainsFunc(l.waiters, func(q *Query) bool { return q.heldIn == nil })
		return !l.due
	})
	c.release(now, transit)
	for i, r := range c.rounds {
		for r != nil {
			moved := c.advance(now, r)
			c.queue.follow(now, r, transit)
			if c.rounds[i] = r; len(r.waiters) == 0 {
				if c.close(r.narrowest); moved == nil || moved.narrowest != r {
					c.close(r)
				}
				r.narrowest = nil
			}
			r = moved
		}
	}
	c.rounds = slices.DeleteFunc(c.rounds, func(r *round) bool { return len(r.waiters) == 0 })
	if now >= c.cleanup {
		c.cleanup, c.selections = now.Add(time.Second), newSelections()
		maps.DeleteFunc(c.answered, func(_ string, at clock.Time) bool { return now.Sub(at) > keptFor })
		forgetIdle(now, c.lanes)
	}
}

// openLane starts a round for the waiters whose instant can be chosen. The queue has room for the sponsor, and the others ride with it.
func (c *Coordinator) openLane(now clock.Time, l *lane, sponsor *Query) {
	var waiters []*Query
	instant, dating := -clock.Never, c.site
	l.waiters = slices.DeleteFunc(l.waiters, func(q *Query) bool {
		q.heldIn = nil
		switch confirmed := passed(now, c.site, c.server, q.Arrived); {
		case q.Catalog != c.site.Catalog:
			c.Ask(q)
		case !c.site.InTouch || now >= q.LastBy:
			c.giveUp(now, q)
		// Only a barrier shows how much of a query's age this clock may have missed.
		case c.site.Confirmed.At == -clock.Never || (q.age() > 0 || !q.Stage.Fresh()) && !confirmed:
			return false
		default:
			if waiters = append(waiters, q); c.instantFor(now, l, q) > instant {
				instant, dating = c.instantFor(now, l, q), q.Met
			}
		}
		return true
	})
	if len(l.waiters) > 0 {
		c.makeDue(l)
	}
	if waiters != nil {
		r := c.open(now, l, waiters, instant, dating)
		if instant <= now {
			c.queue.enter(r, sponsor.Caller)
		}
		c.rounds, l.nextRound = append(c.rounds, r), now.Add(l.spacing)
	}
}

// instantFor is the earliest that suits a query, since slow sensors have had the longest to tell of that.
func (c *Coordinator) instantFor(now clock.Time, l *lane, q *Query) clock.Time {
	if !q.Stage.Fresh() {
		return c.earlierFor(now, q)
	}
	at := min(q.Arrived, clock.NoLater(q.Arrived, c.site.Confirmed.Hidden-q.age()))
	if q.Floor != clock.Never {
		if at = q.Arrived; l.sampledAt(q) < q.ReplyBy {
			at = max(at, l.sampledAt(q))
		}
	}
	return max(at, q.editedAt, c.site.Since, now.Add(-oldestInstant))
}

// nearestBefore is the best state of the site to date an instant from. A replica must allow for its clock having stood still at any time since that.
func (c *Coordinator) nearestBefore(instant clock.Time, otherwise *deal.Vantage) *deal.Vantage {
	for _, v := range slices.Backward(c.recent) {
		if otherwise.At < v.At && v.At <= instant {
			return v
		} else if v.At <= otherwise.At {
			break
		}
	}
	return otherwise
}

func (c *Coordinator) open(now clock.Time, l *lane, waiters []*Query, instant clock.Time, dating *deal.Vantage) *round {
	c.last.Number++
	r := &round{Arithmetic: l.Arithmetic, name: c.last, lane: l, waiters: waiters, instant: instant, opensAt: max(now, instant), dating: dating, hidden: c.site.Confirmed.Hidden, fences: c.site.Fences}
	c.byName[r.name] = r
	return r
}

// close ends a round, which may be nil.
func (c *Coordinator) close(r *round) {
	if r != nil {
		delete(c.byName, r.name)
		r.close(c.server)
	}
}

// giveUp is for a query that can have no further round.
func (c *Coordinator) giveUp(now clock.Time, q *Query) {
	if q.Gathers {
		return
	}
	if q.earlier.Reply == nil {
		c.server.Reply(q, nil, clock.Never)
	} else {
		q.send(c.site, c.server, c.repeat(now, q), q.earlier.Instant)
	}
}

// advance replies to the waiters whose outcome is known, and has the partitions work for the rest.
// It returns nil unless they have all moved to another round.
func (c *Coordinator) advance(now clock.Time, r *round) (moved *round) {
	if r.waiters[0].Catalog != c.site.Catalog || r.instant < c.site.Since || !slices.Equal(r.fences, c.site.Fences) {
		r.dropWaiters(func(q *Query) bool {
			q.probed, q.cost = r.spent(q)
			c.Ask(q)
			return true
		})
		return nil
	}
	if r.narrowest != nil && !c.gatherNarrowest(now, r.narrowest, r.waiters) {
		c.close(r.narrowest)
		r.narrowest, r.nextDeal = nil, now
	}
	if r.shares == nil {
		r.dating = c.nearestBefore(r.instant, r.dating)
		if now < r.opensAt {
			return nil // Only a reading of this clock that has passed can be found on another.
		}
		r.begin(now, c.roster, c.server)
		c.queue.enter(r, r.waiters[0].Caller) // It has moved, or has waited for its instant.
	}
	if !r.passed && passed(now, c.site, c.server, r.barrierFrom) {
		r.passed, r.changed = true, true
	}
	changed := r.join(now, c.roster, c.server) || r.putOff
	r.putOff = false
	if r.joined && r.passed && changed || now >= r.replyBy || !c.site.InTouch {
		c.settle(now, r, !c.site.InTouch)
	}
	if len(r.waiters) > 0 && r.joined && !r.putOff && (changed || now >= r.nextDeal) && r.lane.stage != stills.LookingBack {
		moved = c.proceed(now, r)
	}
	if r.lane.stage.Fresh() {
		c.leaveFallbacks(now, r, changed)
	} else {
		c.leaveEarlier(now, r)
	}
	for i := 0; i < len(r.shares) && len(r.waiters) > 0 && !r.overdrawn; i++ {
		r.shares[i].speak(now, r, c)
	}
	return moved
}

// proceed moves a round, or deals again, or else refuses if nothing more can come.
func (c *Coordinator) proceed(now clock.Time, r *round) (moved *round) {
	next, moves := r.nextInstant(now, false)
	if !moves && !r.deal(now, c.server) {
		next, moves = r.nextInstant(now, r.gathered())
	}
	if !moves {
		r.askForBlockers(now)
		if r.weighDeadbands(); r.overdrawn || r.exhausted() && r.narrowest == nil {
			c.settle(now, r, true)
		}
		return nil
	}
	r.bill()
	for i := 0; i < len(r.waiters) && r.passed && r.lane.stage.Fresh(); i++ {
		c.keepTightest(now, r, r.waiters[i])
	}
	moved = c.open(now, r.lane, r.waiters, next, r.dating)
	r.passNarrowest(moved)
	if moved.disownings, r.waiters = r.disownings, nil; r.disowned() {
		moved.disownings++
	}
	return moved
}

// settle replies to every waiter that is met or out of time, and with final to all the others too.
func (c *Coordinator) settle(now clock.Time, r *round, final bool) {
	if !r.lane.stage.Fresh() {
		c.settleEarlier(now, r, final)
		return
	}
	r.dropWaiters(func(q *Query) bool {
		over, spare := now >= q.ReplyBy, now < q.LastBy && c.site.InTouch
		switch {
		case !r.passed && spare:
		case !r.passed || !r.joined:
			c.giveUp(now, q)
			return true
		case spare && c.putsOff(now, r, q):
		case over || final || r.meets(q):
			c.made(now, q)
			reply, instant := c.tightest(now, r, q)
			if reply.Status == api.Answer {
				c.noteAnswer(r)
			}
			tally.Defer(reply, r.any(func(s *share) bool { return s.missed }))
			if reply.Status == api.Answer || final || !spare || r.exhausted() && r.narrowest == nil {
				q.send(c.site, c.server, reply, instant)
				return true
			}
			c.server.Fallback(q, reply, instant)
			q.fallbacks.End()
		}
		if over {
			q.BeginOvertime()
		}
		return false
	})
}

// putsOff reports whether a waiter is left for the next tick.
func (c *Coordinator) putsOff(now clock.Time, r *round, q *Query) bool {
	waits := c.unhurriedMade >= mostUnhurried && q.ReplyBy.Sub(now) > unhurried
	r.putOff = r.putOff || waits
	return waits
}

func (c *Coordinator) made(now clock.Time, q *Query) {
	if q.ReplyBy.Sub(now) > unhurried {
		c.unhurriedMade++
	}
}

// leaveFallbacks lets the server refuse from the evidence if this loop is held up past a deadline.
func (c *Coordinator) leaveFallbacks(now clock.Time, r *round, changed bool) {
	for _, q := range r.waiters {
		if changed && q.earlier.Reply != nil {
			r.dropRefuted(q)
		}
		if !q.fallbacks.Due(now, changed) || !r.passed || !r.joined || c.putsOff(now, r, q) {
			continue
		}
		c.made(now, q)
		q.fallbacks.Made(now, q.ReplyBy, r.lane.listing)
		refusal := r.bounds(now, q, false)
		if tally.CutShort(refusal); !q.earlier.Beats(refusal) {
			c.finish(r, q, refusal)
			c.server.Fallback(q, refusal, r.instant)
		}
	}
}
