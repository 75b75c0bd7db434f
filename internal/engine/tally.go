package engine

import (
	"math/bits"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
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
	// atLimits is the width that the blockers of a count or a sum would have at their physical limits.
	atLimits float64
	// straddled is the width that those of them have which are spent.
	straddled float64

	coming, doubtful, unsolicited int32
	blockers, unreachable, spent  int32
	// slow counts the doubtful that are known to be slow.
	slow           int32
	awaitedSensors int32
}

func (a arithmetic) empty() tally {
	return tally{proven: a.none(), expected: a.none(), blocked: a.none(), awaited: a.none()}
}

func (a arithmetic) add(t, u *tally) {
	t.proven, t.expected, t.blocked = a.join(t.proven, u.proven), a.join(t.expected, u.expected), a.join(t.blocked, u.blocked)
	t.magnitude += u.magnitude
	t.atLimits += u.atLimits
	t.straddled += u.straddled
	t.coming += u.coming
	t.doubtful += u.doubtful
	t.unsolicited += u.unsolicited
	t.blockers += u.blockers
	t.unreachable += u.unreachable
	t.spent += u.spent
	t.slow += u.slow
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

// exact reports whether nothing could tighten the tally.
func (t *tally) exact() bool { return !t.waiting() && t.blockers == 0 && t.proven.Lo == t.proven.Hi }

// partTally is the tally of one part. It stands until its station's revision moves or the time reaches changes,
// for any instant from its own until ends.
type partTally struct {
	station  int32
	revision uint32
	// unsettled is the members whose terms are not exact. plain says that there are some, and that all are idle.
	unsettled              memberMask
	plain                  bool
	instant, ends, changes clock.Time
	tally
}

func (e *Engine) unchanged(now clock.Time, t *partTally) bool {
	return t.revision == e.revisions[t.station] && now < t.changes
}

// reading is some members of one part.
type reading struct {
	part    int32
	members memberMask
}

// tallyPart reads the evidence about some members of a part. The terms of the others join to settled.
func (e *Engine) tallyPart(now clock.Time, r *round, g *group, what reading, settled float64, out *partTally, into *filing) {
	p, unread, a := &g.parts[what.part], what.members, r.lane.arithmetic
	var s setting
	s.set(e, now, r, p.bank)
	*out = partTally{station: p.station, revision: e.revisions[p.station], instant: r.instant, ends: s.view.Ends, changes: clock.Never, tally: a.empty()}
	if s.view.First != s.view.Last || !s.view.Known {
		out.ends = r.instant
	}
	// plain joins the terms that will stay as they are unless they are probed.
	plain := interval.Point(settled)
	members, counting, needsVouch := g.members[p.first:p.end], a.question.Aggregate == query.Count, false
	for ; unread != 0; unread &= unread - 1 {
		sensor := members[bits.TrailingZeros32(unread)]
		have, basis, held := s.view.Held(sensor)
		if !held {
			have, basis, _ = s.view.At(sensor)
		}
		term := a.mirror(a.question.Term(have)) // a.term, which is too large to be inlined
		if !counting {
			out.magnitude += max(term.Hi, -term.Lo)
			needsVouch = needsVouch || basis == evidence.Vouched || basis == evidence.Missing && e.store.Sensors[sensor].Promise.Live()
		}
		if term.Lo != term.Hi {
			out.unsettled |= unread & -unread
			if !s.surelyIdle(sensor, basis) {
				o := s.outlook(sensor, have, basis)
				out.include(a, now, term, &o)
				if o.blocks() && !a.extreme {
					out.atLimits += a.term(e.store.Sensors[sensor].Limits).Width()
				}
				continue
			}
			out.changes = min(out.changes, s.replyDue)
		}
		plain = a.join(plain, term)
	}
	out.proven, out.expected = a.join(out.proven, plain), a.join(out.expected, plain)
	out.plain = out.unsettled != 0 && !out.waiting() && out.blockers == 0
	if needsVouch {
		e.fileNeed(into, need{p.bank, 1, s.view.Last, s.deadline})
	}
}

func (t *partTally) include(a arithmetic, now clock.Time, term interval.Interval, o *outlook) {
	t.changes = min(t.changes, o.changes)
	if o.solicit {
		t.unsolicited++
	}
	if o.blocks() {
		t.blocked = a.join(t.blocked, term)
		t.blockers++
		switch o.prospect {
		case doubtful:
			t.doubtful++
			if o.why == api.WhyTooSlow {
				t.slow++
			}
		case spent:
			t.spent++
			if !a.extreme {
				t.straddled += term.Width()
			}
		default:
		}
		if o.why == api.WhyOutOfService || now.Sub(o.silentSince) >= evidence.Overdue {
			t.unreachable++
		}
		return
	}
	if o.prospect != idle {
		t.coming++
	}
	expected := a.expected(term, o)
	t.expected = a.join(t.expected, expected)
	if expected == term {
		t.proven = a.join(t.proven, term)
	} else {
		t.awaited = a.join(t.awaited, term)
		t.awaitedSensors++
	}
}
