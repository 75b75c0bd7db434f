package planner

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// An on-demand sensor that cannot reply within a deadline must have been read before the query comes. Every server hears
// when such questions are asked. One of them runs a round with no query, about the instant at which the next is expected.

const (
	// AheadEvery is how often ReadAhead must be called.
	AheadEvery = 100 * time.Millisecond
	// A question recurs if it comes again within longestGap. Its next time is judged from the last gapsKept gaps.
	longestGap = 15*time.Minute + 10*time.Second
	gapsKept   = 8
	// maxRecurring bounds the questions that are remembered.
	maxRecurring = 4096
)

type recurringKey struct {
	query            string
	skipOutOfService bool
	set              int32
	// A decision has no class of width, since the width that it needs follows the value.
	deadlineClass, widthClass int
}

// recurring is a question with about one deadline and accuracy, over a set that has slow on-demand sensors.
type recurring struct {
	recurringKey
	// question is nil after a change of inventory.
	question *query.Question
	deadline time.Duration
	width    float64
	last     clock.Time
	gaps     []time.Duration
}

// noteRecurring tells all servers what a round's new queries needed, if reads in time may not give that.
func (p *Planner) noteRecurring(r *round, g *group) {
	if !g.onDemand || !slices.ContainsFunc(g.parts, func(part part) bool { return p.mayBeSlow(&part, r.lane.deadline) }) {
		return
	}
	var asker *waiter
	asked := evidence.Asked{Ahead: true, Width: math.Inf(1), Deadline: r.lane.deadline}
	for _, w := range r.waiters {
		// Nobody is billed for reading ahead, so a client with a budget gets it only if it could pay for the worst case.
		if w.rounds == 0 && (w.account == nil || w.account.budget >= g.streamingCost) {
			width, _ := w.wanted(r.lane.arithmetic, g)
			asker, asked.Width = w, min(asked.Width, width)
		}
	}
	if asker != nil {
		p.note(asker, g, asked)
	}
}

func (p *Planner) mayBeSlow(part *part, deadline time.Duration) bool {
	bank := &p.store.Banks[part.bank]
	return bank.Kind == wire.Live || bank.Kind == wire.Stepped && p.allowFor(part.station, 2*bank.SlowestLag) > deadline
}

// allowFor is how long to allow from a probe until its reply, if the station is busy with it for that long.
func (p *Planner) allowFor(station int32, busy time.Duration) time.Duration {
	if process := p.store.Stations[station].Process; process != nil {
		busy += process.RoundTrip
	}
	return batchTimeOf(busy)
}

// Recurs takes a server's note from noteRecurring.
func (p *Planner) Recurs(now clock.Time, asked evidence.Asked) {
	key := recurringKey{asked.Query, asked.SkipOutOfService, asked.Set, classOf(asked.Deadline), 0}
	if asked.Question.Decision == nil {
		_, key.widthClass = math.Frexp(asked.Width)
	}
	h := p.recurringBy[key]
	if h == nil {
		if len(p.recurring) == maxRecurring {
			p.forgetRecurring(func(h *recurring) bool { return len(h.gaps) == 0 })
		}
		if len(p.recurring) == maxRecurring {
			return
		}
		h = &recurring{recurringKey: key, width: asked.Width}
		p.recurring, p.recurringBy[key] = append(p.recurring, h), h
	} else if gap := now.Sub(h.last); gap < AheadEvery/2 {
		now = h.last // Queries that come together are one occasion.
	} else {
		if _, until := h.expected(); len(h.gaps) > 1 && now > until.Add(2*until.Sub(h.last)) {
			h.gaps = h.gaps[:0] // It had stopped, and that pause says nothing of its pace.
		} else {
			h.gaps = append(h.gaps[max(0, len(h.gaps)+1-gapsKept):], gap)
		}
	}
	if asked.Width < h.width || asked.Question.Decision != nil {
		h.width = asked.Width
	}
	h.question, h.deadline, h.last = asked.Question, asked.Deadline, now
}

// expected is when the next query should come. The less regular they are, the longer one is waited for.
func (h *recurring) expected() (from, until clock.Time) {
	if len(h.gaps) == 0 {
		return clock.Never, h.last
	}
	shortest, longest := slices.Min(h.gaps), slices.Max(h.gaps)
	return h.last.Add(shortest), h.last.Add(longest + 4*(longest-shortest) + AheadEvery)
}

func (p *Planner) forgetRecurring(unwanted func(*recurring) bool) {
	p.recurring = slices.DeleteFunc(p.recurring, func(h *recurring) bool {
		gone := unwanted(h)
		if gone {
			delete(p.recurringBy, h.recurringKey)
		}
		return gone
	})
}

// ReadAhead sends the reads that recurring questions will need, and that could not wait for its next call.
func (p *Planner) ReadAhead(now clock.Time) {
	for _, h := range p.recurring {
		from, until := h.expected()
		if from == clock.Never || now > until {
			continue
		}
		if h.question == nil {
			h.question = p.catalog.Quickly(h.query, h.skipOutOfService)
		}
		if h.question != nil && int(h.set) < len(h.question.Sets) {
			p.readAheadFor(now, h, from, until)
		}
	}
}

func (p *Planner) readAheadFor(now clock.Time, h *recurring, from, until clock.Time) {
	set := h.question.Sets[h.set]
	slow, one, all := p.slowMembers(set, h.deadline)
	if len(slow) == 0 || from.Sub(now) > all+AheadEvery {
		return
	}
	// Where a reply takes longer than the wait for the next query, the reads are for the queries after that.
	instant := max(from, now.Add(one+AheadEvery))
	if one+AheadEvery < from.Sub(h.last) {
		instant = max(min(instant, until), now+1)
	}
	l := &lane{arithmetic: arithmeticOf(h.question), deadline: max(instant.Sub(now), one)}
	r := &round{lane: l, instant: evidence.Instant{At: instant}, groups: []group{{layout: p.layOut(slow)}}}
	r.replyBy, r.lastReplyBy = now.Add(l.deadline), now.Add(l.deadline)
	g := &r.groups[0]
	p.readAll(now, r, g)
	width := h.width
	if !l.extreme {
		width *= float64(len(slow)) / float64(len(set.Members))
	}
	if target := g.total.room(l.arithmetic, width); g.total.expected.Width() > target {
		chosen, _ := p.choose(now, r, g, target, 1)
		for _, c := range chosen {
			p.probe(now, now, c.Sensor)
		}
	}
}

// slowMembers returns the on-demand sensors that may not all be read within a deadline,
// with how long to allow for the slowest of them, and for all that share a line.
func (p *Planner) slowMembers(set *query.Set, deadline time.Duration) (slow []int32, one, all time.Duration) {
	for _, sensor := range set.Members {
		state := &p.store.Sensors[sensor]
		bank, sharers := &p.store.Banks[state.Bank], 1
		if bank.Kind == wire.Periodic {
			continue
		} else if request := p.store.Layout.RequestOf(sensor); request != nil {
			sharers = len(request.Line.Requests)
		}
		if whole := p.allowFor(bank.Station, time.Duration(sharers)*2*state.Lag); whole > deadline {
			slow, one, all = append(slow, sensor), max(one, p.allowFor(bank.Station, 2*state.Lag)), max(all, whole)
		}
	}
	return slow, one, all
}
