package planner

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/budget"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// A coordinator's round is an ordinary one with a single waiter, which differs from a client's in three ways.
// Its instant is given, its target is dealt to it, and it takes reports in place of a reply.

// dealt is a coordinator's side of a waiter.
type dealt struct {
	open *deal.Open
	// instant holds the coordinator's, on this server's clock.
	instant evidence.Moment
	// aim is nil until one has been acted on, and nextAim unless a later one waits for the next look.
	aim, nextAim *deal.Aim
	// These are nil until the coordinator has told them.
	wanted, lowestElsewhere []float64
	// round is nil until it has begun, and once it has ended.
	round *round
	// proposed is where the round would have moved by itself. stale says that its floor needs that.
	proposed            clock.Time
	stale, idle, closed bool
	// reread says that a report has changed the tallies since they were acted on.
	reread bool
	// took and shed are as in a report.
	took time.Duration
	shed bool

	send func(*deal.Message)
	last *deal.Report
}

// Letter is a message from a server that has a query.
type Letter struct {
	*deal.Message
	Arrived clock.Time
	// Budgets pay for its probes, and Answer takes what this replica has to say of it.
	Budgets *budget.Accounts
	Answer  func(*deal.Message)
}

// Take acts on a letter.
func (p *Planner) Take(now clock.Time, m Letter) {
	switch w := p.opened[m.Round]; {
	case m.Ask != nil:
		p.askWhole(now, m)
	case m.Roll != nil:
		m.Answer(&deal.Message{Roll: p.missing(m.Message)})
	case w == nil && m.Open != nil:
		p.openDealt(now, m)
	case m.Close != nil && p.wholes[m.Round] != nil:
		p.wholes[m.Round].close()
	case w == nil: // It has overtaken its Open.
	case m.Close != nil:
		p.closeDealt(now, w, m.Close)
	case m.Aim != nil && !w.done && m.Aim.Number > w.dealt.latestAim():
		if w.dealt.nextAim = m.Aim; w.dealt.round != nil {
			w.dealt.round.nextLook = min(w.dealt.round.nextLook, now)
		}
	case w.dealt.last != nil && w.dealt.last.Number > m.Has:
		m.Answer(&deal.Message{Report: w.dealt.last})
	default:
		m.Answer(new(deal.Message))
	}
}

func (d *dealt) latestAim() uint64 {
	switch {
	case d.nextAim != nil:
		return d.nextAim.Number
	case d.aim != nil:
		return d.aim.Number
	}
	return 0
}

func (m *Letter) ask(now clock.Time, request api.Request, caller deal.Caller, left, overtime time.Duration) Ask {
	waited := now.Sub(m.Arrived)
	return Ask{Request: request, Left: left - waited, Waited: waited, Overtime: overtime, Client: caller.Client, Priority: caller.Priority, Budget: caller.Budget, budgets: m.Budgets, inLetter: true}
}

func (p *Planner) openDealt(now clock.Time, m Letter) {
	open, d := m.Open, &dealt{open: m.Open, nextAim: m.Aim, send: m.Answer}
	d.instant.Earliest, d.instant.Latest = open.Instant.Local(m.Arrived)
	request := api.Request{
		Query: open.Query, SkipOutOfService: open.SkipOutOfService, DeadlineMs: max(1, int(open.Deadline.Milliseconds())),
		Hurry: open.Hurry, Explain: open.Explain, List: open.List, Client: open.Caller.Name,
	}
	if open.Resent {
		request.SpentMs = 1
	}
	w := p.newWaiter(now, m.ask(now, request, open.Caller, open.Left, open.Overtime))
	w.arrived = max(w.arrived, d.instant.Latest)
	if w.asker, w.dealt, w.notBefore = (coordinator{d}), d, w.arrived; open.Floored {
		w.floor = clock.NoLater(d.instant.Latest, -open.Floor)
	}
	p.takeAged(w, m)
	p.opened[m.Round] = w
	p.pending++
	if d.shed = p.pending > maxPending; d.shed || w.Ended(now) || d.instant.Latest < d.instant.Earliest {
		p.void(w)
	} else {
		p.admit(now, w)
	}
}

