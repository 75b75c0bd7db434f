package server

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/server/registry"
)

// Ask implements httpapi.Engine.
func (e *engine) Ask(ticket uint64, request *api.Request, left, overtime time.Duration, who *registry.Token) bool {
	ask := node.Ask{Request: *request, Left: left, Overtime: overtime, Client: who.Name, Priority: who.Priority.Rank(), Budget: who.Budget}
	_, _ = ask.Resolve(e.Catalog()) // If the inventory has just changed, the node finds that out again.
	queued := clock.Now()
	select {
	case e.asks <- func(now clock.Time) {
		ask.Waited = now.Sub(queued)
		ask.Left -= ask.Waited
		e.askWait.Store(int64(ask.Waited))
		e.node.Ask(now, ticket, ask)
	}:
		return true
	default:
		return false
	}
}

// Strain is how long the engine keeps its inputs waiting.
func (e *engine) Strain() time.Duration {
	return max(time.Duration(e.askWait.Load()), e.sinceTick())
}

// wantedQuestion is one that another server was asked.
type wantedQuestion struct {
	grid             *node.Grid
	query            string
	skipOutOfService bool
}

// resolveForPeers finds their sensors, one at a time, so that this server's promises can suit them too.
func (e *engine) resolveForPeers() {
	for {
		select {
		case <-e.ctx.Done():
			return
		case w := <-e.wanted:
			_, _ = w.grid.Catalog.Resolve(w.query, w.skipOutOfService)
		}
	}
}
