package httpapi

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/node"
)

// A server whose clock has stood still cannot tell that its inventory is old. So a query that is shed has bounds only after
// a barrier that began since it came. It waits for that up to barrierWait, which is a few ticks of this server and a peer.
const barrierWait, barrierPoll = 10 * time.Millisecond, time.Millisecond

// barrierBy is how long a query that is shed may wait for one. spent is what q.sent does not yet allow for.
func (q *activeQuery) barrierBy(spent time.Duration) clock.Time {
	// A second try comes at the last moment, and its client gives up before the deadline.
	left := q.sent.Add(time.Duration(q.request.DeadlineMs)*time.Millisecond - spent).Sub(q.received)
	return q.received.Add(min(barrierWait, left/3))
}

// awaitsBarrier asks for one, if q needs it and has the time.
func (h *Handler) awaitsBarrier(q *activeQuery, spent time.Duration) bool {
	if h.Engine.BarrierAt() > q.received || clock.Now().Add(barrierPoll) > q.barrierBy(spent) {
		return false
	}
	h.Engine.WantBarrier()
	return true
}

// settle calls q.settled, but for a query that was never begun only once it can have bounds, or cannot wait. It never waits itself.
func (h *Handler) settle(q *activeQuery) {
	if q.reply == nil && q.fallback == nil && h.awaitsBarrier(q, 0) {
		time.AfterFunc(barrierPoll, func() { h.settle(q) })
		return
	}
	q.settled()
}

// unbegun looks at the barrier first, so that the rest is no older.
func (h *Handler) unbegun(q *activeQuery) *api.Reply {
	current := h.Engine.BarrierAt() > q.received
	return node.Unbegun(q.question.AtLimits(api.Overloaded, h.Engine.Stretched()), h.ready(), current && h.confirms(q.question.InventoryVersion))
}
