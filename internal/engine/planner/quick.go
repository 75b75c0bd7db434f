package planner

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// Most parts of most rounds await nothing and have nothing wrong. Reading one of those is a wait for memory and little
// else, so this file reads it from two cache lines, and gives what tallyPart would.

// sampleGroupSummary is what a setting has to say of a sample group, for as long as its station's revision and its sample last.
// It fills one cache line.
type sampleGroupSummary struct {
	sampleSpan
	// The station counts as silent from silentAt on. The sample was taken at takenAt.
	silentAt, takenAt clock.Time
	row               evidence.Row
	revision          uint32
	// Both are rounded up. No sensor has a longer lag, and Unhealthy counts as one.
	linkTripMs, lagMs uint16
	// If probed is set, no probe was sent later than probedMs after takenAt, or else that has overflowed.
	probedMs uint16
	// awaited says that the sample has not been vouched for.
	probed, carries, awaited bool
}

// idlePart is the tally of a part whose members are all exact or idle.
type idlePart struct {
	partRead
	proven    interval.Interval
	magnitude float64
	sampledAt clock.Time
}

func roundedUpMs(d time.Duration) uint16 { return uint16(min(d/time.Millisecond+1, math.MaxUint16)) }

func (g *sampleGroupSummary) longestLag(r *round) time.Duration {
	return prospect.LongestLag(r.lane.deadline, time.Duration(g.linkTripMs)*time.Millisecond)
}

// calm reports whether no sensor's health or speed stands in the way of a probe.
func (g *sampleGroupSummary) calm(r *round) bool {
	return time.Duration(g.lagMs)*time.Millisecond <= g.longestLag(r)
}

func (g *sampleGroupSummary) troubled() bool { return g.lagMs == math.MaxUint16 }

// leastDeadlineMs is the shortest that a probe of a sensor with this lag fits.
func (g *sampleGroupSummary) leastDeadlineMs(lag time.Duration) uint16 {
	return roundedUpMs(prospect.Lucky(2*lag + time.Duration(g.linkTripMs)*time.Millisecond))
}

func (rd *reader) isCurrent(summary *sampleGroupSummary, r *round, part *part) bool {
	return summary.revision == rd.store.Revision(part.station) && summary.holds(r)
}

// summaries keeps apart those of rounds that look back, whose samples are seldom the fresh rounds'.
func (rd *reader) summaries(r *round) []sampleGroupSummary {
	if !r.lane.looksBack() {
		return rd.sampleGroups
	}
	if rd.earlierGroups == nil {
		rd.earlierGroups = make([]sampleGroupSummary, len(rd.sampleGroups))
	}
	return rd.earlierGroups
}

// summaryOf is nil if more than one of the sample group's samples may be current at the round's instant, or it is fed or read on demand.
func (rd *reader) summaryOf(now clock.Time, r *round, part *part) *sampleGroupSummary {
	summary := &rd.summaries(r)[part.sampleGroup]
	if rd.isCurrent(summary, r, part) {
		return summary
	}
	var s prospect.Setting
	if s.Set(rd.store, now, r.outlook(), part.sampleGroup); !s.View.Known || s.View.First != s.View.Last || s.SampleGroup.Kind != wire.Periodic || s.SampleGroup.Fed {
		return nil
	}
	*summary = sampleGroupSummary{
		sampleSpan: spanOf(r, &s.View, s.Station),
		silentAt:   s.SilentAt, linkTripMs: roundedUpMs(s.LinkTrip), lagMs: roundedUpMs(s.SampleGroup.SlowestLag),
		takenAt: s.View.TakenAt(s.View.Last), carries: s.SampleGroup.Carries, awaited: s.Station.Vouched < clock.StartOf(s.View.Last, part.period),
		row: s.View.Row(), revision: rd.store.Revision(part.station), probed: s.SampleGroup.LastProbe.Covers(&s.View, s.View.Began.Add(-s.View.Doubt)),
	}
	if summary.probed {
		summary.probedMs = roundedUpMs(max(0, s.SampleGroup.LastProbe.SentAt.Sub(summary.takenAt)))
	}
	if s.SampleGroup.Troubled {
		summary.lagMs = roundedUpMs(evidence.Unhealthy)
	}
	return summary
}

// measured dates the values of a part's members, which rest on no sample before the oldest.
func (rd *reader) measured(summary *sampleGroupSummary, part *part, members []int32, oldest int64) clock.Time {
	return rd.store.MeasuredBefore(summary.takenAt.Add(-rd.store.TimeBetween(part.sampleGroup, oldest, summary.row.Sample)), part.sampleGroup, members)
}

// probed has the members whose probes speak of an instant in the summary's sample.
func (rd *reader) probed(summary *sampleGroupSummary, members []int32, at clock.Time) (probed memberMask) {
	if !summary.probed {
		return 0
	}
	suspects := memberMask(math.MaxUint32) >> (maxPart - len(members))
	if summary.probedMs < math.MaxUint16 && summary.takenAt.Add(time.Duration(summary.probedMs)*time.Millisecond) < at {
		suspects = rd.store.MayBeProbed(summary.row, members)
	}
	for ; suspects != 0; suspects &= suspects - 1 {
		if last := rd.store.Probe(members[bits.TrailingZeros32(suspects)]); last.Sent && (last.Through >= summary.row.Sample || last.SentAt >= at) {
			probed |= suspects & -suspects
		}
	}
	return probed
}

