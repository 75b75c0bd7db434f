package node

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

func TestBusyServerInvitesQueriesAgainSoonAfterAStallOrARestart(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"stall": func(g *rig) {
			g.servers[0].stopped = true
			g.pass(200 * time.Millisecond)
			g.servers[0].stopped = false
		},
		"restart": func(g *rig) { g.restart(1) },
	} {
		g := newRig(t, 1)
		g.mustAnswer(1)
		var stopwatch clock.Time // Each round uses up a slice, so that some lane is always left for the next tick.
		var ticket uint64
		load := func() {
			s := g.servers[0]
			s.planner.Stopwatch = func() clock.Time { stopwatch = stopwatch.Add(10 * time.Millisecond); return stopwatch }
			for range time.Second / rigTick {
				for range 2 {
					ticket++
					request := api.Request{Query: fmt.Sprintf("count(load > %d)", ticket%30), Accuracy: api.Within(perStation), DeadlineMs: 3000}
					s.Ask(g.now, ticket, Ask{Request: request, Left: 3 * time.Second})
				}
				g.pass(rigTick)
			}
		}
		load()
		fault(g)
		load()
		s := g.servers[0]
		if !s.behind || !s.Answering(g.now) {
			t.Errorf("a second after a %s it is behind: %v, and invites queries: %v", name, s.behind, s.Answering(g.now))
		}
	}
}
