package server

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/server/registry"
)

// Ask implements httpapi.Engine.
func (e *engine) Ask(ticket uint64, request *api.Request, left time.Duration, who *registry.Token) bool {
	ask := node.Ask{Request: *request, Left: left, Client: who.Name, Priority: who.Priority.Rank(), Budget: who.Budget}
	if e.tooStrainedFor(&ask) {
		return false
	}
	_, _ = ask.Resolve(e.Catalog()) // If the inventory has just changed, the engine finds that out again.
	queued := clock.Now()
	select {
	case e.asks <- func(now clock.Time) {
		if ask.Left -= e.waitedSince(queued, now); ask.Left > 0 {
			e.node.Ask(now, ticket, ask)
		}
	}:
		return true
	default:
		return false
	}
}

// Strain is how long the engine keeps its inputs waiting.
func (e *engine) Strain() time.Duration {
	return max(time.Duration(e.askWait.Load()), clock.Now().Sub(clock.Time(e.beat.Load())))
}

// tooStrainedFor lets low, normal and high priority spend 1, 2 and 3 quarters of their time in the queue.
func (e *engine) tooStrainedFor(ask *node.Ask) bool {
	return e.Strain() > ask.Left*time.Duration(2+ask.Priority)/4
}

// waitedSince also notes the wait, for Strain.
func (e *engine) waitedSince(queued, now clock.Time) time.Duration {
	e.askWait.Store(int64(now.Sub(queued)))
	return now.Sub(queued)
}
