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
	e.crowded = false
	var ready []*waiter
	for _, l := range queued {
		ready = ready[:0]
		// While many probes are queued, a new large question would only add to them, and find its own too late.
		backlog := l.allowance == e.rare && e.backlog(now) > l.deadline/5
		if syncing := e.syncing(now); syncing || backlog || !l.allowance.free(now) {
			e.crowded = true
			e.shed(now, l, !syncing && e.glances.free(now))
		} else if now >= l.nextRound && !e.betterSoon(now, l) {
			l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool {
				if w.notBefore <= now {
					ready = append(ready, w)
				} else if w.notBefore >= w.replyBy {
					e.refuseUnsampled(now, w)
				}
				return w.notBefore <= now || w.done
			})
		}
		if len(l.waiters) > 0 {
			e.queued = append(e.queued, l)
		}
		if len(ready) > 0 {
			e.open(now, l, ready)
			l.nextRound = max(l.nextRound, now.Add(e.restAfter(l, e.charge(now, l.allowance))))
		}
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

func (e *Engine) open(now clock.Time, l *lane, waiters []*waiter) {
	l.beginRound(now)
	r := e.newRound(now, l, now, waiters)
	for i := range r.groups {
		g := &r.groups[i]
		g.used = now
		e.readAll(now, r, g)
		// Each round watches all the parts that it awaits, so the more of those, the fewer rounds.
		l.nextRound = max(l.nextRound, now.Add(min(time.Duration(len(g.open))*awaitSpacing, l.deadline/12)))
		for _, w := range waiters {
			if w.rounds == 0 {
				e.noteDemand(now, r, g, w)
			}
		}
	}
	for _, w := range waiters {
		w.rounds++
	}
	if e.advance(now, r, true); !r.recycle() {
		e.rounds = append(e.rounds, r)
	}
}
