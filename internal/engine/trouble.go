package engine

import (
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/query"
)

const (
	// An idle field process is heard every idleGap or a little more. After lostAfter of silence it is lost.
	idleGap, lostAfter = 3 * time.Second, 6 * time.Second
	watchEvery         = 500 * time.Millisecond
	// hearAgain is how soon a query that waits for a sensor's first reading is looked at again.
	hearAgain = 10 * time.Millisecond
)

// trouble is what is wrong in the field, kept apart from any question's tally, which sees only what blocks it.
type trouble struct {
	// heard is when each session last spoke.
	heard     map[uint64]clock.Time
	nextWatch clock.Time
	returned  []string
	// These are good unless stale is set.
	unreachable, outOfRange query.Spans
	stale                   bool
}

// Heard notes any message of a field process.
func (e *Engine) Heard(now clock.Time, session uint64) { e.trouble.heard[session] = now }

// watchLinks notices the field processes that are lost or back, although nobody asks about them.
func (e *Engine) watchLinks(now clock.Time) {
	t := &e.trouble
	if now < t.nextWatch {
		return
	}
	t.nextWatch, t.stale = now.Add(watchEvery), true
	var lost []string
	for i := range e.links {
		l := &e.links[i]
		heard := t.heard[l.session]
		switch silent := now.Sub(heard) > lostAfter; {
		case l.session == 0:
		case silent && !l.lost:
			l.lost, l.owedSince, l.replyDue = true, min(l.owedSince, heard.Add(idleGap)), min(l.replyDue, now)
			e.revisions[i]++
			lost = append(lost, e.store.Inventory.Stations[i].Name)
		case !silent && l.lost && now.Sub(l.solicitedAt) > lostAfter:
			e.orderFor(int32(i)).VouchNow, l.solicitedAt = true, now // Only a frame shows how the station is.
			e.totals.StationCost++
		}
	}
	if len(t.heard) > 2*len(e.links) {
		inUse := map[uint64]clock.Time{}
		for i := range e.links {
			inUse[e.links[i].session] = t.heard[e.links[i].session]
		}
		t.heard = inUse
	}
	if len(lost)+len(t.returned) > 0 && e.LinksChanged != nil {
		e.LinksChanged(lost, t.returned)
	}
	t.returned = nil
}

// listTrouble takes time in proportion to the number of stations, and of sensors in troubled banks.
func (e *Engine) listTrouble(now clock.Time) *trouble {
	t := &e.trouble
	if !t.stale {
		return t
	}
	t.unreachable, t.outOfRange, t.stale = t.unreachable[:0], t.outOfRange[:0], false
	for b := range e.store.Banks {
		bank := &e.store.Banks[b]
		lost := now.Sub(e.links[bank.Station].owedSince) >= evidence.Overdue
		if lost {
			t.unreachable = t.unreachable.With(query.Span{First: bank.First, End: bank.End})
		}
		for i := bank.First; i < bank.End && bank.Troubled; i++ {
			sensor, only := &e.store.Sensors[i], query.Span{First: i, End: i + 1}
			if !lost && (sensor.OutOfService || now.Sub(sensor.SilentSince) >= evidence.Overdue) {
				t.unreachable = t.unreachable.With(only)
			}
			if sensor.OutOfRange {
				t.outOfRange = t.outOfRange.With(only)
			}
		}
	}
	return t
}

// addTrouble counts a set's unreachable sensors into a reply, and names those that are out of range.
// blocking is how many of them the round has found for itself.
func (e *Engine) addTrouble(now clock.Time, set *query.Set, blocking int, reply *api.Reply) {
	t, listed := e.listTrouble(now), 0
	for run := range set.Among(t.unreachable) {
		listed += len(run)
	}
	reply.Unreachable += max(listed, blocking)
	for run := range set.Among(t.outOfRange) {
		for _, sensor := range run[:min(len(run), api.MaxBlockers-len(reply.OutOfRange))] {
			reply.OutOfRange = append(reply.OutOfRange, e.store.Inventory.Sensors[sensor].ID)
		}
	}
}

// hearFirst holds back the queries that limits alone would settle, until each of their sensors has been heard or given up.
// From then on a sensor reports by itself if it leaves its limits.
func (e *Engine) hearFirst(now clock.Time, l *lane) {
	held := func(w *waiter) bool { return w.byLimits && w.notBefore <= now }
	if l.heard || !slices.ContainsFunc(l.waiters, held) {
		return
	}
	l.heard = true
	for _, set := range l.layouts {
		for _, sensor := range set.members {
			state, last := &e.store.Sensors[sensor], &e.probes[sensor]
			link := &e.links[e.store.Banks[state.Bank].Station]
			givenUp := state.OutOfService || state.SilentSince != clock.Never || now.Sub(link.owedSince) >= evidence.Overdue ||
				last.sent && now.Sub(last.sentAt) >= evidence.Overdue
			if state.Heard || givenUp {
				continue
			}
			if l.heard = false; link.session != 0 && !last.sent {
				e.probe(now, now, now, sensor)
			}
		}
	}
	for _, w := range l.waiters {
		if !l.heard && held(w) {
			w.notBefore = now.Add(hearAgain)
		}
	}
}
