package clock

import "time"

// driftPerMillion bounds how fast two clocks part: 0.1%, and a little for the square of that.
const driftPerMillion = 1005

func drift(over time.Duration) time.Duration {
	return (over.Abs()/1000+1)*driftPerMillion/1000 + 1
}

// Relation bounds another clock's reading, given ours. Every error leans towards a wider range,
// so delay and drift can add doubt about which sample is current, but never pick the wrong one.
type Relation struct {
	// At our time anchor, their clock was ahead of ours by between least and most.
	anchor      Time
	least, most time.Duration
	known       bool
}

// Observe takes a round trip: they read theirs after holding our reading echo for held, and we heard of it at arrived.
// Earlier round trips still narrow the range, unless this one contradicts them.
func (r *Relation) Observe(echo Time, held time.Duration, theirs, arrived Time) {
	earliest := min(echo.Add(held-drift(held)), arrived)
	fresh := Relation{
		anchor: arrived, known: true,
		least: theirs.Sub(arrived), most: theirs.Sub(earliest) + drift(arrived.Sub(earliest)),
	}
	least, most := r.offsets(arrived)
	if r.known && least <= fresh.most && fresh.least <= most {
		fresh.least, fresh.most = max(least, fresh.least), min(most, fresh.most)
	}
	*r = fresh
}

func (r *Relation) offsets(ours Time) (least, most time.Duration) {
	doubt := drift(ours.Sub(r.anchor))
	return r.least - doubt, r.most + doubt
}

// Known reports whether there has been a round trip.
func (r *Relation) Known() bool { return r.known }

// Theirs returns the range of their clock at our time.
func (r *Relation) Theirs(ours Time) (earliest, latest Time) {
	least, most := r.offsets(ours)
	return ours.Add(least), ours.Add(most)
}

// Soonest returns how long from when their clock is at most from, until it could read to.
func Soonest(from, to Time) time.Duration { return to.Sub(from) - drift(to.Sub(from)) }
