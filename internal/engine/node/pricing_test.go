package node

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/demand"
	"halden.example/bracket/internal/model/clock"
)

// besidePolicy leaves all its work for when the node is behind, and counts that work.
type besidePolicy struct {
	demand.Policy
	node   *Node
	visits int
}

func (p *besidePolicy) Work(now clock.Time, budget int) int {
	if !p.node.behind {
		return 0
	}
	spent := p.Policy.Work(now, budget)
	p.visits += spent
	return spent
}

// Under -race, this fails if the policy reads anything that the planner or its outputs write.
func TestPolicyWorksBesideThePlannerWhileTheNodeIsBehind(t *testing.T) {
	const stations, asked = 60, 120
	g := newRig(t, stations)
	g.pass(2 * time.Second)
	g.now = g.now.Add(time.Minute) // The first samples have all been read.
	g.pass(time.Second)
	s := g.servers[0]
	policy := &besidePolicy{Policy: s.policy, node: s.Node}
	// Yielding lets the policy start even on one core, and orders no memory accesses.
	stopwatch := func() clock.Time { runtime.Gosched(); return clock.Now() }
	s.policy, s.Stopwatch, s.planner.Stopwatch = policy, stopwatch, stopwatch
	questions := []string{`sum(load{station="s%03d"})`, `max(load{station="s%03d"})`, `count(load{station="s%03d"} > 39)`}
	together := 0
	// In each tick the planner probes one station, while a new loose question takes the policy over the whole site.
	for i := range asked {
		request := api.Request{Query: fmt.Sprintf(questions[i%len(questions)], i%stations), Accuracy: api.Within(float64(i % 4)), DeadlineMs: 1000, Hurry: true}
		s.Ask(g.now, uint64(2*i), Ask{Request: request, Left: time.Second})
		request.Query, request.Accuracy = fmt.Sprintf(`sum(load{station!="s%03d"})`, i%stations), api.Within(1e6)
		s.Ask(g.now, uint64(2*i+1), Ask{Request: request, Left: time.Second})
		visits, probes := policy.visits, s.store.Totals.Probes
		s.behind = true
		if g.pass(rigTick); policy.visits > visits && s.store.Totals.Probes > probes {
			together++
		}
	}
	if g.pass(time.Second); together == 0 || len(s.replies) != 2*asked {
		t.Errorf("the policy made %d visits, in %d ticks that sent probes, and %d queries had replies", policy.visits, together, len(s.replies))
	}
}
