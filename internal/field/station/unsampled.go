package station

import (
	"math"
	"slices"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// unsampled is the furthest values below and above a sensor's limits that may be its latest, while no sample says which is.
// It only widens, until a value is reported. A frame has room for one side, so each is owed until it has been in one.
type unsampled struct {
	sides [2]struct {
		furthest *float64
		owed     bool
	}
	// They came after this sample, unless they were recalled from the disk and are not dated.
	after int64
	dated bool
}

// withholdEarlier makes bad readings of the samples from before its values, since the servers would take one for the end of the excursion.
func (u *unsampled) withholdEarlier(r *wire.Report) {
	first := r.Sample - int64(len(r.Values)) + 1
	if !u.dated || first > u.after {
		return
	}
	r.Values = slices.Clone(r.Values)
	for k := first; k <= min(u.after, r.Sample); k++ {
		r.Values[k-first] = math.NaN()
	}
	if r.Sample <= u.after {
		r.Promise = wire.Promise{}
	}
}

// widen reports whether a value is outside the limits, and the furthest on its side.
func (u *unsampled) widen(limits interval.Interval, value float64) bool {
	side := &u.sides[0]
	if value > limits.Hi {
		side = &u.sides[1]
	}
	if limits.Stretch(value) == limits || side.furthest != nil && limits.Stretch(*side.furthest).Contains(value) {
		return false
	}
	side.furthest, side.owed = &value, true
	return true
}

// with spans its values and another.
func (u *unsampled) with(value float64) interval.Interval {
	all := interval.Point(value)
	for _, side := range u.sides {
		if side.furthest != nil {
			all = all.Stretch(*side.furthest)
		}
	}
	return all
}

func (u *unsampled) owed() bool { return u.sides[0].owed || u.sides[1].owed }

func (u *unsampled) retell() {
	for i := range u.sides {
		u.sides[i].owed = u.sides[i].furthest != nil
	}
}

// next returns a value for a frame, or nil if none is owed.
func (u *unsampled) next() *float64 {
	for i := range u.sides {
		if u.sides[i].owed {
			u.sides[i].owed = false
			return u.sides[i].furthest
		}
	}
	return nil
}
