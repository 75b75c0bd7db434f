package clock

import (
	"sort"
	"time"
)

const (
	// marksKept is longer than an idle field process holds an echo, and than servers then keep its batch for each other.
	marksKept = 15 * time.Second
	// A message is kept as a mark only if it proves leastGain more than the last mark does.
	leastGain = 100 * time.Microsecond
	// ProvenTrip is how much of a Steady witness's round trip is allowed for, as time that may have been lost.
	ProvenTrip = 20 * time.Millisecond
	// The way to a Steady witness has slowed once every message has taken slowedBy longer for slowedFor.
	slowedBy, slowedFor = 10 * time.Millisecond, 5 * time.Second
)

// Trip is a round trip to another machine. Sent and Back are on our clock, and Heard and Spoke on its.
type Trip struct{ Sent, Heard, Spoke, Back Time }

// LostSince is the most that our clock lost from the end of an earlier trip to the same witness until this one began.
// It is negative only if the witness's own clock stood still.
func (t Trip) LostSince(earlier Trip) time.Duration {
	return NoLater(earlier.Back, t.Heard.Sub(earlier.Spoke)).Sub(t.Sent)
}

// Reading is a round trip with one start of a field process.
type Reading struct {
	Process uint64
	// Local says that it runs on our machine, and so may stand still with us.
	Local bool
	Trip
}

// mark is one message. Its sender's clock read sent before its receiver's read heard, whichever of them has stood still.
type mark struct{ sent, heard Time }

// least is the least that the sender's clock reads when the receiver's reads t, unless the sender's has stood still since.
func (m mark) least(t Time) Time { return After(m.sent, t.Sub(m.heard)) }

// marks is the quickest messages in one direction, in the order in which they were heard.
type marks []mark

func (m marks) last() mark { return m[len(m)-1] }

// by returns the last that had been heard at a time. A later one says nothing of that time, since a stop may lie between.
func (m marks) by(t Time) (found mark, ok bool) {
	if n := sort.Search(len(m), func(i int) bool { return m[i].heard > t }); n > 0 {
		return m[n-1], true
	}
	return mark{}, false
}

func (m marks) with(next mark) marks {
	if len(m) > 0 && next.heard < m.last().heard {
		return m
	}
	for len(m) > 1 && next.heard.Sub(m[1].heard) > marksKept {
		m = m[1:]
	}
	return append(m, next)
}

// Witness is one start of another machine, as a judge of our clock. The zero Witness has not been heard.
type Witness struct {
	// Steady takes the witness's link not to become quicker one way and slower the other, just as our clock stands still.
	// Without that, a check must allow for its whole round trip, which no short deadline can afford on a slow link.
	Steady bool

	out, back marks
	// base is the lowest that its lead has been while we kept evidence, plus the losses that were allowed for since.
	// allowed is the total of those when it was last brought up to date.
	base    lead
	allowed time.Duration
	// slowSince and owingSince are Never, or when its messages became slow, and when its lead rose above the base.
	slowSince, owingSince Time
}

// lead is how far a witness's clock is ahead of ours: surely by least, and by likely if its link is steady.
type lead struct{ least, likely time.Duration }

func (l lead) plus(d time.Duration) lead { return lead{l.least + d, l.likely + d} }
func (l lead) atMost(m lead) lead        { return lead{min(l.least, m.least), min(l.likely, m.likely)} }
func (l lead) atLeast(m lead) lead       { return lead{max(l.least, m.least), max(l.likely, m.likely)} }
func (l lead) over(m lead) time.Duration { return max(l.least-m.least, l.likely-m.likely) }

// Known reports whether there has been a round trip.
func (k *Witness) Known() bool { return len(k.back) > 0 }

// Since dates a past reading of the witness's clock: it came at least held after ours read sent. That is so whichever clock
// has stood still. It reports false if the witness had heard nothing from us by then.
func (k *Witness) Since(reading Time) (sent Time, held time.Duration, ok bool) {
	m, ok := k.out.by(reading)
	return m.sent, reading.Sub(m.heard), ok
}

func (k *Witness) leadBy(out, back mark, t Time) lead {
	reading := back.least(t)
	l := lead{reading.Sub(t), reading.Sub(t)}
	if k.Steady {
		l.likely = max(l.least, reading.Sub(out.least(reading))-ProvenTrip)
	}
	return l
}

func (k *Witness) lead(now Time) lead { return k.leadBy(k.out.last(), k.back.last(), now) }

// pastLead uses only the round trips that had ended by a time.
func (k *Witness) pastLead(t Time) (l lead, ok bool) {
	back, ok := k.back.by(t)
	out, found := k.out.by(back.least(t))
	if !found {
		out = k.out[0]
	}
	return k.leadBy(out, back, t), ok
}

// note takes a round trip, and reports whether it proves that our clock has lost more time than was allowed for.
func (k *Witness) note(t Trip, allowed Losses) (proven bool) {
	out, back := mark{t.Sent, t.Heard}, mark{t.Spoke, t.Back}
	best := k.out.last()
	excused := allowed.Since(best.sent)
	proven = best.least(t.Spoke).Sub(t.Back) > excused

	quicker := out.sent.Sub(best.least(out.heard))
	if k.slowSince = min(k.slowSince, t.Back); quicker > -slowedBy {
		k.slowSince = Never
	}
	if quicker+excused-allowed.Since(out.sent) > leastGain || k.Steady && t.Sent.Sub(k.slowSince) > slowedFor {
		k.out, k.slowSince = k.out.with(out), Never
	}

	// A message that seems quicker may show that the witness stood still, and then its clock is no longer as far ahead.
	was := k.back.last().least(back.heard)
	if back.sent = max(back.sent, was.Add(-max(0, quicker))); back.sent.Sub(was).Abs() > leastGain {
		k.back = k.back.with(back)
	}
	return proven
}
