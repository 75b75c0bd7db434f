package engine

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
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

// Ask takes a query. One that the inventory no longer matches is dropped, and left to its server's deadline timer.
func (e *Engine) Ask(now clock.Time, from Origin, ask *Ask) {
	q, err := ask.Resolve(e.Grid.Catalog)
	if err != nil {
		return
	}
	w := &waiter{
		origin: from, ask: *ask, question: q, account: e.accountOf(now, ask),
		arrived: now, notBefore: now, replyBy: now.Add(ask.Left), byLimits: q.SettledByLimits(ask.Request.Accuracy),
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
	e.confirmBy = min(e.confirmBy, e.confirmedAt.Add(min(confirmEvery, ask.Left/32)))
	e.enqueue(l, w)
}

func (e *Engine) enqueue(l *lane, w *waiter) {
	if len(l.waiters) == 0 {
		e.queued = append(e.queued, l)
	}
	l.waiters = append(l.waiters, w)
}
