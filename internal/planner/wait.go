package planner

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/wire"
)

// A vouch covers the samples before its own too. So a round that can wait for a later sample shares that sample's vouch,
// and the station needs fewer. The round's instant stays where it was.

const (
	// Only a question with a deadline over waitAbove waits, and only if it was asked in the last one or two recurWithin.
	waitAbove   = time.Second
	recurWithin = 30 * time.Second
)

// recent is the questions that were asked lately, by their hashes.
type recent struct {
	newer, older map[uint64]bool
	until        clock.Time
}

// note reports whether the question was there already.
func (r *recent) note(now clock.Time, question string) bool {
	if r.newer == nil || now >= r.until {
		r.newer, r.older, r.until = map[uint64]bool{}, r.newer, now.Add(recurWithin)
	}
	hash := xxhash.Sum64String(question)
	seen := r.newer[hash] || r.older[hash]
	r.newer[hash] = true
	return seen
}

// waitUntil is the latest that a sample may begin for a new round to wait for it.
func (p *Planner) waitUntil(now clock.Time, r *round) clock.Time {
	if r.lane.deadline <= waitAbove || r.hurried() || !p.recent.note(now, r.lane.question.Key) {
		return r.instant.At
	}
	until := r.instant.At.Add(evidence.Memory / 2)
	for _, w := range r.waiters {
		if w.deadline() <= waitAbove {
			return r.instant.At
		}
		until = min(until, w.arrived.Add(w.deadline()/2))
	}
	return until
}

// vouchDeadline is how soon after it begins a sample must be vouched for, if that is so many after the round's own.
// A query that another server has had first has less than its deadline.
func (r *round) vouchDeadline(bank *evidence.Bank, began clock.Time, later int32) time.Duration {
	deadline := r.lane.deadline
	if later > 0 {
		deadline /= 2
	}
	return min(deadline, r.lastReplyBy.Sub(began)-time.Duration(later)*bank.Period+2*evidence.Slack)
}

func (r *round) hurried() bool {
	return slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.Request.Hurry })
}

// waitFor is the latest that a bank's vouch may be begun. That leaves time to hear a sensor's signal, and then to probe it.
// A push ends a promise that may not have been vouched for yet, so the round's sample must still be among those that it carries.
func (r *round) waitFor(bank *evidence.Bank, began clock.Time) clock.Time {
	if r.waitUntil <= r.instant.At {
		return began
	}
	until := min(r.waitUntil, began.Add((wire.RecentSamples-1)*bank.Period), r.lastReplyBy.Add(-scaled(bank.SlowestLag, signalTail)-batchTimeOf(2*bank.SlowestLag)))
	return max(until, began)
}

// samplesToWait is how many samples the round can wait for, after its own one began.
func (r *round) samplesToWait(bank *evidence.Bank, began clock.Time) int32 {
	return int32(r.waitFor(bank, began).Sub(began) / bank.Period)
}
