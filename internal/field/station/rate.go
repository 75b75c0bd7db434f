package station

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// A real device's value moves on while its station's clock stands still, so that clock alone cannot show that a rate is broken.
// A jump only puts the rate in doubt, and the servers use neither it nor the value. The acknowledgement of that news bears a server's
// clock, which is the second that spans both reads. The rate is broken unless that shows a stop which explains the jump.

// rate checks a real device's values against its max_rate.
type rate struct {
	of       breach.Key
	declared breach.Rate
	// The truth may move by step to the next sample, and by laterStep to each one after. A fed value's age counts only in the first.
	step, laterStep, deadband float64
	live                      bool
	// trail may be nil until the first read.
	trail *trail
	// excess is the time that the jumps since the last verdict would have needed, beyond what this clock has counted.
	// The first began at since, and frame tells of it. The verdict comes by judgeBy, once that frame is acknowledged.
	excess         time.Duration
	since, judgeBy clock.Time
	frame          uint64
	// After a verdict, the doubt lasts until a read at clearAt.
	clearAt                  clock.Time
	doubted, broken, changed bool
}

func newRate(spec wire.Spec) rate {
	feeding := source.FeedingOf(spec)
	return rate{
		of: pointOf(spec), declared: breach.Rate{MaxRate: spec.MaxRate, Period: spec.Period},
		step: feeding.MaxStep(spec), laterStep: spec.MaxStep(), deadband: feeding.Deadband, live: spec.Kind == wire.Live,
	}
}

// recallJump is for a new member, whose sensor had the rate was in the last list, or nil.
// If only the record of a jump is left, then nothing can explain it any more.
func (s *station) recallJump(r, was *rate, sampling clock.Time) {
	if r.trail = s.trails.of(r); was == nil || was.of != r.of || was.declared != r.declared {
		jumped, ok := s.excursions.jumped[r.of]
		if t := r.trail; t != nil && t.jumpedAt == s.name && t.excess > 0 {
			s.resumeDoubt(r, sampling)
		} else {
			r.broken = ok && jumped == r.declared
		}
		return
	}
	fresh := *r
	*r = *was
	if r.step, r.laterStep, r.live = fresh.step, fresh.laterStep, fresh.live; fresh.trail != nil || !was.live || !fresh.live {
		r.trail = fresh.trail
	}
}

// inheritJump is for a sensor that has moved here from a station that may not have told the servers of its jump.
// One that was still in doubt gets its verdict here.
func (s *station) inheritJump(r *rate, sampling clock.Time) {
	switch t := r.trail; {
	case t == nil || r.broken || t.jumpedAt == "" || t.jumpedAt == s.name:
	case t.excess == 0:
		s.breakRate(r, sampling)
	default:
		s.resumeDoubt(r, sampling)
	}
}

func (s *station) resumeDoubt(r *rate, sampling clock.Time) {
	r.excess, r.since, r.frame, r.judgeBy = r.trail.excess, r.trail.since, s.sent+1, clock.Never
	s.doubt(r, true, sampling)
}

func (s *station) breakRate(r *rate, sampling clock.Time) {
	r.broken, r.excess, r.frame = true, 0, s.sent+1
	s.doubt(r, false, sampling)
}

// noteJump must follow each jump and each verdict.
func (s *station) noteJump(r *rate) {
	x := &s.excursions
	switch _, noted := x.jumped[r.of]; {
	case noted == (r.broken || r.excess > 0):
	case noted:
		delete(x.jumped, r.of)
		x.changed = true
	default:
		x.jumped[r.of], x.changed = r.declared, true
	}
}

// checkRate takes a read that was true no later than a sample. It must come before anything is said of that read.
func (s *station) checkRate(m *member, value float64, next read, through int64, sampling clock.Time) {
	r := &m.rate
	if s.inheritJump(r, sampling); r.broken || !m.limits.Contains(value) || math.IsInf(r.step, 1) {
		return
	}
	if r.trail == nil {
		r.trail = newTrail(r.declared)
	}
	if t := r.trail; t.readBy != s.name && !r.live {
		// A driver that starts afresh does not keep its first sample within a step of the last, so all the time between them counts.
		t.loosen(r.laterStep * float64(max(0, sampling.Add(max(t.last.age, next.age)).Sample(m.period)+1-max(through, t.last.sampleIn(m.period)+1))))
	}
	next.truth, next.length = interval.Point(value), m.period
	s.compare(r, next, through, sampling)
}

// compare takes what was read, which the truth is within a deadband of.
func (s *station) compare(r *rate, next read, through int64, sampling clock.Time) {
	next.truth, r.trail.readBy = next.truth.Widen(r.deadband), s.name
	if over, since := r.trail.take(r, next, through); over > 0 {
		s.jump(r, over, since, sampling)
	} else {
		s.endDoubt(r, sampling)
	}
}

// jump takes a move that began at since, and went further than the rate allows by over.
func (s *station) jump(r *rate, over float64, since, sampling clock.Time) {
	needed, first := time.Duration(min(over/r.declared.MaxRate, clock.AnyLoss.Seconds())*float64(time.Second)), r.excess == 0
	if r.excess = min(r.excess+needed+1, clock.AnyLoss); first {
		r.since, r.frame, r.judgeBy = since, s.sent+1, clock.Never
		s.doubt(r, true, sampling)
	} else {
		s.leaveTrail(r)
	}
}

// endDoubt does so if the last jump was excused long enough ago.
func (s *station) endDoubt(r *rate, sampling clock.Time) {
	if r.doubted && r.excess == 0 && sampling >= r.clearAt {
		s.doubt(r, false, sampling)
	}
}

// doubt has the next frame tell the state of a rate.
func (s *station) doubt(r *rate, doubted bool, sampling clock.Time) {
	r.doubted, r.changed, s.speakBy = doubted, true, min(s.speakBy, sampling)
	s.verdictDue = s.verdictDue || r.excess > 0
	s.noteJump(r)
	s.leaveTrail(r)
}

// leaveTrail lets the sensor's next station take up its jumps.
func (s *station) leaveTrail(r *rate) {
	switch t := r.trail; {
	case t == nil:
	case r.broken || r.excess > 0:
		t.jumpedAt, t.excess, t.since = s.name, r.excess, r.since
	case t.jumpedAt == s.name:
		t.jumpedAt = ""
	}
}
