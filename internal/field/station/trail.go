package station

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// read is an interval that held the truth no earlier than a sample of some length.
type read struct {
	truth  interval.Interval
	sample int64
	length time.Duration
	asked  clock.Time
	// age is how much earlier still a periodic sample may have been measured, and overdue how long after its period.
	age, overdue time.Duration
}

// sampleIn numbers the read in samples of a length. That is not its own if an edit has since changed how its sensor is read.
func (r *read) sampleIn(length time.Duration) int64 {
	if length == r.length {
		return r.sample
	}
	// A periodic sample's step allows for its age, and for a device that shows a value a period late. A live one's does not.
	return clock.StartOf(r.sample-1, r.length).Add(-r.age).Sample(length)
}

// trail is what a process has seen of one sensor's rate. Members start afresh at an edit, a move or a new generation.
// This outlasts them, since replies may show the values on both sides of a jump.
type trail struct {
	// sensor is as in a LastRead.
	sensor   uint64
	declared breach.Rate
	// last is the latest good read, and readBy the station that took it, or empty if its member has been replaced since.
	last   read
	readBy string
	// Of the reads since the last jump, floor and ceiling leave the truth the least room below and above.
	// So comparing a read with them compares it with all. The slack between each two in a row would hide a steady climb.
	floor, ceiling read
	begun          bool
	// recalled says that the last read is an earlier start's.
	recalled bool
	// jumpedAt names a station that has seen a jump which nothing has excused.
	jumpedAt string
	// excess and since are as in that station's rate. So excess is zero once the rate is broken.
	excess time.Duration
	since  clock.Time
}

// trails is shared by the stations of a host.
type trails struct {
	byKey   map[breach.Key]*trail
	earlier func(sensor uint64) (LastRead, bool)
}

// of returns the trail for a new member, or nil if it has no real device or no rate.
func (all trails) of(r *rate) *trail {
	if r.of.Source == "" || math.IsInf(r.declared.MaxRate, 1) {
		delete(all.byKey, r.of)
		return nil
	}
	t := all.byKey[r.of]
	if t == nil || t.declared != r.declared {
		t = all.begin(r)
		all.byKey[r.of] = t
	}
	t.sensor, t.readBy = Fingerprint(r.of, r.declared), ""
	return t
}

func newTrail(declared breach.Rate) *trail {
	return &trail{declared: declared}
}

// take returns how much further than its rate allows the truth has moved, and since when. The read was true no later than sample through.
func (t *trail) take(r *rate, next read, through int64) (over float64, since clock.Time) {
	// The last comes first, since the fewest stops can excuse a jump from it.
	for _, from := range [...]*read{&t.last, &t.floor, &t.ceiling} {
		if t.begun && over <= 0 {
			over, since = max(from.truth.Lo-next.truth.Hi, next.truth.Lo-from.truth.Hi)-r.reach(from, &next, through), from.asked
		}
	}
	afresh := !t.begun || over > 0
	drift := func(from *read) float64 { return r.laterStep * float64(next.sample-from.sampleIn(next.length)) }
	if afresh || next.truth.Lo >= t.floor.truth.Lo-drift(&t.floor) {
		t.floor = next
	}
	if afresh || next.truth.Hi <= t.ceiling.truth.Hi+drift(&t.ceiling) {
		t.ceiling = next
	}
	t.last, t.begun, t.recalled = next, true, false
	return over, since
}

func (t *trail) loosen(by float64) {
	t.last.truth, t.floor.truth, t.ceiling.truth = t.last.truth.Widen(by), t.floor.truth.Widen(by), t.ceiling.truth.Widen(by)
}

// reach is how far the truth can move between two reads.
func (r *rate) reach(from, to *read, through int64) float64 {
	later := max(0, through-min(to.sample, from.sampleIn(to.length))-1)
	uncounted := to.overdue
	if span := time.Duration(later) * to.length; r.live {
		uncounted += clock.NoLater(0, span).Sub(0) - span // A live step has no room for a clock that runs slow.
	}
	return r.step + r.laterStep*float64(later) + r.declared.MaxRate*uncounted.Seconds()
}
