package planner

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// A query with an age first has a round that looks back. That reads a few earlier instants, answers whoever one of them meets, and
// asks the field for nothing. The others then start again at their next stage. It needs its barrier like any round, since it must
// allow for all that has been acknowledged, or used by any server.

// A lane keeps the instant that last answered it for keepInstant, before it looks for a later one.
const keepInstant = 100 * time.Millisecond

// After searching, it rests for searchRest times as long as that took. Otherwise a large question that no instant meets would
// read all its sensors several times in every round.
const searchRest = 25

// Large questions whose next stage is fresh look back, all together, for one part in lookBackShare of the time.
const lookBackShare = 16

// lookingBack is what such a lane keeps between its rounds.
type lookingBack struct {
	// answering is the instant that last answered, which was found at foundAt.
	answering, foundAt clock.Time
	// Until nextSearch, it tries only that one.
	nextSearch clock.Time
	// missed says that the still which it last read did not meet every query.
	missed bool
	// parts has the last read of each part of each set, from the lane's second round on.
	parts [][]earlierPart
}

// earlierPart stands for any instant of its span, until a time or until its station's revision or any limits change.
type earlierPart struct {
	sampleSpan
	stands   clock.Time
	revision uint32
	// A part near a boundary has no span. It stands for any instant that is near the same one.
	boundary    boundary
	stretchings uint64
	proven      interval.Interval
	magnitude   float64
	sampledAt   clock.Time
}

// use is what the waiter's next round reads the evidence for.
func (w *waiter) use() evidence.Use {
	switch w.stage {
	case stills.LookingBack:
		return evidence.Earlier
	case stills.AtStill:
		return evidence.AtStill
	}
	return evidence.Fresh
}

func (l *lane) looksBack() bool { return l.use == evidence.Earlier }

// lookBack is the first look of such a round. A coordinator's has the one instant that it was given.
func (p *Planner) lookBack(now clock.Time, r *round) {
	l := r.lane
	if l.back.parts == nil && l.rounds > 1 && !l.Ranked && !l.detailed {
		for _, set := range l.layouts {
			l.back.parts = append(l.back.parts, make([]earlierPart, len(set.parts)))
		}
	}
	p.Prober.countUnheard(now, r)
	for i, layout := range l.layouts {
		layout.used, r.groups[i] = now, group{layout: layout, index: i, partLists: p.spares.take(layout)}
		if l.back.parts != nil {
			r.groups[i].kept = l.back.parts[i]
		}
	}
	if r.dealt != nil {
		r.waiters[0].rounds, r.needsNoted = 1, true
		p.readAt(now, r, r.instant.At)
	} else {
		plight := p.plightIn(now, l)
		for _, w := range r.waiters {
			w.stage = plight.Next(now, &w.Request)
		}
		p.findOrSendOn(now, r)
	}
	p.advance(now, r, true)
}

// findOrSendOn bounds the time of looking back where the alternative is a fresh round, which a large question has for much less work.
// The age then saves only waiting, and must not cost any query its answer.
func (p *Planner) findOrSendOn(now clock.Time, r *round) {
	bounded, before := r.lane.large && r.waiters[0].stage.Fresh(), p.ownSpent()
	if bounded && (p.behind || p.lookingBack.Wait(now) > 0) {
		p.sendOn(now, r, func(*waiter) bool { return true })
		return
	}
	if p.findEarlier(now, r); bounded {
		p.lookingBack.Spend(now, lookBackShare*time.Duration(p.ownSpent()-before)*sensorTime, keepInstant)
	}
}

