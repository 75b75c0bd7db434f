package node

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The policy may visit one sensor in each visitShare, which takes about a quarter of that time, and saves up for mostSavedVisits.
	visitShare, mostSavedVisits = 900 * time.Nanosecond, 20_000
	// It makes no more than tickVisits in one tick.
	tickVisits = 5000
	// visitStep is how many visits the planner may have to wait for.
	visitStep = 500
)

// reprice gives the policy its share of the time. What it leaves unused is saved for the next new question.
// While frames or queries wait, the policy works only beside the planner: stale prices cost only money. In a crowd it works only on questions that have no price yet.
func (n *Node) reprice() {
	if n.earnVisits(); !n.behind || n.planner.Crowded() {
		spent := n.policy.Work(n.now, min(n.visits, tickVisits-n.visited))
		n.visits, n.visited, n.work.Visited = n.visits-spent, n.visited+spent, n.work.Visited+spent
	}
}

func (n *Node) earnVisits() {
	n.policy.PutOff(n.planner.Crowded())
	if n.now != n.repriced {
		n.visited = 0
	}
	n.visits, n.repriced = min(n.visits+int(min(n.now.Sub(n.repriced), time.Second)/visitShare), mostSavedVisits), n.now
}

// repriceBeside lets the policy work on another core for as long as plan takes.
// So Work must not read what the planner writes: the store's probes, links, revisions, totals and trouble.
func (n *Node) repriceBeside(plan func()) {
	if n.earnVisits(); !n.behind || n.Stopwatch == nil || n.planner.Crowded() {
		plan()
		return
	}
	if n.OneCore {
		plan()
		n.visits -= n.policy.Work(n.now, min(n.visits, tickVisits))
		return
	}
	var planned atomic.Bool
	var policy sync.WaitGroup
	policy.Go(func() {
		// The first step is always taken, so that a small site's prices do not depend on which goroutine ran first.
		for more := n.visits > 0; more; {
			spent := n.policy.Work(n.now, visitStep)
			n.visits -= spent
			more = spent >= visitStep && n.visits > 0 && !planned.Load()
		}
	})
	plan()
	planned.Store(true)
	policy.Wait()
}