// closeDealt has a round's time run out now.
func (p *Planner) closeDealt(now clock.Time, w *waiter, c *deal.Close) {
	if w.done {
		return
	}
	w.Deadline, w.dealt.closed = waiting.In(now, 0, 0), true
	if r := w.dealt.round; r != nil {
		p.abandon(r)
		if r.needsNoted && len(c.Elsewhere) == len(r.groups) {
			p.takeElsewhere(w, r, c.Elsewhere)
		}
		for i := range min(len(c.Foci), len(r.lane.foci)) {
			r.lane.keepFocus(i, c.Foci[i])
		}
		if r.needsNoted { // Otherwise it has no tallies yet.
			p.takeWanted(r, c.Wanted)
		}
		r.dropWaiters(p.void)
		r.nextLook = clock.Never
		p.spares.keep(r)
	}
}

// void ends a coordinator's round.
func (p *Planner) void(w *waiter) {
	d := w.dealt
	w.done, d.round = true, nil
	if p.pending--; d.closed {
		d.last, d.aim = nil, nil
	} else {
		d.report(&deal.Report{Void: true, Shed: d.shed, InventoryVersion: p.catalog.Version})
	}
}

// beginDealt begins a coordinator's round, unless its instant or inventory is ruled out.
// A client's round would take the nearest instant that is not, but the other partitions would know nothing of that.
func (p *Planner) beginDealt(now clock.Time, l *lane, w *waiter) {
	open, at := w.dealt.open, w.dealt.instant
	steadyFrom := min(at.Earliest, open.Instant.Echo)
	sameSensors := w.question.InventoryVersion == open.InventoryVersion && w.question.Respelt == open.Respelt
	if steadyFrom < p.steadySince || at.Earliest < now.Add(-evidence.Memory) || !sameSensors {
		p.void(w)
		return
	}
	// If this clock has lost time unseen since the echo, it read less at the instant. A lone round would just speak of a later one.
	at.Earliest = max(steadyFrom, at.Earliest.Add(-p.likelyHidden()))
	// To the evidence, an instant that may be later is the same as a clock that may have lost time.
	width := clock.NoLater(at.Earliest, at.Latest.Sub(at.Earliest)).Sub(at.Earliest)
	w.dealt.proposed = at.Earliest
	p.begin(now, l, []*waiter{w}, at.Earliest, width)
}

// takeAim reports whether a coordinator's round has new targets, or anything else to act on.
func (p *Planner) takeAim(now clock.Time, r *round) (changed bool) {
	d := r.dealt
	if d == nil {
		return false
	}
	if changed, d.reread = d.reread, false; d.nextAim == nil || len(d.nextAim.Targets) != len(r.groups) {
		return changed
	}
	before := *d
	d.aim, d.nextAim = d.nextAim, nil
	p.takeWanted(r, d.aim.Wanted)
	for i := range r.groups {
		g := &r.groups[i]
		was, is := before.target(g), d.target(g)
		if was.Width != is.Width || was.Ceiling != is.Ceiling {
			if g.planned = 0; g.scouts == nil {
				g.holdUntil = r.instant.At
			}
		}
		if is != was {
			p.reader.sum(now, r, g)
		}
	}
	return true
}

// takeWanted notes a round's standing demand, the first time that it is told.
func (p *Planner) takeWanted(r *round, wanted []float64) {
	if r.dealt.wanted != nil || len(wanted) != len(r.groups) {
		return
	}
	r.dealt.wanted = wanted
	for i := range r.groups {
		p.notes.noteDemand(r, &r.groups[i])
	}
}

func (p *Planner) takeElsewhere(w *waiter, r *round, told []float64) {
	if r.lane.Extreme {
		r.dealt.lowestElsewhere = told
		return
	}
	for i, dearest := range told {
		if g := &r.groups[i]; dearest > 0 && w.account == nil && g.periodic {
			p.notes.note(w, g, evidence.Asked{Dearest: dearest})
		}
	}
}

func (d *dealt) target(g *group) deal.Target {
	if d.aim == nil {
		return d.open.FirstTarget()
	}
	return d.aim.Targets[g.index]
}

// lowerCeiling has a min expect what the other partitions do, as if one more sensor were about to read that. It proves nothing.
func (r *round) lowerCeiling(g *group) {
	if g.ownExpected = g.total.Expected; r.dealt != nil && r.lane.Extreme {
		g.total.Expected = r.lane.Join(g.total.Expected, interval.Point(r.dealt.target(g).Ceiling))
	}
}