// findEarlier leaves the round at the instant that meets the most waiters, and sends the others on.
func (p *Planner) findEarlier(now clock.Time, r *round) {
	back, oldest := &r.lane.back, p.oldestFor(now, r.waiters)
	best, most := -clock.Never, 0
	var tried []clock.Time
	try := func(at clock.Time) (all bool) {
		if at < oldest || at > p.confirmed.At || slices.Contains(tried, at) {
			return false
		}
		tried = append(tried, at)
		if met := p.readAt(now, r, at); met > most {
			best, most = at, met
		}
		return most == len(r.waiters)
	}
	switch {
	case r.lane.parts > manyParts && r.waiters[0].stage == stills.AtStill:
		back.missed = !try(p.stillFor(now, r.lane, oldest))
	case r.lane.rounds > 1 && now < back.nextSearch:
		try(back.answering)
	case r.lane.rounds == 1 || now.Sub(back.foundAt) > keepInstant || !try(back.answering):
		before := p.ownSpent()
		vouched, answered := p.lastVouched(r.lane, oldest), r.lane.layouts[0].answeredAt
		_ = try(max(vouched, answered)) || try(min(vouched, answered)) || r.lane.rounds > 1 && try(back.answering) || try(p.confirmed.At.Add(-oldestInstant))
		if most > 0 {
			back.answering, back.foundAt = best, now
		}
		back.nextSearch = now.Add(searchRest * time.Duration(p.ownSpent()-before) * sensorTime)
	}
	if most > 0 && r.instant.At != best {
		p.readAt(now, r, best)
	}
	p.sendOn(now, r, func(w *waiter) bool { return most == 0 || !w.met(r) })
	// Beside fresh queries, it depends on the bands of every sample as they do.
	for i := 0; i < len(r.groups) && len(r.waiters) > 0 && r.waiters[0].stage <= stills.BesideFresh; i++ {
		p.notes.noteDemand(r, &r.groups[i])
	}
}

// stillFor is the one instant that a large question reads between stills, when there is evidence of no other. Each change of instant
// has it read all its sensors again, so it keeps to one until that fails a query. It then follows the rounds that have answered since.
func (p *Planner) stillFor(now clock.Time, l *lane, oldest clock.Time) clock.Time {
	if back := &l.back; l.rounds == 1 || back.answering < oldest || back.missed && now >= back.nextSearch {
		if back.answering = l.layouts[0].answeredAt; back.answering < oldest {
			back.answering = p.lastVouched(l, oldest)
		}
		back.nextSearch = now.Add(searchRest * l.openingTime)
	}
	return l.back.answering
}

// oldestFor is the earliest instant that all the waiters allow.
func (p *Planner) oldestFor(now clock.Time, waiters []*waiter) clock.Time {
	oldest := max(p.steadySince, p.edit.at, now.Add(-evidence.Memory))
	for _, w := range waiters {
		if oldest = max(oldest, waiting.Oldest(w.sent, &w.Request)); w.notBefore > w.arrived {
			oldest = max(oldest, w.notBefore) // It has waited for some sensor to be heard.
		}
	}
	return oldest
}

// lastVouched is the latest instant for which a lane's stations have vouched, but for those that have not since the oldest.
func (p *Planner) lastVouched(l *lane, oldest clock.Time) clock.Time {
	latest := evidence.Instant{At: p.confirmed.At, Hidden: p.likelyHidden()}
	at := latest.At
	for _, set := range l.layouts {
		for i := range set.parts {
			p.spend(1)
			if until := p.store.VouchedUntil(set.parts[i].sampleGroup, latest); until >= oldest {
				at = min(at, until)
			}
		}
	}
	return at
}

// readAt gives a round an instant, and returns how many waiters that meets.
func (p *Planner) readAt(now clock.Time, r *round, at clock.Time) (met int) {
	r.instant.At, r.nextInstant = at, at
	for i := range r.groups {
		p.reader.readAll(now, r, &r.groups[i])
	}
	for _, w := range r.waiters {
		if w.met(r) {
			met++
		}
	}
	return met
}

// sendOn has some of a round's waiters start again at their next stage.
func (p *Planner) sendOn(now clock.Time, r *round, leaves func(*waiter) bool) {
	var leaving []*waiter
	r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool {
		if leaves(w) {
			leaving = append(leaving, w)
			return true
		}
		return false
	})
	for _, w := range leaving {
		if w.Gathers {
			p.leaveToFallback(w)
			continue
		}
		if w.stage == stills.AtStill {
			w.notBefore = max(w.notBefore, stills.Awaited(now, p.still, &w.Request, w.ReplyBy.Sub(now)))
		}
		p.enqueue(now, w)
	}
	r.dropWaiters(func(*waiter) {})
}

// advanceBack is advance for a round that looks back. It ends the round, unless that awaits a check of the clock or is a coordinator's.
func (p *Planner) advanceBack(now clock.Time, r *round, changed bool) {
	switch {
	case r.unchecked:
		p.refuseUnchecked(now, r)
	case r.dealt != nil:
		p.settle(now, r, true)
		p.report(now, r, changed)
	default:
		p.answerMet(now, r)
		p.sendOn(now, r, func(*waiter) bool { return true })
	}
	r.took, r.nextLook = p.shares.charge(p.Stopwatch(), r.payers), min(r.replyBy, now.Add(evidence.Slack))
}

