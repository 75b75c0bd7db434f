package planner

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// The opening of a large round, or a look at it, can take hundreds of milliseconds. So such a step runs as a coroutine,
// which pauses between pieces of work. Frames, beats and other rounds then have their turn. Only one of the two ever
// runs, so the planner stays deterministic, and needs no lock.
//
// A pause is sound for the same reason as a later look: what was read of a fixed instant stays true, whatever frames
// come. A step is abandoned for whatever would end its round at a look. Code that spends work must keep no view
// or summary across that, and its now may then be in the past.

// usualPiece is the work between two chances to pause. Reading one sensor is a unit of work, and takes 20 to 200 ns.
const usualPiece = 2048

// largeShare is the most of a slice that goes on such steps, after their first piece.
const largeShare = 0.75

// Sending a probe takes as long as reading probeWork sensors, and a reply or a fallback as replyWork.
const probeWork, replyWork = 4, 64

// step is the opening of a large round, or a look at it.
type step struct {
	*coroutine
	began clock.Time
	// took is its time so far, which is charged when it ends.
	took time.Duration
	// othersSpent is the work that has been done while it was paused.
	othersSpent int
	room        room
}

// room is the lists that the reader and the chooser work in. A step that pauses needs its own.
type room struct {
	reader  readerRoom
	chooser chooser
}

// pieces counts the work of the step that is running, if one is.
type pieces struct {
	workLeft, pieceSize int
	spent               int
	endPiece            func()
	running             *step
	// Steps pause from pauseAt on, on the stopwatch. paused says that one has in this tick.
	pauseAt clock.Time
	paused  bool
	// spareStep is the last that ended. Growing a new stack for each would add a tenth to a large count.
	spareStep *step
}

// spend counts work, and may pause.
func (p *pieces) spend(work int) {
	p.spent += work
	p.mayPauseAfter(work)
}

// mayPauseAfter is for work that is not reading.
func (p *pieces) mayPauseAfter(work int) {
	if p.workLeft -= work; p.workLeft < 0 {
		p.endPiece()
	}
}

// ownSpent rises only with the work of the step that is running, if one is.
func (p *pieces) ownSpent() int {
	if p.running == nil {
		return p.spent
	}
	return p.spent - p.running.othersSpent
}

// Spent is all the work so far.
func (p *Planner) Spent() int { return p.spent }

func (p *Planner) piece() int { return cmp.Or(p.Piece, usualPiece) }

// isLarge reports whether a question's rounds take more than one piece of work.
func (p *Planner) isLarge(q *query.Question) bool {
	return openingTime(q)*time.Duration(q.DecimalWork()) > time.Duration(p.piece())*sensorTime
}

func (p *Planner) hasManyWaiters(r *round) bool { return (len(r.waiters)-1)*replyWork > p.piece() }

// mustPause reports whether large work has had its share of this tick. The time since the last charge is then nobody else's.
func (p *Planner) mustPause() bool {
	stopwatch := p.Stopwatch()
	if p.pauseAt = min(p.pauseAt, stopwatch.Add(prospect.Scaled(p.shares.slice, largeShare))); stopwatch < p.pauseAt {
		return false
	}
	p.shares.charged, p.paused = stopwatch, true
	return true
}

func (p *Planner) pauseIfDue() {
	s, charged := p.running, p.shares.charged
	if p.workLeft = p.piece(); s != nil && p.mustPause() {
		s.took = p.shares.charged.Sub(charged)
		spent := p.spent
		s.pause()
		s.othersSpent += p.spent - spent
	}
}

// start does some work on a round, until that ends or pauses. One with few sensors may still have thousands of queries to reply to.
func (p *Planner) start(now clock.Time, r *round, work func(*Planner, clock.Time, *round)) {
	if !r.lane.large && !p.hasManyWaiters(r) {
		p.beginComputing(r)
		work(p, now, r)
		if p.endComputing(r); len(r.waiters) == 0 {
			p.spares.keep(r)
		}
		return
	}
	s := p.spareStep
	if p.spareStep = nil; s == nil {
		s = &step{coroutine: newCoroutine(), room: room{chooser: chooser{shared: p.shared, reader: p.reader, prober: p.Prober}}}
	}
	s.began, s.took, s.job = now, 0, func() { work(p, now, r) }
	r.step = s
	p.run(r)
}

func (p *Planner) run(r *round) {
	p.beginComputing(r)
	defer p.endComputing(r)
	s := r.step
	swap := func() {
		p.reader.readerRoom, s.room.reader = s.room.reader, p.reader.readerRoom
		*p.tightener.chooser, s.room.chooser = s.room.chooser, *p.tightener.chooser
	}
	p.running, p.workLeft, p.shares.charged = s, p.piece(), p.shares.charged.Add(-s.took)
	swap()
	paused := s.resume()
	swap()
	if p.running = nil; paused {
		return
	}
	p.dropSpareStep()
	if r.step, p.spareStep = nil, s; len(r.waiters) == 0 {
		p.spares.keep(r)
	} else if r.dealt != nil && r.dealt.nextAim != nil && s.took > 0 {
		r.nextLook = s.began
	}
}

// resume goes on with a round's step, unless the round has lost its instant or all its queries are out of time.
func (p *Planner) resume(now clock.Time, r *round) {
	switch {
	case r.clockLosses != p.store.ClockLosses || now.Sub(r.instant.At) > evidence.Memory:
		p.abandon(r)
		p.look(now, r)
	case slices.ContainsFunc(r.waiters, func(w *waiter) bool { return now < w.LastBy.Add(evidence.Slack) }):
		p.run(r)
	default:
		p.abandon(r)
		r.dropWaiters(p.leaveToFallback)
	}
}

// abandon ends a round's step, if it has one. Its tallies are then half made, so the round must end too.
func (p *Planner) abandon(r *round) {
	s := r.step
	if s == nil {
		return
	}
	r.step = nil
	s.stop()
	p.shares.bill(s.took, r.payers)
	if r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool { return w.done }); r.dealt != nil && len(r.waiters) > 0 {
		r.waiters[0].rounds++ // Only its coordinator can start it again.
	}
}

func (p *Planner) dropSpareStep() {
	if p.spareStep != nil {
		p.spareStep.stop()
		p.spareStep = nil
	}
}

// Close ends the planner's coroutines. It must not be used afterwards.
func (p *Planner) Close() {
	p.dropSpareStep()
	for _, r := range p.rounds {
		p.abandon(r)
	}
}

// stepTurn is that of a new round of the same lane, less the time that the step has taken. So steps end in about the order that they began.
// One that has many queries to reply to wastes nothing by waiting, so it goes by its deadline alone.
func (p *Planner) stepTurn(now clock.Time, r *round) time.Duration {
	if p.hasManyWaiters(r) {
		return slack(now, r.lastReplyBy) - haste(now, r.lastReplyBy)
	}
	s := r.step
	return max(0, slack(s.began, r.lastReplyBy)-now.Sub(s.began)) - haste(now, r.lastReplyBy) + weighed(r.lane.openingTime, len(r.waiters)) - now.Sub(s.began)
}
