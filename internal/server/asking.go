package server

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/server/registry"
)

// A server is taken to read waiting queries catchUp times as fast as they came, and to have those of at most longestStall.
const catchUp, longestStall = 16, 4 * time.Second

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
	now := clock.Now()
	stalled := now.Sub(clock.Time(e.beat.Load()))
	return max(time.Duration(e.askWait.Load()), stalled, catchUp*clock.Time(e.caughtUp.Load()).Sub(now))
}

// cameRound lets a stall fade from the strain. If the whole process was paused, the queries in its sockets look new
// although their time has gone, and thousands of them would reach the leader together.
func (e *engine) cameRound(now clock.Time) {
	if last := e.beat.Load(); last != 0 {
		stall := min(now.Sub(clock.Time(last)), longestStall)
		e.caughtUp.Store(max(e.caughtUp.Load(), int64(now.Add(stall/catchUp))))
	}
	e.beat.Store(int64(now))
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