func (p *Planner) answerMet(now clock.Time, r *round) {
	replier := replier{Planner: p, now: now, round: r}
	r.dropWaiters(func(w *waiter) {
		if !w.met(r) {
			return
		}
		if reply := replier.reply(w, false); reply != nil {
			if p.send(w, reply, r.instant.At); r.atStill() {
				r.lane.layouts[0].answeredAt = r.instant.At
			}
		}
	})
}

// unkept adds the parts whose last reads stand, and returns the others. The list is good until the next call.
func (rd *reader) unkept(r *round, g *group, indexes []int32) []int32 {
	left := rd.unrecalledParts[:0]
	for _, index := range indexes {
		rd.spend(1)
		// A view is made as of the tick, which is later than now once the step has paused.
		part, read := &g.parts[index], &g.kept[index]
		if !read.holds(r) && !rd.nearSame(r, part, read.boundary) || rd.tickedAt >= read.stands || read.stretchings != rd.store.Stretchings || read.revision != rd.store.Revision(part.station) {
			left = append(left, index)
			continue
		}
		if r.witness != nil {
			rd.showShortCut(r, g, index, read.proven)
		}
		g.exact.AddSettled(r.lane.Arithmetic, read.proven, read.magnitude, read.sampledAt)
	}
	rd.unrecalledParts = left
	return left
}

// readEarlier adds a part to a round that looks back. No probe will follow, so each term counts as settled.
func (rd *reader) readEarlier(now clock.Time, r *round, g *group, index int32) {
	part := &g.parts[index]
	rd.spend(part.work())
	if rd.showWitness(r, g, index); r.lane.detailed {
		rd.list(now, r, g, part)
	}
	read, counted := rd.countEarlier(now, r, g, part)
	if !counted {
		read = rd.tallyEarlier(now, r, g, index)
	} else if r.witness != nil {
		rd.showShortCut(r, g, index, read.proven)
	}
	if g.kept != nil {
		g.kept[index] = read
	}
	g.exact.AddSettled(r.lane.Arithmetic, read.proven, read.magnitude, read.sampledAt)
}

func (rd *reader) tallyEarlier(now clock.Time, r *round, g *group, index int32) earlierPart {
	part, a := &g.parts[index], r.lane.Arithmetic
	members, view := g.members[part.first:part.end], rd.viewOf(r, part)
	terms := rd.terms[:len(members)]
	oldest, stands := view.AllEarlier(terms, members)
	read := earlierPart{stands: stands, revision: rd.store.Revision(part.station), stretchings: rd.store.Stretchings, proven: a.None()}
	read.sampledAt = rd.store.MeasuredBefore(view.TakenAt(oldest), part.sampleGroup, members)
	a.Terms(members, terms)
	for _, term := range terms {
		read.proven, read.magnitude = a.Join(read.proven, term), read.magnitude+max(term.Hi, -term.Lo)
	}
	if a.Ranked {
		g.ranked.settle(index, part, terms)
	}
	if sampleGroup := rd.store.SampleGroup(part.sampleGroup); sampleGroup.Fed || sampleGroup.Kind == wire.Live {
		var s prospect.Setting
		s.Set(rd.store, now, r.outlook(), part.sampleGroup)
		read.sampledAt = s.OldestMeasurement(members)
	} else if view.Known && view.First == view.Last {
		read.sampleSpan = spanOf(r, &view, rd.store.Station(part.station))
	} else if !sampleGroup.Timed() {
		read.boundary = boundaryOf(&view)
	}
	return read
}

// boundary names the one between two samples, either of which may be current. Zero is none.
// Doubt grows with an instant's age, so a large set always has dozens of parts near one.
type boundary uint32

func boundaryOf(view *evidence.View) boundary {
	if !view.Known || view.Last != view.First+1 {
		return 0
	}
	return boundary(view.Last)<<1 | 1
}

func (rd *reader) nearSame(r *round, part *part, b boundary) bool {
	if b == 0 {
		return false
	}
	view := rd.store.View(part.sampleGroup, r.instant)
	return boundaryOf(&view) == b
}

// viewOf is a part's evidence as a round may use it.
func (rd *reader) viewOf(r *round, part *part) evidence.View {
	view := rd.store.View(part.sampleGroup, r.instant)
	view.For(r.lane.use, rd.tickedAt)
	return view
}
