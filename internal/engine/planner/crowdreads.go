package planner

import (
	"math"
	"math/bits"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// These rules spare a crowd's rounds some reading.
//
// A sensor that is proven to lie above another cannot hold a min, whatever more is heard of it. Other rounds may be probing it, and
// a min that took notice of that would judge it, await its reply, and read its part again. So in a crowd it counts as settled.

// outruns reports whether a group may settle such sensors. One that is about to refuse first reads them all as usual.
func (rd *reader) outruns(r *round, g *group) bool {
	l := r.lane
	return rd.crowd.present && l.Extreme && !l.Ranked && !l.detailed && !l.floored && !r.decides && r.dealt == nil && !g.fed && !g.onDemand && !g.thorough
}

// lowerBar takes the joined terms of a part's sensors that do not block.
func (g *group) lowerBar(proven interval.Interval) {
	if proven.Hi < g.bar {
		g.bar = proven.Hi
	}
}

// outrun has a bit for each of a part's terms that cannot hold the min.
func (g *group) outrun(terms []interval.Interval, joined interval.Interval) (mask memberMask) {
	bar := math.Min(g.bar, joined.Hi)
	for i, term := range terms {
		if term.Lo >= bar {
			mask |= 1 << (i % maxPart)
		}
	}
	g.skimmed = g.skimmed || mask != 0
	return mask
}

// awaitsProbes reports whether a part need not be read yet, since one of the probes that it awaits is still on its way.
// The replies of one station come in several frames, and each would have the part read again.
func (rd *reader) awaitsProbes(now clock.Time, l *layout, t *partTally) bool {
	if now >= t.changes || t.unsure || t.Blockers > 0 {
		return false
	}
	members := l.members[l.parts[t.part].first:]
	for rest := t.probing; rest != 0; rest &= rest - 1 {
		if rd.store.Probe(members[bits.TrailingZeros32(rest)]).InFlight {
			return true
		}
	}
	return false
}

// readArrived is readOpen for a look that can leave such parts for the next.
func (rd *reader) readArrived(now clock.Time, r *round, g *group) (changed bool) {
	if !rd.crowd.present || r.lane.Ranked || g.scouts != nil || r.replyBy.Sub(now) < r.lane.deadline/4 {
		return rd.readOpen(now, r, g)
	}
	rd.unread = rd.unread[:0]
	for i := 0; i < len(g.open); {
		rd.spend(1)
		if t := &g.open[i]; rd.awaitsProbes(now, g.layout, t) || rd.stillHolds(now, g.layout, &t.partRead) {
			i++
		} else {
			rd.unread = append(rd.unread, t.part)
			g.open[i], g.open = g.open[len(g.open)-1], g.open[:len(g.open)-1]
		}
	}
	if len(rd.unread) == 0 {
		return false
	}
	rd.readParts(now, r, g, rd.unread)
	rd.sum(now, r, g)
	return true
}
