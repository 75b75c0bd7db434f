package station

import "halden.example/bracket/internal/interval"

// unsampled is the furthest values below and above a sensor's limits that may be its latest, while no sample says which is.
// It only widens, until a value is reported. A frame has room for one side, so each is owed until it has been in one.
type unsampled [2]struct {
	furthest *float64
	owed     bool
}

// widen reports whether a value is outside the limits, and the furthest on its side.
func (u *unsampled) widen(limits interval.Interval, value float64) bool {
	side := &u[0]
	if value > limits.Hi {
		side = &u[1]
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
	for _, side := range u {
		if side.furthest != nil {
			all = all.Stretch(*side.furthest)
		}
	}
	return all
}

func (u *unsampled) owed() bool { return u[0].owed || u[1].owed }

func (u *unsampled) retell() {
	for i := range u {
		u[i].owed = u[i].furthest != nil
	}
}

// next returns a value for a frame, or nil if none is owed.
func (u *unsampled) next() *float64 {
	for i := range u {
		if u[i].owed {
			u[i].owed = false
			return u[i].furthest
		}
	}
	return nil
}
