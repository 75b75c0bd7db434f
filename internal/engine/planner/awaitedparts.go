package planner

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A part that awaits its vouch is read sensor by sensor, which takes ten times as long as its subtotal would.
// So large sums that share subtotals also share those tallies, for a moment, and only in their first looks.
//
// The bounds in one follow from its members, sample and revision alone. Its prospects are guesses, which a later round of the same kind would make too.

// awaitedLife keeps a round from planning by guesses that were made for one with much less time left.
const awaitedLife = 50 * time.Millisecond

// awaitedPart is the last tally of a sample group that awaited a vouch and nothing else.
type awaitedPart struct {
	of awaitedKey
	// Limits that have narrowed still count for an earlier instant than at.
	at, until clock.Time
	kind      roundKind
	partTally
}

type awaitedKey struct {
	name     partName
	sample   int64
	revision uint32
}

// roundKind is what a part's prospects depend on, apart from the times and the probes on their way.
type roundKind struct {
	deadline, slowest time.Duration
	resent, apart     bool
}

// awaitedFor is nil unless the part's tally may be shared. The summary is current, since the quick read has just failed.
func (rd *reader) awaitedFor(r *round, g *group, part *part) (*awaitedPart, awaitedKey) {
	summary := &rd.sampleGroups[part.sampleGroup]
	if !g.memory.isShared || r.lane.Extreme || r.needsNoted || r.patient || part.name == noName ||
		!rd.isCurrent(summary, r, part) || !summary.awaited || summary.probed {
		return nil, awaitedKey{}
	}
	if rd.subtotals.awaited == nil {
		rd.subtotals.awaited = make([]*awaitedPart, len(rd.sampleGroups))
	}
	kept := &rd.subtotals.awaited[part.sampleGroup]
	if *kept == nil {
		*kept = new(awaitedPart)
	}
	return *kept, awaitedKey{part.name, summary.row.Sample, summary.revision}
}

// tallyShared is tallyPart, by way of the last sum's tally if that still stands.
func (rd *reader) tallyShared(now clock.Time, r *round, g *group, index int32, out *partTally) (unsettled bool) {
	part := &g.parts[index]
	kept, key := rd.awaitedFor(r, g, part)
	if kept == nil {
		return rd.tallyPart(now, r, g, index, out)
	}
	kind := roundKind{r.lane.deadline, r.lane.slowest, r.resent, r.apart}
	if kept.of == key && kept.kind == kind && kept.at <= r.instant.At && now < kept.until {
		*out = kept.partTally
		out.part = index
		rd.need(r, part.sampleGroup, 1, key.sample, rd.sampleGroups[part.sampleGroup].takenAt)
		return true
	}
	if unsettled = rd.tallyPart(now, r, g, index, out); out.Coming > 0 && out.Blockers == 0 && out.probing == 0 && !out.unsure {
		*kept = awaitedPart{key, r.instant.At, min(out.changes, now.Add(awaitedLife)), kind, *out}
	}
	return unsettled
}
