package planner

import (
	"errors"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// findingTime is the work that may go into finding queries' sensors between two ticks. Queries come with theirs found,
// so that is needed only when the inventory changes.
const findingTime = 20 * time.Millisecond

// find gives a query its question in the catalog. It has none after an error, which is query.ErrLengthy if another goroutine must do it.
func (p *Planner) find(a *Ask, catalog *query.Catalog) (err error) {
	if a.catalog != catalog || a.question == nil {
		a.question, err = catalog.Within(a.Request.Query, a.Request.SkipOutOfService, &p.findingLeft)
		a.catalog = catalog
	}
	return err
}

// findOrSetAside reports whether the waiter has its question. If not, the server's own timer may have to reply.
func (p *Planner) findOrSetAside(w *waiter) bool {
	switch err := p.find(&w.Ask, p.catalog); {
	case !w.inLetter && p.catalog.Site().IsSplit():
		p.forget(w) // The site has been split under it, and this slice may have only some of its sensors.
	case err == nil && w.inLetter && w.dealt == nil && w.question.Respelt:
		p.forget(w) // Its server may mean other sensors, and only a round would show that.
	case err == nil:
		return true
	case errors.Is(err, query.ErrLengthy):
		p.unfound = append(p.unfound, w)
		p.Out.Resolve(w.Request.Query, w.Request.SkipOutOfService)
	default:
		p.forget(w) // The inventory no longer has its sensors.
	}
	return false
}

// takeFound goes on with the waiters whose sensors have been found meanwhile.
func (p *Planner) takeFound(now clock.Time) {
	p.findingLeft = findingTime
	p.unfound = slices.DeleteFunc(p.unfound, func(w *waiter) bool {
		if w.question = p.catalog.Remembered(w.Request.Query, w.Request.SkipOutOfService); w.question != nil {
			p.enqueue(now, w)
		} else if now >= w.ReplyBy {
			p.forget(w)
		}
		return w.question != nil || now >= w.ReplyBy
	})
}
