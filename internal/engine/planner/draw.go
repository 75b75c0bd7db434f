package planner

import (
	"math"
	"math/bits"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// draw brings a part that has just been read up to date in the index. Its read has told the gateways what it needs.
func (rd *reader) draw(now clock.Time, r *round, g *group, index int32) {
	part, x := &g.parts[index], g.memory.index
	p, drawn, summary, need := &x.parts[index], &x.drawn[index], &rd.sampleGroups[part.sampleGroup], rd.needs[part.sampleGroup]
	next := indexedPart{station: p.station, size: p.size, revision: rd.store.Revision(p.station), isDrawn: true}
	var s prospect.Setting // Most parts need none.
	var at evidence.Samples
	var rest drawnPart
	sure := rd.isCurrent(summary, r, part)
	if sure {
		next.sampleSpan, at = summary.sampleSpan, summary.row.Samples()
		rest = drawnPart{first: summary.row.Sample, last: summary.row.Sample, silentAt: summary.silentAt, began: summary.takenAt}
	} else if s.Set(rd.store, now, r.outlook(), part.sampleGroup); s.View.First != s.View.Last && samplesTogether(s.SampleGroup) {
		at, rest = s.View.Samples(), drawnPart{first: s.View.First, last: s.View.Last}
	} else {
		return
	}
	deadlineMs := uint16(min((need.Deadline + time.Millisecond - 1).Milliseconds(), math.MaxUint16))
	same := p.sampleSpan == next.sampleSpan && p.revision == next.revision && drawn.first == rest.first && drawn.last == rest.last && drawn.silentAt == rest.silentAt
	// Exact keys take a visit to each member. That is worth it once a part has had to be read for a rough one.
	refines := same && p.isDrawn && p.stride <= 1 && drawn.rough != 0 && !r.needsNoted && samplesTogether(rd.store.SampleGroup(part.sampleGroup))
	same = same && int32(p.stride) <= need.Stride && p.deadlineMs <= deadlineMs
	// A round that is read again must not take the index back from a later sample, which the next count needs.
	if p.isDrawn && (same && !refines || r.needsNoted && rest.first+rest.last < drawn.first+drawn.last) {
		return
	}
	*p = indexedPart{station: p.station, size: p.size}
	members, keys := g.members[part.first:part.end], x.keys[part.first:part.end]
	keyed := rd.store.Keys(keys, at, members, clearance(need.Stride))
	if keyed.Vouched {
		if next.stride, next.deadlineMs = uint8(need.Stride), deadlineMs; need.Stride == 0 || need.Sample != rest.last {
			return
		}
	}
	refined := keyed.Unplaced
	if refines && next.stride <= 1 {
		refined = keyed.Rough
	}
	if rd.prefetchSensors(members, refined); refined != 0 && sure {
		s.Set(rd.store, now, r.outlook(), part.sampleGroup)
	}
	if refined != 0 && (s.View.First != rest.first || s.View.Last != rest.last || !s.View.Refine(keys, members, refined, next.stride > 1, &keyed)) {
		return
	}
	if rest.rough = keyed.Rough; next.stride > 1 {
		rest.rough = part.everyone()
	} else if refined != 0 && samplesTogether(s.SampleGroup) {
		rest.rough &^= refined
	}
	if rest.oldest, next.sampledAt = keyed.Oldest, clock.Never; sure && keyed.Oldest != evidence.NoSample {
		next.sampledAt = rd.measured(summary, part, members, keyed.Oldest)
	}
	if sure && next.stride <= 1 {
		idle := rd.store.Vouched(summary.row, members)
		if refined&^idle != 0 && s.Station.JumpedAt() <= summary.from {
			idle |= lapsed(&s, members, refined&^idle)
		}
		rest.idle, rest.leastDeadlineMs = rd.calmOf(r, summary, members, idle&^rd.probed(summary, members, summary.from))
	}
	*p, *drawn = next, rest
	rd.spend(bits.OnesCount32(refined))
}

// samplesTogether reports whether all the sensors of a sample group cross each boundary at once.
func samplesTogether(g *evidence.SampleGroup) bool {
	return g.Kind == wire.Periodic && !g.Fed && !g.Timed()
}

// lapsed has those of some members that have no promise, and only await a plan that would probe them.
func lapsed(s *prospect.Setting, members []int32, some memberMask) (idle memberMask) {
	for ; some != 0; some &= some - 1 {
		if sensor := members[bits.TrailingZeros32(some)]; !s.Store.Sensor(sensor).Promise.Live() {
			if have, basis, _ := s.At(sensor); s.Status(sensor, have, basis).Prospect == prospect.Idle {
				idle |= some & -some
			}
		}
	}
	return idle
}

// calmOf has those of some members whose health and speed allow a probe, and the shortest deadline that fits them all.
func (rd *reader) calmOf(r *round, summary *sampleGroupSummary, members []int32, some memberMask) (calm memberMask, leastDeadlineMs uint16) {
	if summary.calm(r) {
		return some, summary.leastDeadlineMs(time.Duration(summary.lagMs) * time.Millisecond)
	}
	var longest time.Duration
	for limit := summary.longestLag(r); some != 0; some &= some - 1 {
		if lag := rd.store.Lag(members[bits.TrailingZeros32(some)]); lag <= limit {
			calm, longest = calm|some&-some, max(longest, lag)
		}
	}
	return calm, summary.leastDeadlineMs(longest)
}
