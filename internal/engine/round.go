package engine

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/fetch"
)

const (
	// maxRounds bounds how often a query is given a new instant.
	maxRounds = 16
	// openSpacing sets the gap between looks at a round, and awaitSpacing that between rounds, by how many parts it awaits.
	openSpacing, awaitSpacing = 20 * time.Microsecond, 100 * time.Microsecond
)

// round answers queries about one instant, which is later than all their arrivals.
type round struct {
	lane    *lane
	shard   *shard
	instant clock.Time
	// urgency is the deadline that vouches are to be in time for. A count speaks for all its lanes.
	urgency time.Duration
	groups  []group
	waiters []*waiter
	// replyBy is the earliest of the waiters'.
	replyBy, nextLook clock.Time
	// unsent is set while a reply is held back only for want of the quorum's confirmation.
	unsent bool
	// rushed is set while there is no time to read the evidence again before replying.
	rushed bool
	// light is the lane's when the round opened. changed is set from a read that finds news until the round acts on that.
	light, changed bool
	readAt         clock.Time
	probed         []int32
}

func (e *Engine) newRound(now clock.Time, l *lane, instant clock.Time, waiters []*waiter) *round {
	r, _ := l.allowance.spare.Get().(*round)
	if r == nil {
		r = new(round)
	}
	groups := slices.Grow(r.groups[:0], len(l.layouts))[:len(l.layouts)]
	*r = round{lane: l, shard: l.shard, instant: instant, readAt: now, urgency: l.deadline, waiters: append(r.waiters[:0], waiters...), groups: groups}
	if l.census != nil {
		r.urgency = cmp.Or(l.census.deadlines.shortest(now), l.deadline)
	}
	for i, layout := range l.layouts {
		g := &r.groups[i]
		*g = group{layout: layout, index: i, holdUntil: instant, filing: g.filing}
		if l.census != nil && l.census.rolls != nil {
			g.roll = &l.census.rolls[i]
		} else if l.kept != nil {
			g.kept = l.kept[i]
		}
	}
	return r
}

// recycle gives up a round that has no waiters left, and reports whether it did.
func (r *round) recycle() bool {
	done := len(r.waiters) == 0
	if done {
		r.lane.allowance.spare.Put(r)
	}
	return done
}

func (e *Engine) isDue(now clock.Time, r *round) bool {
	return now >= r.nextLook || r.unsent || now.Add(e.replyDelay()) >= r.replyBy
}

// findDue lists the rounds that may need attention in this step.
func (e *Engine) findDue(now clock.Time) {
	for _, r := range e.rounds {
		fetch.Value(r)
	}
	e.due = e.due[:0]
	for _, r := range e.rounds {
		if e.isDue(now, r) {
			e.due = append(e.due, r)
		}
	}
}

func (e *Engine) advanceRounds(now clock.Time) {
	for _, r := range e.due {
		fetch.Value(r)
	}
	e.due = slices.DeleteFunc(e.due, func(r *round) bool { return !e.isDue(now, r) })
	for batch := range slices.Chunk(e.due, fetchBatch) {
		e.fetchRounds(batch)
		for _, r := range batch {
			e.attend(now, r)
		}
	}
	clear(e.due)
	e.rounds = slices.DeleteFunc(e.rounds, (*round).recycle)
}

// attend does as much for a round as its lane has time for.
func (e *Engine) attend(now clock.Time, r *round) {
	a, due := r.lane.allowance, e.lastChance(now, r.replyBy, r.lane)
	if r.rushed = a.exhausted(now); now >= r.nextLook && a.free(now) || due && !r.rushed {
		e.look(now, r)
	} else if due || r.unsent && e.confirmed >= r.waiters[0].arrived {
		e.settle(now, r, false)
		e.charge(now, a)
	}
}

// takeIn reads what has arrived for a round, once in a step.
func (e *Engine) takeIn(now clock.Time, r *round) {
	for i := 0; i < len(r.groups) && r.readAt != now; i++ {
		g := &r.groups[i]
		r.changed = e.readOpen(now, r, g) || r.changed || g.planned == 0 && now >= g.holdUntil && g.holdUntil > r.instant
	}
	r.readAt = now
}

// glimpse is as much of a look as changes only the round's shard. Most often that is all of it.
func (e *Engine) glimpse(now clock.Time, r *round) {
	e.takeIn(now, r)
	if !r.changed && e.waiting(now, r) && !r.stale(now) {
		e.lookLater(now, r, 0)
	}
}

