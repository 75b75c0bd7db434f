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
	probed []int32
}

func (e *Engine) newRound(now clock.Time, l *lane, instant clock.Time, waiters []*waiter) *round {
	r, _ := l.allowance.spare.Get().(*round)
	if r == nil {
		r = new(round)
	}
	groups := slices.Grow(r.groups[:0], len(l.layouts))[:len(l.layouts)]
	*r = round{lane: l, instant: instant, urgency: l.deadline, waiters: append(r.waiters[:0], waiters...), groups: groups}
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

func (e *Engine) advanceRounds(now clock.Time) {
	for _, r := range e.rounds {
		fetch.Value(r)
	}
	e.due = e.due[:0]
	for _, r := range e.rounds {
		if now >= r.nextLook || r.unsent || now.Add(e.load.stint) >= r.replyBy {
			e.due = append(e.due, r)
		}
	}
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

// look takes in what has arrived for a round, and acts on it.
func (e *Engine) look(now clock.Time, r *round) {
	changed := false
	for i := range r.groups {
		g := &r.groups[i]
		changed = e.readOpen(now, r, g) || changed || g.planned == 0 && g.plans > 0 && now >= g.holdUntil && g.holdUntil > r.instant
	}
	e.advance(now, r, changed)
	r.nextLook = max(r.nextLook, min(r.replyBy, now.Add(e.restAfter(r.lane, e.charge(now, r.lane.allowance)))))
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
	open, waiting := 0, false
	for i := range r.groups {
		t := &r.groups[i].total
		// Doubtful sensors are not waited for to the very end, where the refusal could miss the deadline.
		early := r.lane.deadline / 20
		if t.doubtful == t.slow {
			early = r.lane.deadline / 8
		}
		givenUp := t.coming+t.unsolicited == 0 && r.replyBy.Sub(now) < min(early, 4*slack)
		open, waiting = open+len(r.groups[i].open), waiting || t.waiting() && !givenUp
	}
	if stale := now.Sub(r.instant) > evidence.Memory; len(r.waiters) > 0 && (!waiting || stale) {
		if !stale && now > r.instant && e.blockersEased(now, r) {
			e.advance(now, r, true)
			return
		}
		e.retry(now, r, stale)
		e.settle(now, r, true)
	}
	r.nextLook = min(r.replyBy, now.Add(min(time.Duration(open)*openSpacing, r.lane.deadline/25)))
}

// blockersEased looks again, before refusing, at the sensors that the round gave up on while it waited for others.
func (e *Engine) blockersEased(now clock.Time, r *round) (eased bool) {
	for i := range r.groups {
		if g := &r.groups[i]; g.total.blockers > 0 {
			before := g.total
			e.readLoose(now, r, g)
			if g.total.unreachable < before.unreachable {
				r.lane.nextRenewal, eased = now, true // A sensor that is back may now be worth a probe.
			}
			eased = eased || g.total.blockers < before.blockers || g.total.waiting() && !before.waiting()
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
	r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool {
		expired := e.lastChance(now, w.replyBy, r.lane)
		if over := expired || final || w.overdrawn; over || w.met(r) {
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
