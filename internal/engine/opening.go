package engine

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/fetch"
)

const (
	// A question of up to fewParts parts waits up to boundaryWait for an instant that is clear of every sample boundary.
	fewParts     = 256
	boundaryWait = 6 * time.Millisecond
	// longestYield bounds how long a lane lets those with shorter deadlines go first.
	longestYield = 250 * time.Millisecond
)

func (e *Engine) openRounds(now clock.Time) {
	queued := e.queued
	e.queued = make([]*lane, 0, len(queued))
	e.fetchLanes(queued)
	if e.crowded {
		// Some may have to wait, so those that can best afford it go last.
		for _, l := range queued {
			l.openBy = l.waiters[0].notBefore.Add(min(l.deadline/4, longestYield))
		}
		slices.SortStableFunc(queued, func(a, b *lane) int { return cmp.Compare(a.openBy, b.openBy) })
	}
	pressed := e.pressed
	e.crowded, e.pressed = false, false
	var ready []*waiter
	for _, l := range queued {
		ready = ready[:0]
		// While many probes are queued, a new large question would only add to them, and find its own too late.
		// If it has time to spare, it also waits for other questions that are held back.
		yields := l.allowance == e.rare && (e.pacer.Backlog(now) > l.deadline/5 || pressed && now.Sub(l.waiters[0].notBefore) < l.deadline/2-longestYield/2)
		if syncing := e.syncing(now); syncing || yields || l.prepared == nil && !l.allowance.free(now) || l.allowance.exhausted(now) {
			e.crowded, e.pressed = true, e.pressed || l.allowance != e.rare
			e.shed(now, l, !syncing && e.glances.free(now))
		} else {
			e.hearFirst(now, l)
			e.prepare(now, l)
			l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool {
				joins := l.prepared != nil && w.notBefore <= now
				if joins {
					ready = append(ready, w)
				} else if w.notBefore > now && w.notBefore >= w.replyBy {
					e.refuseUnsampled(now, w)
				}
				return joins || w.done
			})
		}
		if len(l.waiters) > 0 {
			e.queued = append(e.queued, l)
		}
		if len(ready) > 0 {
			e.open(now, l.prepared, ready)
		} else if l.prepared != nil {
			l.prepared.recycle()
		}
		l.prepared = nil
	}
}

// betterSoon reports whether now is on a sample boundary, where even exact readings leave two values to choose from.
func (e *Engine) betterSoon(now clock.Time, l *lane) bool {
	if l.parts > fewParts || now.Sub(l.waiters[0].notBefore) >= min(boundaryWait, l.deadline/20) {
		return false
	}
	for group, layout := range l.layouts {
		if l.kept != nil {
			for i := range l.kept[group] {
				fetch.Value(&l.kept[group][i].ends)
			}
		}
		for i := range layout.parts {
			if l.kept != nil && now < l.kept[group][i].ends {
				continue
			}
			if view := e.store.View(layout.parts[i].bank, now); view.First != view.Last && view.Doubt < boundaryWait {
				return true
			}
		}
	}
	return false
}

// prepare reads the evidence for the lane's next round, if this is the time for one. It changes only the lane's shard.
func (e *Engine) prepare(now clock.Time, l *lane) {
	ready := func(w *waiter) bool { return w.notBefore <= now }
	if l.prepared != nil || now < l.nextRound || e.betterSoon(now, l) || !slices.ContainsFunc(l.waiters, ready) {
		return
	}
	l.beginRound(now)
	r, watched := e.newRound(now, l, now, nil), 0
	for i := range r.groups {
		e.readAll(now, r, &r.groups[i])
		watched += len(r.groups[i].open) + len(r.groups[i].loose)
	}
	r.light = watched <= manyParts && l.allowance != e.rare
	l.prepared, l.light = r, r.light
}

func (e *Engine) open(now clock.Time, r *round, waiters []*waiter) {
	l := r.lane
	l.rounds++
	r.waiters = append(r.waiters, waiters...)
	for i := range r.groups {
		g := &r.groups[i]
		g.used = now
		e.sumDecimals(r, g)
		for _, w := range waiters {
			if w.rounds == 0 {
				e.noteDemand(now, r, g, w)
			}
		}
	}
	for _, w := range waiters {
		w.rounds++
	}
	// Each round watches all the parts that it awaits, so the more of those, the fewer rounds.
	gap := min(max(time.Duration(l.parts)*partSpacing, time.Duration(r.openParts())*awaitSpacing), l.deadline/12)
	e.advance(now, r, true)
	l.nextRound = now.Add(max(gap, e.restAfter(l, e.charge(now, l.allowance))))
	e.lookLater(now, r, 0)
	if !r.recycle() {
		e.rounds = append(e.rounds, r)
	}
}
