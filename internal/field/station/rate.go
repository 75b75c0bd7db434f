package station

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/breach"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/wire"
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
	// The first began at since, and frame tells of it.
	excess time.Duration
	since  clock.Time
	frame  uint64
	// After a verdict, the doubt lasts until a read at clearAt.
	clearAt                  clock.Time
	doubted, broken, changed bool
}

// read is a value that was true no earlier than a sample of some length.
type read struct {
	value  float64
	sample int64
	length time.Duration
	asked  clock.Time
	// age is how much earlier still a periodic sample may have been measured.
	age time.Duration
	// The truth was at most so far below the value, and above it. Earlier reads can make that less than a deadband.
	below, above float64
}

// sampleIn numbers the read in samples of a length. That is not its own if an edit has since changed how its sensor is read.
func (r read) sampleIn(length time.Duration) int64 {
	if length == r.length {
		return r.sample
	}
	// A periodic sample's step allows for its age, and for a device that shows a value a period late. A live one's does not.
	return clock.StartOf(r.sample-1, r.length).Add(-r.age).Sample(length)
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
func (s *station) recallJump(r, was *rate) {
	if r.trail = s.trails.of(r); was == nil || was.of != r.of || was.declared != r.declared {
		jumped, ok := s.excursions.jumped[r.of]
		r.broken = ok && jumped == r.declared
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
		r.excess, r.since, r.frame = t.excess, t.since, s.sent+1
		s.doubt(r, true, sampling)
	}
}

func (s *station) breakRate(r *rate, sampling clock.Time) {
	r.broken, r.excess = true, 0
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
func (s *station) checkRate(m *member, next read, through int64, sampling clock.Time) {
	r := &m.rate
	if s.inheritJump(r, sampling); r.broken || !m.limits.Contains(next.value) || math.IsInf(r.step, 1) {
		return
	}
	if r.trail == nil {
		r.trail = newTrail(r.declared)
	}
	last := r.trail.last
	if r.trail.readBy != s.name {
		// A driver that starts afresh does not keep its first sample within a step of the last, so all the time between them counts.
		r.trail.readBy, through = s.name, max(through, sampling.Add(max(last.age, next.age)).Sample(m.period)+1)
	}
	next.length = m.period
	samples := through - min(next.sample, last.sampleIn(m.period))
	reach := r.step*float64(min(samples, 1)) + r.laterStep*float64(max(samples-1, 0))
	if over := r.moveTo(next, reach); over > 0 && (r.live || samples > 0) {
		s.jump(r, over, last.asked, sampling)
	} else {
		s.endDoubt(r, sampling)
	}
}

// jump takes a move that began at since, and went further than the rate allows by over.
func (s *station) jump(r *rate, over float64, since, sampling clock.Time) {
	needed, first := time.Duration(min(over/r.declared.MaxRate, clock.AnyLoss.Seconds())*float64(time.Second)), r.excess == 0
	if r.excess = min(r.excess+needed+1, clock.AnyLoss); first {
		r.since, r.frame = since, s.sent+1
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

// moveTo returns how much further than reach the truth must have moved. Allowing two deadbands each time would hide a steady climb.
func (r *rate) moveTo(next read, reach float64) (over float64) {
	last := &r.trail.last
	rise := next.value - last.value
	below, above := rise+last.below+reach, last.above+reach-rise
	if next.below, next.above, over = r.deadband, r.deadband, -min(below, above)-r.deadband; over <= 0 && min(below, above) < r.deadband {
		// It now rests on the last read too, so a stop since then could explain a jump.
		next.below, next.above, next.asked = min(below, r.deadband), min(above, r.deadband), last.asked
	}
	*last = next
	return over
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

// compareClocks takes the time that a server's message tells, and then judges the jumps that it acknowledges.
func (r *route) compareClocks(now clock.Time, stops *clock.Stops, down *wire.Down) {
	h, proven := r.host, stops.Proven()
	for i := 0; i < len(down.Orders) && down.Generation == r.generation; i++ {
		o := &down.Orders[i]
		index, ok := r.find(o.Station)
		if !ok || o.Ack == 0 || o.Ack > h.stations[index].sent {
			continue
		}
		s, sampling := &h.stations[index], h.Driver.Sampling(index, now)
		if f := slices.IndexFunc(s.unacked, func(f wire.Frame) bool { return f.Seq == o.Ack }); f >= 0 {
			// The link rounds the server's clock down.
			stops.Answered(now, now.Add(s.unacked[f].Sampling.Sub(sampling)-wire.Tick))
		}
		if s.verdictDue {
			stops.Hear(now, down.Sent)
			s.judgeRates(o.Ack, sampling, func(since clock.Time) time.Duration { return stops.Since(now, now.Add(since.Sub(sampling))) })
		}
	}
	stops.Hear(now, down.Sent)
	h.stops += stops.Proven() - proven
}

func (s *station) judgeRates(acked uint64, sampling clock.Time, lost func(since clock.Time) time.Duration) {
	s.verdictDue = false
	for i := range s.members {
		switch r := &s.members[i].rate; {
		case r.excess == 0:
		case r.frame > acked:
			s.verdictDue = true
		default:
			r.broken, r.excess, r.clearAt = r.excess > lost(r.since), 0, sampling.Add(latenessMemory)
			// Servers age a live read by both clocks. A periodic sample's step must not reach back across the stop.
			s.doubt(r, !r.broken && !r.live, sampling)
		}
	}
}
