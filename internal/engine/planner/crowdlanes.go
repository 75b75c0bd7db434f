package planner

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// These rules have the copies of one question in a crowd share their work.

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

// follows reports whether a lane's queries do better to wait for its latest round. They need the same samples, and no more of them,
// so their own round would await the same evidence. After that one, it takes one quick read.
func (p *Planner) follows(now clock.Time, l *lane) bool {
	r := l.latest
	if r == nil || len(r.waiters) == 0 || r.dealt != nil || r.decides || l.floored || l.detailed || len(l.layouts) == 0 {
		return false
	}
	if r.sampledFor != r.nextInstant {
		r.sampledFor, r.samplesEnd = r.nextInstant, p.samplesEnd(l, clock.Instant{At: r.nextInstant, Hidden: r.instant.Hidden})
	}
	return !slices.ContainsFunc(l.waiters, func(w *waiter) bool {
		return w.dealt != nil || w.arrived >= r.samplesEnd || w.ReplyBy.Sub(now) < w.Left/2 ||
			!slices.ContainsFunc(r.waiters, func(ahead *waiter) bool {
				return ahead.account == nil && noLooser(ahead.Request.Accuracy, w.Request.Accuracy)
			})
	})
}

func noLooser(a, b api.Accuracy) bool { return a.Percent == b.Percent && a.Value <= b.Value }