// readQuickly reports false, having changed nothing, unless the part is one of those.
func (rd *reader) readQuickly(now clock.Time, r *round, g *group, index int32) bool {
	part, a := &g.parts[index], r.lane.Arithmetic
	summary := rd.summaryOf(now, r, part)
	if summary == nil {
		return false
	}
	members, counting := g.members[part.first:part.end], a.Question.Aggregate == query.Count
	t := idlePart{partRead: partRead{part: index, station: part.station, revision: summary.revision, changes: summary.silentAt}, proven: a.None()}
	unread, stride, oldest := part.everyone(), int32(0), summary.row.Sample
	if counting {
		sides := rd.sides(a, summary.row.Samples(), members)
		if t.proven, unread, stride = countSides(a, part, sides); sides.Oldest != evidence.NoSample {
			oldest = sides.Oldest
		}
	}
	t.sampledAt = rd.measured(summary, part, members, oldest)
	if unread != 0 && now >= summary.silentAt {
		return false
	}
	var vouched memberMask
	var held bool
	if counting {
		vouched, held = rd.joinSome(a, summary.row, members, unread, &t)
	} else if vouched, held = rd.joinAll(a, summary.row, members, &t); vouched != 0 || summary.carries && slices.ContainsFunc(members, rd.carried) {
		stride = 1
	}
	inexact := t.unsettled
	if held && rd.outruns(r, g) && summary.calm(r) {
		t.unsettled &^= g.outrun(rd.terms[:len(members)], t.proven)
	}
	if !held || t.unsettled&^vouched != 0 || t.unsettled != 0 && t.unsettled&rd.probed(summary, members, r.instant.At) != 0 {
		return false
	}
	// lag is at least that of each member that is not exact.
	lag := time.Duration(summary.lagMs) * time.Millisecond
	if !summary.calm(r) {
		lag = 0
		for rest := t.unsettled; rest != 0; rest &= rest - 1 {
			lag = max(lag, rd.store.Lag(members[bits.TrailingZeros32(rest)]))
		}
		if t.unsettled != 0 && lag > summary.longestLag(r) {
			return false
		}
	}
	if stride > 0 {
		rd.need(r, part.sampleGroup, stride, summary.row.Sample, summary.takenAt)
	}
	if g.addIdle(a, &t); a.Ranked {
		g.ranked.settle(index, part, rd.terms[:])
	}
	g.lowerBar(t.proven)
	// The next round may outrun none.
	if t.unsettled = inexact; g.memory.sums != nil && inexact&^vouched == 0 && (inexact == 0 || inexact&rd.probed(summary, members, summary.from) == 0) {
		*g.summed(index) = summedPart{sampleSpan: summary.sampleSpan, idlePart: t, of: part.name, urgency: r.urgency(), leastDeadlineMs: summary.leastDeadlineMs(lag)}
		if a.Ranked {
			rd.rememberRanks(r, g, index)
		}
	}
	if r.witness != nil {
		rd.showShortCut(r, g, index, t.proven)
	}
	return true
}

func (rd *reader) carried(sensor int32) bool { return rd.store.Sensor(sensor).Carried() }

// joinSome adds the terms of some members of a count. It reports false unless the row holds them all.
func (rd *reader) joinSome(a tally.Arithmetic, row evidence.Row, members []int32, some memberMask, t *idlePart) (vouched memberMask, held bool) {
	for ; some != 0; some &= some - 1 {
		sensor := members[bits.TrailingZeros32(some)]
		have, basis, held := rd.store.Held(row, sensor)
		if !held {
			return 0, false
		}
		term := a.Term(sensor, have)
		if t.proven = a.Join(t.proven, term); term.Lo != term.Hi {
			t.unsettled |= some & -some
		}
		if basis == evidence.Vouched {
			vouched |= some & -some
		}
	}
	return vouched, true
}

// joinAll is joinSome for every member of any other aggregate.
func (rd *reader) joinAll(a tally.Arithmetic, row evidence.Row, members []int32, t *idlePart) (vouched memberMask, held bool) {
	terms := rd.terms[:len(members)]
	if vouched, held = rd.store.Gather(terms, row, members); !held {
		return 0, false
	}
	a.Terms(members, terms)
	proven, magnitude, unsettled := t.proven, 0.0, memberMask(0)
	for i, term := range terms {
		if proven, magnitude = a.Join(proven, term), magnitude+max(term.Hi, -term.Lo); term.Lo != term.Hi {
			unsettled |= 1 << (i % maxPart)
		}
	}
	t.proven, t.magnitude, t.unsettled = proven, magnitude, unsettled
	return vouched, true
}

func (g *group) addIdle(a tally.Arithmetic, t *idlePart) {
	if t.unsettled == 0 {
		t.addTo(a, &g.exact)
	} else {
		g.idle = append(g.idle, *t)
		t.addTo(a, &g.rested)
	}
}

// countSides is the count of a part's members that surely pass, those that may, and how often they need a vouch, if at all.
func countSides(a tally.Arithmetic, part *part, sides evidence.Sides) (count interval.Interval, unread memberMask, stride int32) {
	passing := sides.Above
	if a.Question.Test.Operator >= query.Below {
		passing = sides.Below
	}
	if !math.IsInf(sides.Margin, 1) {
		stride = part.strideAt(sides)
	}
	return interval.Point(float64(bits.OnesCount32(passing))), part.everyone() &^ (sides.Above | sides.Below), stride
}

func (t *idlePart) addTo(a tally.Arithmetic, sum *tally.Tally) {
	sum.AddSettled(a, t.proven, t.magnitude, t.sampledAt)
}
