package planner

import (
	"math/bits"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// partRead is a read of one part. It stands until something happens to its members, or the time reaches changes.
type partRead struct {
	part, station int32
	revision      uint32
	// unsettled is the members whose terms are not exact.
	unsettled memberMask
	changes   clock.Time
	// unsure says that its station was silent or near a boundary between samples, which any frame can change.
	unsure bool
	// awaits says that a reply from its station may tell more of some member.
	awaits bool
}

// stillHolds reports whether a read of one of the layout's parts still stands.
func (rd *reader) stillHolds(now clock.Time, l *layout, t *partRead) bool {
	if revision := rd.store.Revision(t.station); t.revision != revision {
		if part := &l.parts[t.part]; t.unsure || !rd.store.Unchanged(t.station, l.members[part.first:part.end], t.revision, t.awaits) {
			return false
		}
		t.revision = revision
	}
	return now < t.changes
}

type partTally struct {
	partRead
	tally.Tally
	// inOrder joins the terms as a quick read does. The tally's rounding depends on which of them this round awaits.
	inOrder interval.Interval
	// heldUp is the members that block or are awaited.
	heldUp memberMask
	// probing is those whose probes are on their way.
	probing memberMask
	// longShot says that some member is one.
	longShot bool
}

// tallyPart reads the evidence about one part. It reports false if all its terms are exact.
func (rd *reader) tallyPart(now clock.Time, r *round, g *group, index int32, out *partTally) (unsettled bool) {
	part, a := &g.parts[index], r.lane.Arithmetic
	s := prospect.Setting{View: rd.store.View(part.sampleGroup, r.instant)}
	members, unread, counting := g.members[part.first:part.end], part.everyone(), a.Question.Aggregate == query.Count
	// plain joins the terms that will stay as they are unless they are probed.
	plain, stride, oldest := a.None(), int32(0), evidence.NoSample
	if counting && s.View.Known && !r.lane.withholds() {
		sides := rd.sides(a, s.View.Samples(), members)
		plain, unread, stride = countSides(a, part, sides)
		if oldest = sides.Oldest; r.lane.detailed {
			plain, unread = a.None(), part.everyone() // A sketch may prove more than the intervals that the reply lists.
		}
	}
	if !counting {
		rd.prefetchSensors(members, unread&^s.View.HeldOf(members))
	} else if r.lane.use == evidence.Fresh {
		rd.prefetchSensors(members, unread)
	}
	if s.Complete(rd.store, now, r.outlook(), part.sampleGroup); counting && placesAtStill(r, &s) {
		plain, unread, stride, oldest = rd.countAtStill(r, part, &s.View, members)
		rd.prefetchSensors(members, unread)
	}
	*out = partTally{partRead: partRead{part: index, station: part.station, revision: rd.store.Revision(part.station), changes: clock.Never}, Tally: a.Empty()}
	out.unsure = !s.View.Known || s.View.First != s.View.Last || now >= s.SilentAt
	if a.Ranked {
		g.ranked.settle(index, part, nil)
	}
	out.inOrder = plain
	outruns := rd.outruns(r, g)
	for ; unread != 0; unread &= unread - 1 {
		sensor := members[bits.TrailingZeros32(unread)]
		have, basis, held := s.View.Held(sensor)
		sample := s.View.Last
		if !held || r.lane.withholds() {
			have, basis, sample = s.Dated(sensor)
		}
		oldest = min(oldest, sample)
		term := a.Term(sensor, have)
		out.inOrder = a.Join(out.inOrder, term)
		if a.Ranked {
			g.ranked.terms[int(part.first)+bits.TrailingZeros32(unread)] = term
		}
		if !counting {
			out.Magnitude += max(term.Hi, -term.Lo)
		}
		if !counting || r.patient {
			if basis == evidence.Vouched || basis == evidence.Missing && rd.store.Sensor(sensor).Promise.Live() || s.SampleGroup.Carries && rd.store.Sensor(sensor).Carried() {
				stride = 1
			}
		}
		if outruns && held && term.Lo >= g.bar && s.Calm(sensor) {
			g.skimmed = true
		} else if term.Lo != term.Hi {
			out.unsettled |= unread & -unread
			if g.deadbands == tally.DeadbandsBlock {
				basis = asIfProbed(&s, a, sensor, term, basis)
			}
			if !s.SurelyIdle(sensor, basis) {
				o := s.Status(sensor, have, basis)
				if o.Prospect == prospect.Spent && s.SampleGroup.Fed && (r.tolerates(g, term) || g.sparesDeadband(&s, a, sensor, term)) {
					o = prospect.Status{Prospect: prospect.Idle, Changes: clock.Never}
				} else if o.Prospect == prospect.Hopeless && o.Why == api.WhyTooSlow && s.WidensOn() && r.tolerates(g, term) {
					o = prospect.Status{Prospect: prospect.Idle, Changes: o.Changes}
				}
				out.awaits = out.awaits || (basis == evidence.Missing || o.Why == api.WhySilent) && rd.store.Sensor(sensor).SilentSince == clock.Never
				if o.Prospect == prospect.Probing {
					out.probing |= unread & -unread
				}
				if out.include(a, now, sensor, term, &o) {
					if out.heldUp |= unread & -unread; a.Ranked {
						g.ranked.hold(index, part, bits.TrailingZeros32(unread), &o, expectedTerm(a, sensor, term, &o))
					}
				}
				continue
			}
			out.changes = min(out.changes, s.SilentAt)
		}
		plain = a.Join(plain, term)
	}
	out.Proven, out.Expected, out.SampledAt = a.Join(out.Proven, plain), a.Join(out.Expected, plain), rd.store.MeasuredBefore(s.View.TakenAt(oldest), part.sampleGroup, members)
	g.lowerBar(out.Proven)
	if s.SampleGroup.Fed || s.SampleGroup.Kind == wire.Live || r.lane.floored {
		out.SampledAt = s.OldestMeasurement(members)
	}
	if stride > 0 && s.View.Known && r.patient {
		rd.needStills(r, part.sampleGroup, &s.View)
	} else if stride > 0 && s.View.Known {
		rd.need(r, part.sampleGroup, stride, s.View.Last, s.View.Began)
	}
	return out.unsettled != 0
}

// tolerates reports whether a term is narrow enough to hold a min, so that its sensor blocks nothing.
func (r *round) tolerates(g *group, term interval.Interval) bool {
	a := r.lane.Arithmetic
	if !a.Extreme || a.Ranked || r.decides {
		return false
	}
	result := a.Result(term, max(term.Hi, -term.Lo), 1)
	return len(r.waiters) > 0 && !slices.ContainsFunc(r.waiters, func(w *waiter) bool { return !w.accepts(g.index, result) })
}

func (t *partTally) include(a tally.Arithmetic, now clock.Time, sensor int32, term interval.Interval, o *prospect.Status) (heldUp bool) {
	t.changes, t.longShot = min(t.changes, o.Changes), t.longShot || o.LongShot
	if o.AskVouch {
		t.Unsolicited++
	}
	if o.Blocks() {
		t.Blocked = a.Join(t.Blocked, term)
		t.Blockers++
		switch o.Prospect {
		case prospect.Delayed:
			t.Coming++
		case prospect.Doubtful:
			t.Doubtful++
		case prospect.Spent:
			t.Straddled, t.Spent = a.Join(t.Straddled, term), t.Spent+1
		default:
		}
		if o.Prospect <= prospect.Doubtful {
			t.Hoped += term.Width() - a.Term(sensor, o.Expect).Width()
		}
		if o.Unreachable(now) {
			t.Unreachable++
		}
		return true
	}
	if o.Prospect != prospect.Idle {
		t.Coming++
	}
	expected := expectedTerm(a, sensor, term, o)
	t.Expected = a.Join(t.Expected, expected)
	if expected == term {
		t.Proven = a.Join(t.Proven, term)
	} else {
		t.Awaited = a.Join(t.Awaited, term)
		t.AwaitedSensors++
	}
	return expected != term
}

// expectedTerm is what a term will be once the evidence on its way has come.
func expectedTerm(a tally.Arithmetic, sensor int32, term interval.Interval, o *prospect.Status) interval.Interval {
	switch o.Prospect {
	case prospect.Vouching:
		return a.Term(sensor, o.Expect)
	case prospect.Probing, prospect.Reading:
		return a.Read(sensor, term, o.Expect.Width())
	default:
		return term
	}
}

// need tells the gateways that a question depends on a sample group's vouches, unless that is no news.
func (rd *reader) need(r *round, sampleGroup, stride int32, sample int64, began clock.Time) {
	if r.needsNoted {
		return
	}
	wanted := evidence.Need{SampleGroup: sampleGroup, Stride: stride, Sample: sample, Deadline: r.outlook().VouchDeadline(began), Aged: r.besideFresh, FreshFor: r.freshFor}
	last := &rd.needs[sampleGroup]
	if last.Stride != 0 && wanted.Sample == last.Sample {
		if wanted.Stride >= last.Stride && wanted.Deadline >= last.Deadline && (wanted.Aged || !last.Aged) {
			return
		}
		wanted.Stride, wanted.Deadline = min(wanted.Stride, last.Stride), min(wanted.Deadline, last.Deadline)
	}
	*last, rd.requests.Needs = wanted, append(rd.requests.Needs, wanted)
}
