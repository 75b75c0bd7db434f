package engine

import (
	"math"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// arithmetic is how a question's terms combine. A max is worked as the min of the negated values.
type arithmetic struct {
	question *query.Question
	extreme  bool
}

func arithmeticOf(q *query.Question) arithmetic {
	return arithmetic{q, q.Aggregate == query.Min || q.Aggregate == query.Max}
}

func (a arithmetic) term(v interval.Interval) interval.Interval { return a.mirror(a.question.Term(v)) }

func (a arithmetic) mirror(v interval.Interval) interval.Interval {
	if a.question.Aggregate == query.Max {
		return v.Negate()
	}
	return v
}

func (a arithmetic) none() interval.Interval {
	if a.extreme {
		return interval.Point(math.Inf(1))
	}
	return interval.Interval{}
}

func (a arithmetic) join(x, y interval.Interval) interval.Interval {
	if !a.extreme {
		return interval.Interval{Lo: x.Lo + y.Lo, Hi: x.Hi + y.Hi}
	}
	if y.Lo < x.Lo {
		x.Lo = y.Lo
	}
	if y.Hi < x.Hi {
		x.Hi = y.Hi
	}
	return x
}

// probed stands in for a reading that is on its way. For a min it is the value that would help the others least.
func (a arithmetic) probed(term interval.Interval) interval.Interval {
	if a.extreme {
		return interval.Point(term.Hi)
	}
	return interval.Point(term.Mid())
}

// result turns the joined terms of n sensors into what a client is told.
func (a arithmetic) result(joined interval.Interval, magnitude float64, n int) interval.Interval {
	return query.Total(a.question.Aggregate, a.mirror(joined), magnitude, n)
}

// tally is the joined terms of some sensors at one instant.
type tally struct {
	// proven and expected are over the sensors that do not block: what is known, and what will be without more probes.
	proven, expected interval.Interval
	blocked          interval.Interval
	magnitude        float64

	coming, doubtful, unsolicited int32
	blockers, unreachable, spent  int32
}

func (a arithmetic) empty() tally {
	return tally{proven: a.none(), expected: a.none(), blocked: a.none()}
}

func (a arithmetic) add(t, u *tally) {
	t.proven, t.expected, t.blocked = a.join(t.proven, u.proven), a.join(t.expected, u.expected), a.join(t.blocked, u.blocked)
	t.magnitude += u.magnitude
	t.coming += u.coming
	t.doubtful += u.doubtful
	t.unsolicited += u.unsolicited
	t.blockers += u.blockers
	t.unreachable += u.unreachable
	t.spent += u.spent
}

// waiting reports whether the tally may improve with nothing more being sent.
func (t *tally) waiting() bool { return t.coming+t.doubtful+t.unsolicited > 0 }

// exact reports whether nothing could tighten the tally.
func (t *tally) exact() bool { return !t.waiting() && t.blockers == 0 && t.proven.Lo == t.proven.Hi }

// partTally is the tally of one part. It stands until its station's revision moves or the time reaches changes,
// for any instant from its own until ends.
type partTally struct {
	revision               uint32
	instant, ends, changes clock.Time
	tally
}

// tallyPart reads the evidence about one part of a group.
func (e *Engine) tallyPart(now clock.Time, r *round, l *layout, p *part, out *partTally) {
	s, a := e.setting(now, r, p.bank), r.lane.arithmetic
	*out = partTally{revision: e.revisions[p.station], instant: r.instant, ends: s.view.Ends, changes: clock.Never, tally: a.empty()}
	if s.view.First != s.view.Last || !s.view.Known {
		out.ends = r.instant
	}
	e.unbilled += p.work()
	stride, counting := strides+1, a.question.Aggregate == query.Count
	for _, sensor := range l.members[p.first:p.end] {
		have, basis, _ := s.view.At(sensor)
		if basis != evidence.Read && stride > 1 {
			stride = min(stride, s.strideFor(a.question, p, sensor, have, basis))
		}
		term := a.term(have)
		if !counting {
			out.magnitude += max(term.Hi, -term.Lo)
		}
		if term.Lo == term.Hi {
			out.proven, out.expected = a.join(out.proven, term), a.join(out.expected, term)
			continue
		}
		e.unbilled += outlookWork
		o := s.outlook(sensor, have, basis)
		out.include(a, now, term, &o)
	}
	if stride <= strides {
		e.needs[p.bank].note(now, s.view.Last, stride, s.deadline)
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
		case spent:
			t.spent++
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
	t.proven, t.expected = a.join(t.proven, term), a.join(t.expected, a.expected(term, o))
}

func (a arithmetic) expected(term interval.Interval, o *outlook) interval.Interval {
	switch o.prospect {
	case vouching:
		return a.term(o.expect)
	case probing:
		return a.probed(term)
	default:
		return term
	}
}

// strideFor is how many samples apart vouches may be for this sensor to serve q, or more than strides if it needs none.
// Only a count can do without some, while the declared rate keeps the sensor on its side of the threshold.
func (s *setting) strideFor(q *query.Question, p *part, sensor int32, have interval.Interval, basis evidence.Basis) int {
	if basis == evidence.Missing {
		state := &s.store.Sensors[sensor]
		if !state.Promise.Live() || state.Promise.Lo == state.Promise.Hi {
			return strides + 1
		}
		have = state.Latest
	}
	if q.Aggregate != query.Count {
		return 1
	}
	margin := max(q.Test.Limit-have.Hi, have.Lo-q.Test.Limit)
	if margin >= p.fullMargin {
		return p.fullStride
	}
	return max(1, min(p.fullStride, int(max(0, margin/p.step-1e-6))))
}
