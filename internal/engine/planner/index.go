package planner

import (
	"math/bits"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// index serves every count over one set, whatever its threshold. It has the members' intervals side by side, in a word
// each, so a count passes over it at the speed of the cache, and visits the store only for the parts that have changed.
//
// The invariant: while a part's samples last and nothing happens to its members, the index proves what a read would, and only
// if that would tell the gateways nothing new. A part that has changed is drawn again when a count next reads it, so
// frames pay nothing for the index.
type index struct {
	keys  []evidence.Key
	parts []indexedPart
	drawn []drawnPart
}

// indexedPart is what every count reads of every part. Its span is empty if either of two samples may be current.
type indexedPart struct {
	sampleSpan
	// sampledAt is when the oldest sample behind the keys was taken.
	sampledAt clock.Time
	station   int32
	revision  uint32
	// The gateways know of a need for vouches with this deadline and stride. Both are zero if no member has any.
	deadlineMs   uint16
	stride, size uint8
	isDrawn      bool
}

// drawnPart is the rest.
type drawnPart struct {
	// The keys are of the samples first to last, and rest on none before oldest.
	first, last, oldest int64
	// The station counts as silent from silentAt on. The last sample began at began.
	silentAt, began clock.Time
	// rough is the members whose keys may be wider than their intervals, by a clearance or by what a sketch leaves out.
	rough memberMask
	// idle is the members that await nothing and have no probe. A probe of any would fit leastDeadlineMs.
	idle            memberMask
	leastDeadlineMs uint16
}

// Passing over partsPerUnit parts of an index takes as long as reading one sensor.
const partsPerUnit = 4

func newIndex(l *layout) *index {
	x := &index{make([]evidence.Key, len(l.members)), make([]indexedPart, len(l.parts)), make([]drawnPart, len(l.parts))}
	for i, part := range l.parts {
		x.parts[i] = indexedPart{station: part.station, size: uint8(part.end - part.first)}
	}
	return x
}

// count adds all the parts that the index can tell of, and appends the others to unread.
func (rd *reader) count(now clock.Time, r *round, g *group, unread []int32) []int32 {
	x, test, store, witnessed := g.memory.index, testOf(r.lane.Arithmetic, g.memory.cuts), rd.store, r.witness != nil
	// Most parts plainly stand: they hold at the instant, and their samples began too early for the round to hurry their vouches.
	at, latest := min(r.instant.At, r.outlook().UnhurriedUntil()), r.instant.At.Add(r.instant.Hidden)
	deadlineMs, total, sampledAt := r.outlook().VouchDeadline(at).Milliseconds(), 0, clock.Never
	var marks evidence.Marks
	// A pause could change the keys, so it comes only between two runs of them.
	for i, from := 0, 0; i < len(x.parts); {
		run := x.keys[from:min(from+max(min(rd.pieceSize, evidence.MostMarks), int(x.parts[i].size)), len(x.keys))]
		test.mark(&marks, g.members[from:], run)
		total += marks.Passing()
		began, end, visited, inDoubt := i, 0, 0, marks.NextInDoubt(0)
		for ; i < len(x.parts) && end+int(x.parts[i].size) <= len(run); i++ {
			p, first := &x.parts[i], end
			end += int(p.size)
			plain := p.from <= at && latest < p.until && p.revision == store.Revision(p.station) && int64(p.deadlineMs) <= deadlineMs
			if plain && end <= inDoubt && !witnessed {
				sampledAt = min(sampledAt, p.sampledAt)
				continue
			}
			surely, straddling := marks.PassingAmong(first, end-first), memberMask(0)
			for ; inDoubt < end; inDoubt = marks.NextInDoubt(inDoubt + 1) {
				straddling |= 1 << (inDoubt - first)
			}
			if total -= surely; !plain || straddling != 0 {
				visited++
			}
			exact := straddling == 0 || straddling&x.drawn[i].rough == 0 && test.clear(g.members[from+first:], run[first:end])
			if !exact || !plain && !rd.stands(r, g, i) || !rd.addIndexed(now, r, g, int32(i), surely, straddling) {
				unread = append(unread, int32(i))
			}
		}
		if from += end; end < len(run) {
			total -= marks.PassingAmong(end, len(run)-end)
		}
		rd.spend((i-began)/partsPerUnit + visited)
	}
	g.exact.AddSettled(r.lane.Arithmetic, interval.Point(float64(total)), 0, sampledAt)
	return unread
}

// stands reports whether a part of the index serves a round, where that is not plain.
func (rd *reader) stands(r *round, g *group, index int) bool {
	p, drawn, part := &g.memory.index.parts[index], &g.memory.index.drawn[index], &g.parts[index]
	members := g.members[part.first:part.end]
	switch revision := rd.store.Revision(p.station); {
	case !p.isDrawn:
		return false
	case drawn.first != drawn.last:
		view := rd.store.View(part.sampleGroup, r.instant)
		if p.revision != revision || view.First != drawn.first || view.Last != drawn.last {
			return false
		}
		p.sampledAt, drawn.began = rd.store.MeasuredBefore(view.TakenAt(drawn.oldest), part.sampleGroup, members), view.Began
	case !p.holds(r) || p.revision != revision && !rd.store.Unchanged(p.station, members, p.revision, true):
		return false
	default:
		p.revision = revision
	}
	return int64(p.deadlineMs) <= r.outlook().VouchDeadline(drawn.began).Milliseconds()
}

// addIndexed adds a part whose keys are exact, or leave nothing in doubt. It reports false if the part must be read after all.
func (rd *reader) addIndexed(now clock.Time, r *round, g *group, index int32, surely int, straddling memberMask) bool {
	p, drawn := &g.memory.index.parts[index], &g.memory.index.drawn[index]
	t := idlePart{
		partRead: partRead{part: index, station: p.station, revision: p.revision, unsettled: straddling, changes: drawn.silentAt},
		proven:   interval.Interval{Lo: float64(surely), Hi: float64(surely + bits.OnesCount32(straddling))}, sampledAt: p.sampledAt,
	}
	if straddling != 0 && (straddling&^drawn.idle != 0 || now >= drawn.silentAt || r.lane.deadline < time.Duration(drawn.leastDeadlineMs)*time.Millisecond) {
		return g.glance(&t)
	}
	if g.addIdle(r.lane.Arithmetic, &t); r.witness != nil {
		rd.showShortCut(r, g, index, t.proven)
	}
	return true
}

// inStep keeps a count of a planner that is behind from going back before the last one's instant. Counts then take their turns
// out of order, and each would have to draw again every part whose sample lies between. Second tries keep their instants.
func (p *Planner) inStep(l *lane, waiters []*waiter, at clock.Time) clock.Time {
	if l.Question.Aggregate != query.Count || !l.large {
		return at
	}
	set := l.layouts[0]
	set.countedAt = min(max(at, set.countedAt), p.confirmed.At)
	if !p.behind || slices.ContainsFunc(waiters, func(w *waiter) bool { return w.rounds > 0 || w.Request.AgeMs > 0 }) {
		return at
	}
	return set.countedAt
}
