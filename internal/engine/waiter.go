package engine

import (
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// Ask is a query that has passed Catalog.Check.
type Ask struct {
	Request api.Request
	// Left is the time until the reply must leave.
	Left time.Duration
	// Waited is at least how long ago the query reached a server.
	Waited   time.Duration
	Client   string
	Priority int
	// Budget is the field cost per second that the client may cause, or zero for no limit.
	Budget float64

	question *query.Question
	catalog  *query.Catalog
}

// Resolve remembers its result, so that calling it ahead of time spares the engine's goroutine.
func (a *Ask) Resolve(catalog *query.Catalog) (*query.Question, error) {
	if a.catalog != catalog {
		q, err := catalog.Resolve(a.Request.Query, a.Request.SkipOutOfService)
		if err != nil {
			return nil, err
		}
		a.question, a.catalog = q, catalog
	}
	return a.question, nil
}

// waiter is a query in hand.
type waiter struct {
	origin   Origin
	ask      Ask
	question *query.Question
	account  *account
	// The instant must not be before notBefore, which is never before arrived.
	arrived, notBefore, replyBy clock.Time

	probed          int
	cost            float64
	rounds          int
	overdrawn, done bool
}

// Ask takes a query. One that the inventory no longer matches is dropped, and left to its server's deadline timer.
func (e *Engine) Ask(now clock.Time, from Origin, ask *Ask) {
	e.checkPrices(now)
	q, err := ask.Resolve(e.Grid.Catalog)
	if err != nil {
		return
	}
	w := &waiter{
		origin: from, ask: *ask, question: q, account: e.accountOf(now, ask),
		arrived: now, notBefore: now, replyBy: now.Add(ask.Left),
	}
	if e.pending >= maxPending || ask.Left <= 0 {
		e.Out.Reply(from, q.AtLimits(api.Overloaded))
		return
	}
	l := e.laneOf(now, q, time.Duration(ask.Request.DeadlineMs)*time.Millisecond)
	if ask.Request.SampledAfter != "" {
		w.notBefore = max(now, e.since(now.Add(-scaled(ask.Waited, 0.998)), ask.Request.SampledAfter).Add(scaled(e.Grid.Catalog.LongestPeriod(q), 1.002)))
	}
	e.pending++
	e.load.add(queryWork)
	e.confirmBy = min(e.confirmBy, e.confirmedAt.Add(min(confirmEvery, ask.Left/32)))
	e.enqueue(l, w)
}

// TakeOver asks again the queries that an engine for an earlier inventory had in hand, and keeps its clients' accounts.
func (e *Engine) TakeOver(now clock.Time, old *Engine) {
	e.accounts = old.accounts
	again := func(waiters []*waiter) {
		for _, w := range waiters {
			w.ask.Left, w.ask.Waited = w.replyBy.Sub(now), w.ask.Waited+now.Sub(w.arrived)
			e.Ask(now, w.origin, &w.ask)
		}
	}
	for _, r := range old.rounds {
		again(r.waiters)
	}
	for _, l := range old.queued {
		again(l.waiters)
	}
}

func (e *Engine) enqueue(l *lane, w *waiter) {
	if len(l.waiters) == 0 {
		e.queued = append(e.queued, l)
	}
	l.waiters = append(l.waiters, w)
}

// replyID is unique, and lets this engine recover when the reply was made.
func (e *Engine) replyID(now clock.Time) string {
	e.replies++
	id := strconv.AppendUint(make([]byte, 0, 40), e.Term, 36)
	id = strconv.AppendUint(append(id, '-'), uint64(now), 36)
	return string(strconv.AppendUint(append(id, '-'), e.replies, 36))
}

// since is when the reply with that ID was made. For another leader's reply, or "now", it errs late, to the query's arrival.
func (e *Engine) since(arrived clock.Time, id string) clock.Time {
	if fields := strings.Split(id, "-"); len(fields) == 3 && fields[0] == strconv.FormatUint(e.Term, 36) {
		if made, err := strconv.ParseUint(fields[1], 36, 64); err == nil {
			return min(arrived, clock.Time(made))
		}
	}
	return arrived
}

// bounds is the group's interval as this query would be told it, and whether that meets the query.
func (w *waiter) bounds(a arithmetic, g *group) (interval.Interval, bool) {
	proven := g.proven(a)
	if w.meets(proven) {
		return proven, true
	}
	// The sum of exact readings is seldom a float64. Rounding it outward would refuse accuracy 0 for ever.
	if g.exactly() {
		return interval.Point(proven.Mid()), true
	}
	return proven, false
}

func (w *waiter) meets(v interval.Interval) bool {
	if d := w.question.Decision; d != nil {
		return d.Decide(v) != api.Unknown
	}
	return v.Width() <= w.ask.Request.Accuracy.Allows(v.Lo, v.Hi)
}

func (w *waiter) met(r *round) bool {
	for i := range r.groups {
		if _, met := w.bounds(r.lane.arithmetic, &r.groups[i]); !met {
			return false
		}
	}
	return true
}

func (w *waiter) detailed() bool { return w.ask.Request.Explain || w.ask.Request.List }
