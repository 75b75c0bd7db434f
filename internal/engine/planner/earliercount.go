package planner

import (
	"fmt"
	"math/bits"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// Each large count with an age reads all its sensors anew at each still, and in each sample beside fresh queries.
// So it places most of them by their sketches, as a fresh count does.

// countEarlier is tallyEarlier for a count. It reports false for a part that must be read sensor by sensor.
func (rd *reader) countEarlier(now clock.Time, r *round, g *group, part *part) (read earlierPart, counted bool) {
	a := r.lane.Arithmetic
	if a.Question.Aggregate != query.Count || r.lane.detailed {
		return read, false
	}
	summary := rd.summaryOf(now, r, part)
	if summary == nil || summary.troubled() || rd.tickedAt >= summary.silentAt {
		return read, false
	}
	read = earlierPart{sampleSpan: summary.sampleSpan, stands: summary.silentAt, revision: summary.revision, stretchings: rd.store.Stretchings, sampledAt: clock.Never}
	members, at := g.members[part.first:part.end], summary.row.AtStill()
	if summary.awaited {
		present := rd.store.View(part.sampleGroup, evidence.Instant{At: rd.tickedAt})
		at, read.stands = summary.row.Earlier(&present), min(read.stands, present.Ends)
	}
	sides := rd.sides(a, at, members)
	proven, unread, _ := countSides(a, part, sides)
	if read.proven = proven; sides.Oldest != evidence.NoSample {
		read.sampledAt = rd.measured(summary, part, members, sides.Oldest)
	}
	return read, unread == 0 || rd.countRest(r, part, members, unread, &read)
}

// countRest adds the members that their sketches do not place. It reports false if doubt about the clock has since reached a boundary.
func (rd *reader) countRest(r *round, part *part, members []int32, unread memberMask, read *earlierPart) bool {
	var some [maxPart]int32
	rest, view, a := some[:0], rd.viewOf(r, part), r.lane.Arithmetic
	if view.First != view.Last {
		return false
	}
	for ; unread != 0; unread &= unread - 1 {
		rest = append(rest, members[bits.TrailingZeros32(unread)])
	}
	oldest, stands := view.AllEarlier(rd.terms[:len(rest)], rest)
	for i, sensor := range rest {
		read.proven = a.Join(read.proven, a.Term(sensor, rd.terms[i]))
	}
	read.stands, read.sampledAt = min(read.stands, stands), min(read.sampledAt, rd.store.MeasuredBefore(view.TakenAt(oldest), part.sampleGroup, rest))
	return true
}

// keptAtStill is what a count's rounds at one still share. While it is gathered, each caller that the last no longer meets has such a round,
// and all of them together could fill the planner. A question that does not recur gets it only once it has been asked again.
func (l *layout) keptAtStill(now clock.Time, r *round, still clock.Time) []earlierPart {
	if r.lane.Question.Aggregate != query.Count || r.lane.detailed || r.lane.floored {
		return nil
	}
	// A patient round must not take the read of one that told of no need for vouches.
	key := fmt.Sprint("at a still ", r.patient, r.lane.Question.Key)
	m, again := l.memories[key]
	if !again {
		m = new(memory)
		l.memories[key] = m
	}
	if m.used = now; (again || r.patient) && (m.kept == nil || m.still != still) {
		m.kept, m.still = make([]earlierPart, len(l.parts)), still
	}
	return m.kept
}

// keepSettled takes an exact part of such a round, if only its station's revision or silence could change it.
func (rd *reader) keepSettled(r *round, g *group, t *partTally) {
	if g.kept == nil || t.unsure {
		return
	}
	part := &g.parts[t.part]
	sampleGroup, view := rd.store.SampleGroup(part.sampleGroup), rd.store.View(part.sampleGroup, r.instant)
	if !samplesTogether(sampleGroup) || sampleGroup.Troubled || view.HeldOf(g.members[part.first:part.end]) != part.everyone() {
		return
	}
	silentAt, _ := rd.store.SilentAt(part.station)
	g.kept[t.part] = earlierPart{
		sampleSpan: spanOf(r, &view, rd.store.Station(part.station)), stands: silentAt, revision: t.revision, stretchings: rd.store.Stretchings,
		proven: t.Proven, sampledAt: t.SampledAt,
	}
}

// placesAtStill reports whether the sketches can place the members of a count's part at a still.
func placesAtStill(r *round, s *prospect.Setting) bool {
	return r.lane.use == evidence.AtStill && !r.lane.floored && !r.lane.detailed && s.View.Known && s.View.First == s.View.Last &&
		s.SampleGroup.Kind == wire.Periodic && !s.SampleGroup.Troubled && s.Now < s.SilentAt
}

// countAtStill is countSides for such a part. Only a round that gathers tells of the vouches that it needs.
func (rd *reader) countAtStill(r *round, part *part, view *evidence.View, members []int32) (count interval.Interval, unread memberMask, stride int32, oldest int64) {
	sides := rd.sides(r.lane.Arithmetic, view.Row().AtStill(), members)
	if count, unread, stride = countSides(r.lane.Arithmetic, part, sides); !r.patient {
		stride = 0
	}
	return count, unread, stride, sides.Oldest
}
