package planner

import (
	"math"
	"math/bits"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/prospect"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/tally"
	"halden.example/bracket/internal/wire"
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

func (rd *reader) isCurrent(summary *sampleGroupSummary, r *round, part *part) bool {
	return summary.revision == rd.store.Revisions[part.station] && summary.holds(r)
}

// summaryOf is nil if more than one of the sample group's samples may be current at the round's instant, or it is fed or read on demand.
func (rd *reader) summaryOf(now clock.Time, r *round, part *part) *sampleGroupSummary {
	summary, at := &rd.sampleGroups[part.sampleGroup], r.instant.At
	if rd.isCurrent(summary, r, part) {
		return summary
	}
	var s prospect.Setting
	if s.Set(rd.store, now, r.outlook(), part.sampleGroup); !s.View.Known || s.View.First != s.View.Last || s.SampleGroup.Kind != wire.Periodic || s.SampleGroup.Fed {
		return nil
	}
	*summary = sampleGroupSummary{
		sampleSpan: sampleSpan{min(at, max(clock.NoLater(at, s.View.Settled.Sub(at))+1, s.Station.SteadySince(at))), clock.After(s.View.Ends, r.instant.Hidden)},
		silentAt:   s.SilentAt, linkTripMs: roundedUpMs(s.LinkTrip), lagMs: roundedUpMs(s.SampleGroup.SlowestLag),
		takenAt: s.View.TakenAt(s.View.Last), carries: s.SampleGroup.Carries, awaited: s.Station.Vouched < clock.StartOf(s.View.Last, part.period),
		row: s.View.Row(), revision: rd.store.Revisions[part.station], probed: s.SampleGroup.LastProbe.Covers(&s.View, s.View.Began.Add(-s.View.Doubt)),
	}
	if s.SampleGroup.Troubled {
		summary.lagMs = roundedUpMs(evidence.Unhealthy)
	}
	return summary
}

// readQuickly reports false, having changed nothing, unless the part is one of those.
func (rd *reader) readQuickly(now clock.Time, r *round, g *group, index int32) bool {
	part, a := &g.parts[index], r.lane.Arithmetic
	summary := rd.summaryOf(now, r, part)
	if summary == nil {
		return false
	}
	members, counting := g.members[part.first:part.end], a.Question.Aggregate == query.Count
	t := idlePart{partRead: partRead{part: index, station: part.station, revision: summary.revision, changes: summary.silentAt}, proven: a.None(), sampledAt: summary.takenAt}
	unread, stride := part.everyone(), int32(0)
	if counting {
		sides := rd.store.Sides(summary.row, members, a.Cut)
		if under := a.Question.Under; under != nil {
			sides = sides.Outside(rd.store.Sides(summary.row, members, under.Cut()))
		}
		if t.proven, unread, stride = countSides(a, part, sides); sides.Oldest != evidence.NoSample {
			t.sampledAt = summary.takenAt.Add(-time.Duration(summary.row.Sample-sides.Oldest) * part.period)
		}
	}
	if unread != 0 && now >= summary.silentAt {
		return false
	}
	// lag is at least that of each member that is not exact.
	calm, lag := summary.calm(r), time.Duration(0)
	if calm {
		lag = time.Duration(summary.lagMs) * time.Millisecond
	}
	for rest := unread; rest != 0; rest &= rest - 1 {
		sensor := members[bits.TrailingZeros32(rest)]
		have, basis, held := rd.store.Held(summary.row, sensor)
		if !held {
			return false
		}
		term := a.Term(sensor, have)
		if term.Lo != term.Hi {
			if last := &rd.store.Probes[sensor]; basis != evidence.Vouched || summary.probed && last.Sent && (last.Through >= summary.row.Sample || last.SentAt >= r.instant.At) {
				return false
			}
			if t.unsettled |= rest & -rest; !calm {
				lag = max(lag, rd.store.Lag(sensor))
			}
		}
		if t.proven = a.Join(t.proven, term); !counting {
			t.magnitude += max(term.Hi, -term.Lo)
			if basis == evidence.Vouched || summary.carries && rd.store.Sensors[sensor].Carried() {
				stride = 1
			}
		}
	}
	if t.unsettled != 0 && lag > summary.longestLag(r) {
		return false
	}
	if stride > 0 {
		rd.need(r, part.sampleGroup, stride, summary.row.Sample, summary.takenAt)
	}
	g.addIdle(a, &t)
	switch {
	case g.memory.counts != nil && unread == 0:
		g.memory.counts[index] = countedPart{summary.sampleSpan, t.sampledAt, rd.store.Upsets[part.station], part.station, r.urgency(), uint8(t.proven.Lo)}
	case g.memory.sums != nil && (!summary.probed || t.unsettled == 0): // Whether a probe speaks of the instant can differ within one sample.
		g.memory.sums[index] = summedPart{summary.sampleSpan, t, r.urgency(), roundedUpMs(prospect.Lucky(2*lag + time.Duration(summary.linkTripMs)*time.Millisecond))}
	}
	return true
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
