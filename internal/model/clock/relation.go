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

// Observe takes a round trip: their clock read theirs at some time from earliest to latest on ours.
// Earlier round trips still narrow the range, unless this one contradicts them. Then gained is not zero: their clock
// has gained at least so much on ours, or lost it.
func (r *Relation) Observe(earliest, latest, theirs Time) (gained time.Duration) {
	earliest = min(earliest, latest)
	fresh := Relation{
		anchor: latest, known: true,
		least: theirs.Sub(latest), most: theirs.Sub(earliest) + drift(latest.Sub(earliest)),
	}
	if !r.known {
		*r = fresh
		return 0
	}
	wasLeast, wasMost := r.offsets(latest)
	gained = max(0, fresh.least-wasMost) + min(0, fresh.most-wasLeast)
	if gained == 0 {
		fresh.least, fresh.most = max(wasLeast, fresh.least), min(wasMost, fresh.most)
	}
	*r = fresh
	return gained
}

// Widen allows for our clock having stood still for up to d.
func (r *Relation) Widen(d time.Duration) { r.most += d }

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

// Ours returns the range of our clock when theirs read so.
func (r *Relation) Ours(theirs Time) (earliest, latest Time) {
	least, most := r.offsets(theirs.Add(-r.least))
	doubt := drift(most - least)
	return theirs.Add(-most - doubt), theirs.Add(-least + doubt)
}

// Soonest returns how long from when their clock is at most from, until it could read to.
func Soonest(from, to Time) time.Duration { return to.Sub(from) - drift(to.Sub(from)) }

// After returns the earliest that our clock can read, once another has run for d since t. d may be negative.
func After(t Time, d time.Duration) Time { return t.Add(d - drift(d)) }

// NoLater returns the latest that it can read.
func NoLater(t Time, d time.Duration) Time { return t.Add(d + drift(d)) }
