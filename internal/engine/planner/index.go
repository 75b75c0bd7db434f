package planner

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// index serves every count over one set, whatever its threshold. It has the members' intervals side by side, in a word
// each, so a count passes over it at the speed of the cache, and visits the store only for the few parts that it leaves open.
//
// The invariant: while a part's sample and its station's revision last, the index gives what readQuickly would, and only
// if that would tell the gateways nothing new. A part that has changed is drawn again when a count next reads it, so
// frames pay nothing for the index.
type index struct {
	keys  []evidence.Key
	parts []indexedPart
}

type indexedPart struct {
	sampleSpan
	// These are as in the summary, and sampledAt is when the oldest sample behind the keys was taken.
	silentAt, takenAt, sampledAt clock.Time
	station                      int32
	revision                     uint32
	// idle is the members that are vouched for and have no probe. A probe of any would fit leastDeadlineMs.
	idle            memberMask
	leastDeadlineMs uint16
	// The gateways know of a need for vouches with this deadline and stride. Both are zero if no member has any.
	deadlineMs   uint16
	stride, size uint8
}

func newIndex(l *layout) *index {
	x := &index{make([]evidence.Key, len(l.members)), make([]indexedPart, len(l.parts))}
	for i, part := range l.parts {
		x.parts[i] = indexedPart{station: part.station, size: uint8(part.end - part.first)}
	}
	return x
}

// count adds all the parts that the index can tell of, and appends the others to unread.
func (rd *reader) count(now clock.Time, r *round, g *group, unread []int32) []int32 {
	q, outlook, keys, parts, ownCuts := r.lane.Question, r.outlook(), g.memory.index.keys, g.memory.index.parts, g.memory.cuts
	cut, lowerCut, countsBelow := evidence.CutAt(r.lane.Cut), evidence.Cut(0), q.Test.Operator >= query.Below
	straddled := func(first int, own []evidence.Key) (memberMask, bool) {
		if ownCuts != nil {
			return ownCuts.straddled(g.members[first:], own)
		}
		return cut.Straddled(own)
	}
	if q.Under != nil {
		lowerCut = evidence.CutAt(q.Under.Cut())
	}
	total, sampledAt, soonestMs := 0, clock.Never, outlook.VouchDeadline(r.instant.At).Milliseconds()
	// The keys from markedFrom up to markedTo have been compared with the cut. A pause could change them, so it comes only before the next such run.
	var marks evidence.Marks
	markedFrom, markedTo, spent, end := 0, 0, 0, 0
	for i := range parts {
		p, first := &parts[i], end
		if end += int(p.size); end > markedTo {
			rd.spend(i - spent)
			if markedFrom, markedTo, spent = first, min(first+max(min(rd.pieceSize, evidence.MostMarks), int(p.size)), len(keys)), i; ownCuts == nil {
				marks.Mark(cut, keys[markedFrom:markedTo])
			}
		}
		own := keys[first:end]
		if deadlineMs := int64(p.deadlineMs); !p.holds(r) || p.revision != rd.store.Revision(p.station) ||
			deadlineMs > soonestMs && deadlineMs > outlook.VouchDeadline(p.takenAt).Milliseconds() {
			unread = append(unread, int32(i))
			continue
		}
		var surely, maybe int
		if ownCuts == nil {
			surely, maybe = marks.Above(uint(first-markedFrom), uint(p.size))
		} else {
			surely, maybe = ownCuts.count(g.members[first:], own)
		}
		if q.Under != nil {
			inside, maybeInside := lowerCut.Above(own)
			surely, maybe = surely+len(own)-maybeInside, maybe+len(own)-inside
		}
		if countsBelow {
			surely, maybe = len(own)-maybe, len(own)-surely
		}
		if surely == maybe {
			total, sampledAt = total+surely, min(sampledAt, p.sampledAt)
		} else if straddling, truly := straddled(first, own); truly && q.Under == nil && p.allIdle(now, r, straddling) {
			read := partRead{part: int32(i), station: p.station, revision: p.revision, unsettled: straddling, changes: p.silentAt}
			g.addIdle(r.lane.Arithmetic, &idlePart{partRead: read, proven: counted(surely, maybe), sampledAt: p.sampledAt})
		} else {
			unread = append(unread, int32(i))
			continue
		}
		if r.witness != nil {
			rd.showShortCut(r, g, int32(i), counted(surely, maybe))
		}
	}
	g.exact.AddSettled(r.lane.Arithmetic, counted(total, total), 0, sampledAt)
	rd.spend(len(parts) - spent)
	return unread
}

func counted(surely, maybe int) interval.Interval {
	return interval.Interval{Lo: float64(surely), Hi: float64(maybe)}
}

func (p *indexedPart) allIdle(now clock.Time, r *round, members memberMask) bool {
	return members&^p.idle == 0 && now < p.silentAt && r.lane.deadline >= time.Duration(p.leastDeadlineMs)*time.Millisecond
}

// draw brings a part that has just been read up to date in the index.
func (rd *reader) draw(r *round, g *group, index int32) {
	part, p := &g.parts[index], &g.memory.index.parts[index]
	summary := &rd.sampleGroups[part.sampleGroup]
	// A round that is read again must not take the index back from a later sample, which the next count needs.
	if !rd.isCurrent(summary, r, part) || r.needsNoted && p.revision == summary.revision && summary.until <= p.from && p.from < p.until {
		return
	}
	members, need := g.members[part.first:part.end], rd.needs[part.sampleGroup]
	deadlineMs := uint16(min((need.Deadline + time.Millisecond - 1).Milliseconds(), math.MaxUint16))
	if p.sampleSpan == summary.sampleSpan && p.revision == summary.revision && int32(p.stride) <= need.Stride && p.deadlineMs <= deadlineMs {
		return
	}
	oldest, vouched := rd.store.Keys(g.memory.index.keys[part.first:part.end], summary.row, members, clearance(need.Stride))
	*p = indexedPart{station: p.station, size: p.size}
	if oldest == evidence.NoSample || vouched && (need.Stride == 0 || need.Sample != summary.row.Sample) {
		return
	}
	p.sampleSpan, p.revision, p.silentAt, p.takenAt = summary.sampleSpan, summary.revision, summary.silentAt, summary.takenAt
	if p.sampledAt = rd.measured(summary, part, members, oldest); vouched {
		p.stride, p.deadlineMs = uint8(need.Stride), deadlineMs
	}
	// Only then do the keys have no clearance, and is a sensor that straddles a cut no news.
	if p.stride == 1 && summary.calm(r) {
		p.idle = rd.store.Vouched(summary.row, members) &^ rd.probed(summary, members, summary.from)
		p.leastDeadlineMs = summary.leastDeadlineMs(time.Duration(summary.lagMs) * time.Millisecond)
	}
}

// inStep keeps a count of a planner that is behind from going back before the last one's instant. Counts then take their turns
// out of order, and each would have to draw again every part whose sample lies between. Second tries keep their instants.
func (p *Planner) inStep(l *lane, waiters []*waiter, at clock.Time) clock.Time {
	if l.Question.Aggregate != query.Count || !p.isLarge(l) {
		return at
	}
	set := l.layouts[0]
	set.countedAt = min(max(at, set.countedAt), p.confirmed.At)
	if !p.behind || slices.ContainsFunc(waiters, func(w *waiter) bool { return w.rounds > 0 || w.Request.AgeMs > 0 }) {
		return at
	}
	return set.countedAt
}
