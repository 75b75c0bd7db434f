package planner

import (
	"halden.example/bracket/internal/engine/evidence"
)

// This rule has the copies of one question in a crowd share their work.

// In a crowd, a query may join a lane that is up to nearClasses classes of deadline above its own.
const nearClasses = 14

// busyLane finds the same question in hand with a somewhat longer deadline. A script that asks a second server
// gives what is left of its deadline, and each such remainder would otherwise get rounds of its own.
func (p *Planner) busyLane(key laneKey, w *waiter) *lane {
	if !p.crowd.present || key.use != evidence.Fresh || key.floored || key.caller != (caller{}) || w.dealt != nil {
		return nil
	}
	l := p.longest[key.question]
	if l == nil || l.class < key.class || l.class > key.class+nearClasses || !l.busy() {
		return nil
	}
	return l
}

// offerLane lets busyLane find a lane, unless a busy one of the question would serve more queries.
func (p *Planner) offerLane(l *lane) {
	key := l.Question.Key
	if other := p.longest[key]; !l.withholds() && !l.detailed && (other == nil || !other.busy() || other.class < l.class && l.class <= other.class+nearClasses) {
		p.longest[key] = l
	}
}

func (l *lane) busy() bool { return len(l.waiters) > 0 || l.latest != nil && len(l.latest.waiters) > 0 }
