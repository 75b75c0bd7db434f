package planner

import (
	"math/bits"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// tally is the joined terms of some sensors at one instant.
type tally struct {
	// What is known is split three ways: the sensors that block, those whose evidence is on its way, and the rest.
	proven           interval.Interval
	magnitude        float64
	blocked, awaited interval.Interval
	// expected is what will be known of all that do not block, without more probes.
	expected interval.Interval
	// hoped is how much narrower the blockers will be if those that may yet be heard are.
	hoped float64
	// straddled joins those of them that are spent.
	straddled interval.Interval
	// sampledAt is when the oldest sample behind it was taken, or Never.
	sampledAt clock.Time

	coming, doubtful, unsolicited int32
	blockers, unreachable, spent  int32
	awaitedSensors                int32
}

func (a arithmetic) empty() tally {
	return tally{proven: a.none(), expected: a.none(), blocked: a.none(), awaited: a.none(), straddled: a.none(), sampledAt: clock.Never}
}

func (a arithmetic) add(t, u *tally) {
	t.proven, t.expected, t.blocked = a.join(t.proven, u.proven), a.join(t.expected, u.expected), a.join(t.blocked, u.blocked)
	t.magnitude += u.magnitude
	t.sampledAt = min(t.sampledAt, u.sampledAt)
	t.hoped += u.hoped
	t.coming += u.coming
	t.doubtful += u.doubtful
	t.unsolicited += u.unsolicited
	t.blockers += u.blockers
	t.unreachable += u.unreachable
	if u.spent > 0 {
		t.straddled, t.spent = a.join(t.straddled, u.straddled), t.spent+u.spent
	}
	if u.awaitedSensors > 0 {
		t.awaited, t.awaitedSensors = a.join(t.awaited, u.awaited), t.awaitedSensors+u.awaitedSensors
	}
}

// known joins all that the evidence proves.
func (t *tally) known(a arithmetic) interval.Interval {
	return a.join(a.join(t.proven, t.awaited), t.blocked)
}

// waiting reports whether the tally may improve with nothing more being sent.
func (t *tally) waiting() bool { return t.coming+t.doubtful+t.unsolicited > 0 }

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
func (p *Planner) stillHolds(now clock.Time, l *layout, t *partRead) bool {
	if revision := p.store.Revisions[t.station]; t.revision != revision {
		if part := &l.parts[t.part]; t.unsure || !p.store.Unchanged(t.station, l.members[part.first:part.end], t.revision, t.awaits) {
			return false
		}
		t.revision = revision
	}
	return now < t.changes
}

type partTally struct {
	partRead
	tally
	// heldUp is the members that block or are awaited.
	heldUp memberMask
}

// tallyPart reads the evidence about one part. It reports false if all its terms are exact.
func (p *Planner) tallyPart(now clock.Time, r *round, g *group, index int32, out *partTally) (unsettled bool) {
	part, a := &g.parts[index], r.lane.arithmetic
	s := setting{view: p.store.View(part.sampleGroup, r.instant)}
	members, unread, counting := g.members[part.first:part.end], part.everyone(), a.question.Aggregate == query.Count
	// plain joins the terms that will stay as they are unless they are probed.
	plain, stride, oldest := a.none(), int32(0), evidence.NoSample
	if counting && s.view.Known && !r.lane.floored {
		sides := s.view.Sides(members, a.cut)
		if under := a.question.Under; under != nil {
			sides = sides.Outside(s.view.Sides(members, under.Cut()))
		}
		plain, unread, stride = a.sides(part, sides)
		if oldest = sides.Oldest; r.lane.detailed {
			plain, unread = a.none(), part.everyone() // A sketch may prove more than the intervals that the reply lists.
		}
	}
	if counting {
		p.prefetchSensors(members, unread)
	} else {
		p.prefetchSensors(members, unread&^s.view.HeldOf(members))
	}
	s.complete(p, now, r, part.sampleGroup)
	*out = partTally{partRead: partRead{part: index, station: part.station, revision: p.store.Revisions[part.station], changes: clock.Never}, tally: a.empty()}
	out.unsure = !s.view.Known || s.view.First != s.view.Last || now >= s.silentAt
	for ; unread != 0; unread &= unread - 1 {
		sensor := members[bits.TrailingZeros32(unread)]
		have, basis, held := s.view.Held(sensor)
		sample := s.view.Last
		if !held || r.lane.floored {
			have, basis, sample = s.dated(sensor)
		}
		oldest = min(oldest, sample)
		term := a.term(sensor, have)
		if !counting {
			out.magnitude += max(term.Hi, -term.Lo)
			if basis == evidence.Vouched || basis == evidence.Missing && p.store.Sensors[sensor].Promise.Live() || s.sampleGroup.Carries && p.store.Sensors[sensor].Carried() {
				stride = 1
			}
		}
		if term.Lo != term.Hi {
			out.unsettled |= unread & -unread
			if !s.surelyIdle(sensor, basis) {
				o := s.status(sensor, have, basis)
				out.awaits = out.awaits || (basis == evidence.Missing || o.why == api.WhySilent) && p.store.Sensors[sensor].SilentSince == clock.Never
				if out.include(a, now, sensor, term, &o) {
					out.heldUp |= unread & -unread
				}
				continue
			}
			out.changes = min(out.changes, s.silentAt)
		}
		plain = a.join(plain, term)
	}
	out.proven, out.expected, out.sampledAt = a.join(out.proven, plain), a.join(out.expected, plain), s.view.TakenAt(oldest)
	if stride > 0 && s.view.Known {
		p.need(r, part.sampleGroup, stride, s.view.Last, s.view.Began)
	}
	return out.unsettled != 0
}

func (t *partTally) include(a arithmetic, now clock.Time, sensor int32, term interval.Interval, o *status) (heldUp bool) {
	t.changes = min(t.changes, o.changes)
	if o.askVouch {
		t.unsolicited++
	}
	if o.blocks() {
		t.blocked = a.join(t.blocked, term)
		t.blockers++
		switch o.prospect {
		case delayed:
			t.coming++
		case doubtful:
			t.doubtful++
		case spent:
			t.straddled, t.spent = a.join(t.straddled, term), t.spent+1
		default:
		}
		if o.prospect <= doubtful {
			t.hoped += term.Width() - a.term(sensor, o.expect).Width()
		}
		if o.unreachable(now) {
			t.unreachable++
		}
		return true
	}
	if o.prospect != idle {
		t.coming++
	}
	expected := a.expected(sensor, term, o)
	t.expected = a.join(t.expected, expected)
	if expected == term {
		t.proven = a.join(t.proven, term)
	} else {
		t.awaited = a.join(t.awaited, term)
		t.awaitedSensors++
	}
	return expected != term
}
