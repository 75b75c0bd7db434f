package planner

import (
	"slices"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// What a part proves is the same for every round, but what to expect of a member that is not idle takes a read by each.
// Most large rounds are met by the bounds alone. So a round first glances at such parts: it takes their bounds from its
// memory, and reads them only if the total is too wide.

// glance takes a part's bounds for now. It reports false if the part must be read.
func (g *group) glance(t *idlePart) bool {
	if g.glances {
		g.glanced = append(g.glanced, *t)
	}
	return g.glances
}

// mayGlance is false for a coordinator's round, which must always tell what to expect.
func (r *round) mayGlance() bool { return r.dealt == nil && len(r.waiters) > 0 }

// settleGlanced sums a group whose other parts have been read. Those that it does not read count as idle, and as changed since.
func (rd *reader) settleGlanced(now clock.Time, r *round, g *group) {
	a, rested := r.lane.Arithmetic, g.rested
	for i := range g.glanced {
		g.glanced[i].addTo(a, &g.rested)
	}
	g.glances = false
	if rd.sum(now, r, g); len(g.glanced) == 0 {
		return
	}
	if !r.suffices(g) {
		g.rested, rd.unread = rested, rd.unread[:0]
		for i := range g.glanced {
			rd.unread = append(rd.unread, g.glanced[i].part)
		}
		g.glanced = g.glanced[:0]
		rd.readParts(now, r, g, rd.unread)
		rd.sum(now, r, g)
	}
	for _, t := range g.glanced {
		t.changes = -clock.Never
		if g.idle = append(g.idle, t); r.witness != nil {
			rd.showShortCut(r, g, t.part, t.proven)
		}
	}
}

// suffices reports whether a group's bounds meet every waiter as they are. The policy hears whether a sum had width to spare,
// which must not depend on a glance.
func (r *round) suffices(g *group) bool {
	a := r.lane.Arithmetic
	return g.decimals == nil && !slices.ContainsFunc(r.waiters, func(w *waiter) bool {
		return !w.result(r, g).Meets(w.goal(), a, g.index) ||
			a.Question.Aggregate != query.Count && !a.Extreme && g.total.Expected.Width() >= spareShare*w.wanted(a, g)
	})
}

// keepBounds leaves a part that has been read sensor by sensor for later rounds to glance at.
func (rd *reader) keepBounds(r *round, g *group, t *partTally) {
	part, a := &g.parts[t.part], r.lane.Arithmetic
	if g.memory.sums == nil || a.Ranked || r.needsNoted || !rd.isLargeSet(g.layout) ||
		!samplesTogether(rd.store.SampleGroup(part.sampleGroup)) || rd.store.HadWiderLimits(g.members[part.first:part.end]) {
		return
	}
	kept := summedPart{idlePart: boundsOf(t), of: part.name, urgency: r.urgency(), onlyBounds: true}
	if summary := &rd.sampleGroups[part.sampleGroup]; rd.isCurrent(summary, r, part) {
		kept.sampleSpan = summary.sampleSpan
	} else if kept.between = rd.boundaryAt(r, part); kept.between == evidence.NoSample {
		return
	}
	*g.summed(t.part) = kept
}

func boundsOf(t *partTally) idlePart {
	read := t.partRead
	read.changes, read.awaits = clock.Never, true
	return idlePart{partRead: read, proven: t.inOrder, magnitude: t.Magnitude, sampledAt: t.SampledAt}
}

// boundaryAt is the sample that is just replacing a part's last at a round's instant, or else NoSample.
func (rd *reader) boundaryAt(r *round, part *part) int64 {
	if view := rd.store.View(part.sampleGroup, r.instant); view.Last == view.First+1 && view.Doubt < 2*evidence.Slack {
		return view.Last
	}
	return evidence.NoSample
}