// look takes in what has arrived for a round, and acts on it.
func (e *Engine) look(now clock.Time, r *round) {
	e.takeIn(now, r)
	e.advance(now, r, r.changed)
	r.changed = false
	e.lookLater(now, r, e.charge(now, r.lane.allowance))
}

func (e *Engine) lookLater(now clock.Time, r *round, work time.Duration) {
	gap := max(min(time.Duration(r.openParts())*openSpacing, r.lane.deadline/25), e.restAfter(r.lane, work))
	r.nextLook = min(r.replyBy, now.Add(max(gap, 1)))
}

func (r *round) openParts() (open int) {
	for i := range r.groups {
		open += len(r.groups[i].open)
	}
	return open
}

// stale reports whether the evidence about the round's instant is no longer kept.
func (r *round) stale(now clock.Time) bool { return now.Sub(r.instant) > evidence.Memory }

// waiting reports whether anything that is worth waiting for is on its way.
func (e *Engine) waiting(now clock.Time, r *round) bool {
	left := r.replyBy.Sub(now) - min(e.pacer.LikelyDelay(), r.lane.deadline/10)
	for i := range r.groups {
		t := &r.groups[i].total
		// Doubtful sensors are not waited for to the very end, where the refusal could miss the deadline.
		early := r.lane.deadline / 20
		if t.doubtful == t.slow {
			early = r.lane.deadline / 8
		}
		if givenUp := t.coming+t.unsolicited == 0 && left < min(early, 4*slack); t.waiting() && !givenUp {
			return true
		}
	}
	return false
}

// advance replies to the waiters whose outcome is known, and probes for the rest.
func (e *Engine) advance(now clock.Time, r *round, changed bool) {
	if changed || r.unsent || e.lastChance(now, r.replyBy, r.lane) {
		e.settle(now, r, false)
	}
	if changed && len(r.waiters) > 0 {
		for i := range r.groups {
			e.tighten(now, r, &r.groups[i])
		}
	}
	if stale := r.stale(now); len(r.waiters) > 0 && (!e.waiting(now, r) || stale) {
		if !stale && now > r.instant && e.blockersEased(now, r) {
			e.advance(now, r, true)
			return
		}
		e.retry(now, r, stale)
		e.settle(now, r, true)
	}
}

// blockersEased looks again, before refusing, at the sensors that the round gave up on while it waited for others.
func (e *Engine) blockersEased(now clock.Time, r *round) (eased bool) {
	for i := range r.groups {
		if g := &r.groups[i]; g.total.blockers > 0 {
			before := g.total
			e.readLoose(now, r, g)
			eased = eased || g.total.unreachable < before.unreachable || g.total.blockers < before.blockers || g.total.waiting() && !before.waiting()
		}
	}
	return eased
}

// retry gives a new instant to the waiters that only this one has failed.
func (e *Engine) retry(now clock.Time, r *round, stale bool) {
	unlucky := stale
	for i := range r.groups {
		t := &r.groups[i].total
		unlucky = unlucky || t.spent > 0 && t.spent == t.blockers
	}
	r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool {
		again := unlucky && !w.overdrawn && w.rounds < maxRounds && w.replyBy.Sub(now) > r.lane.deadline/20 || stale
		if again = again && !w.met(r); again {
			w.notBefore = now
			e.enqueue(r.lane, w)
		}
		return again
	})
}

// settle replies to every waiter that is met or out of time, and with final to all the others too.
func (e *Engine) settle(now clock.Time, r *round, final bool) {
	var replier *replier
	r.replyBy, r.unsent = clock.Never, false
	if !r.rushed && slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.beyondHope(r) }) {
		replier = e.newReplier(now, r)
		replier.reread(e.readLoose) // Some blockers may be back.
	}
	r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool {
		expired := e.lastChance(now, w.replyBy, r.lane)
		if over := expired || final || w.overdrawn || replier != nil && replier.fresh && w.beyondHope(r); over || w.met(r) {
			if w.arrived > e.confirmed && now < w.replyBy {
				r.unsent = true
			} else {
				if replier == nil {
					replier = e.newReplier(now, r)
				}
				replier.reply(w, over)
			}
		}
		if !w.done {
			r.replyBy = min(r.replyBy, w.replyBy)
		}
		return w.done
	})
}
