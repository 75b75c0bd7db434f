package httpapi

import (
	"container/heap"
	"time"

	"halden.example/bracket/internal/clock"
)

// looks is when each unsettled query is next to be advanced, soonest first. They share one timer, because thousands that fired
// together would each start a goroutine, and the one that writes the replies would queue behind them all.
// Each has its query's ticket, and outlasts the query if that is settled sooner.
type looks = clock.Queue[uint64]

// lookAt needs the lock of the unsettled queries.
func (h *Handler) lookAt(now, at clock.Time, ticket uint64) {
	u := &h.unsettled
	if heap.Push(&u.looks, clock.Due[uint64]{At: at, Value: ticket}); u.timer == nil {
		u.timer = time.AfterFunc(at.Sub(now), h.lookAtDue)
	} else if u.looks[0].Value == ticket && !u.looking {
		u.timer.Reset(at.Sub(now))
	}
}

func (h *Handler) lookAtDue() {
	u := &h.unsettled
	u.Lock()
	defer u.Unlock()
	if u.looking {
		return
	}
	for u.looking = true; len(u.looks) > 0; {
		q := u.byTicket[u.looks[0].Value]
		if wait := u.looks[0].At.Sub(clock.Now()); q != nil && wait > 0 {
			u.timer.Reset(wait)
			break
		}
		if heap.Pop(&u.looks); q == nil {
			continue
		}
		asked := q.asked
		u.Unlock()
		if asked || h.Engine.Catalog().Remembers(q.request.Query, q.request.SkipOutOfService) {
			h.advance(q)
		} else {
			go h.advance(q) // Its sensors must be found again, which no other query may wait for.
		}
		u.Lock()
	}
	u.looking = false
}
