package planner

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cover"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// A vouch covers the samples before its own too. So a round that can wait for a later sample shares that sample's vouch,
// and the station needs fewer. The round's instant stays where it was.

const (
	// Only a question with a deadline over waitAbove waits, and only if it was asked in the last one or two recurWithin.
	waitAbove   = time.Second
	recurWithin = 30 * time.Second
	// longestWait leaves a round time to probe while the evidence about its instant is still kept.
	longestWait = evidence.Memory / 2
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
	until := r.instant.At.Add(longestWait)
	for _, w := range r.waiters {
		if w.deadline() <= waitAbove {
			return r.instant.At
		}
		until = min(until, w.arrived.Add(w.deadline()/2))
	}
	return until
}

func (r *round) hurried() bool {
	return slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.Request.Hurry })
}

// waitFor is the latest that a sample group's vouch may be begun. That leaves time to hear a sensor's signal, and then to probe it.
// A push ends a promise that may not have been vouched for yet, so the round's sample must still be among those that it carries.
func (r *round) waitFor(sampleGroup *evidence.SampleGroup, began clock.Time) clock.Time {
	if r.waitUntil <= r.instant.At {
		return began
	}
	until := min(r.waitUntil, began.Add((wire.RecentSamples-1)*sampleGroup.Period), r.lastReplyBy.Add(-scaled(sampleGroup.SlowestLag, signalTail)-batchTimeOf(2*sampleGroup.SlowestLag)))
	return max(until, began)
}

// samplesToWait is how many samples the round can wait for, after its own one began.
func (r *round) samplesToWait(sampleGroup *evidence.SampleGroup, began clock.Time) int32 {
	return int32(r.waitFor(sampleGroup, began).Sub(began) / sampleGroup.Period)
}

// putOffUntil is how long probes can be put off. Evidence on its way may make them needless: a push frees its sensor's whole
// band, and as a fault spreads there may be no answer to probe for. A round that may wait also shares the probes of later ones.
// Two batches must still fit, as the first may find a sensor silent. Reads on demand never wait, since only a read
// shows that a sensor has become slow.
func (p *Planner) putOffUntil(r *round, g *group, chosen []cover.Candidate) clock.Time {
	until, coming := r.instant.At, g.total.coming > 0 && !r.hurried()
	switch {
	case coming && g.total.atWorst > 0:
		until = until.Add(longestWait)
	case r.lane.extreme || r.lane.question.Aggregate == query.Count:
		// These often need one sensor above all, and nothing could make up for it if its link slowed meanwhile.
	case coming:
		until = until.Add(min(r.lane.deadline/2, longestWait))
	default:
		until = r.waitUntil
	}
	if len(chosen) == 0 || until <= r.instant.At || g.onDemand {
		return r.instant.At
	}
	slowest := g.slowest
	for _, c := range chosen {
		slowest = max(slowest, p.roundTrip(c.Sensor))
	}
	return min(until, r.replyBy.Add(-2*batchTimeOf(slowest)))
}

// putsOff reports whether a group's next plan is still waiting for evidence.
func (p *Planner) putsOff(now clock.Time, r *round, g *group) bool {
	if g.total.coming == 0 {
		g.holdUntil = min(g.holdUntil, r.waitUntil)
	}
	return now < g.holdUntil && (g.scouts == nil || slices.ContainsFunc(g.scouts, func(sensor int32) bool { return p.store.Probes[sensor].InFlight }))
}
