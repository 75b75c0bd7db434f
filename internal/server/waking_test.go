package server

import (
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/wire"
)

// forwarded counts what a follower sends to its leader.
type forwarded struct {
	node.Outputs
	asks, ups int
}

func (f *forwarded) ToPeer(_ int, m *node.Message) {
	f.asks, f.ups = f.asks+len(m.Asks), f.ups+len(m.Ups)
}

func TestWokenServerPassesOnNothingThatWaitedInItsSockets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, out := newEngine(t.Context(), 1), new(forwarded)
		e.node = testtool.MustGet(node.New(node.Config{Self: 1, Out: out}))
		e.catalog.Store(query.NewCatalog(testtool.MustGet(inventory.New(nil, nil))))
		e.leader.Store(2)
		e.node.Follow(clock.Now(), 2)
		e.caughtUp.Store(int64(clock.Now())) // The bubble's clock is before zero.
		e.cameRound(clock.Now())
		for ticket, step := range []struct {
			after  time.Duration
			passed int
		}{{10 * time.Millisecond, 1}, {time.Hour, 0}, {100 * time.Millisecond, 0}, {150 * time.Millisecond, 1}} {
			time.Sleep(step.after)
			e.cameRound(clock.Now())
			*out = forwarded{}
			e.FromField(1, &wire.Up{Seek: true})
			e.Ask(uint64(ticket), &api.Request{Query: "sum(load)", DeadlineMs: 500}, 450*time.Millisecond, new(registry.Token))
			e.take(nil)
			e.node.Tick(clock.Now())
			if out.asks != step.passed || out.ups != step.passed {
				t.Errorf("after another %v, %d queries and %d seeks were passed on", step.after, out.asks, out.ups)
			}
		}
	})
}
