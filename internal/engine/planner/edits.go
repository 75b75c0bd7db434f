package planner

import (
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// One rule covers a query that waits across an edit of the inventory: any change to one of its sensors starts it again.
// No round outlives its inventory. Every waiter goes back to its lane, and passes followEdit on the way.

// edit is the latest change of the inventory.
type edit struct {
	query.Edit
	// at is when this server took it on.
	at clock.Time
}

// Use moves to another inventory or store.
func (p *Planner) Use(now clock.Time, catalog *query.Catalog, store *evidence.Store) {
	waiters := p.recallWaiters()
	if store != p.store {
		if p.store == nil || p.store.Field != store.Field {
			p.steadySince = now // Otherwise it has succeeded the last, and has its evidence.
		}
		p.Prober.Underway.Use(store)
		p.reader.startAfresh(store.NumSampleGroups())
	}
	if catalog != p.catalog {
		p.edit = edit{at: now}
	}
	p.catalog, p.store = catalog, store
	clear(p.lanes)
	clear(p.longest)
	clear(p.reader.layouts)
	p.Ahead.Use(now, catalog, store)
	for _, w := range waiters {
		p.enqueue(now, w)
	}
}

// recallWaiters ends every round and empties every lane. A waiter keeps its round's instant, which its probes asked about.
func (p *Planner) recallWaiters() []*waiter {
	waiters := p.unfound
	for _, l := range p.queued {
		waiters, l.waiters, l.screened = append(waiters, l.waiters...), nil, screened{}
	}
	for _, r := range p.rounds {
		p.abandon(r)
		for _, w := range r.waiters {
			w.startAt(r.instant.At)
			w.noteLoss(r)
		}
		waiters = append(waiters, r.waiters...)
	}
	p.unfound, p.queued, p.rounds = nil, nil, nil
	return waiters
}

// followEdit rules out the instants before the latest edit, unless that is known to have spared the waiter's sensors.
// It is not known of a new query, which may have been sent before the edit.
func (p *Planner) followEdit(w *waiter) {
	if w.followed != w.question && (w.followed == nil || !p.edit.Spares(w.followed, w.question)) {
		w.startAt(p.edit.at)
	}
	w.followed = w.question
}
