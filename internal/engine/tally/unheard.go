package tally

import (
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/rank"
)

//msgp:vartuple Unheard

// Unheard is the sensors of a set that have been neither heard nor given up, so that nothing has tested their limits.
type Unheard struct {
	Sensors int
	// Terms is the sum of their limits. Where terms are compared, it has the highest lower end and the lowest upper one.
	Terms interval.Interval
	// Named is as many of them as a refusal has room for, and at least one.
	Named []Blocker
}

// Join adds other sensors.
func (u *Unheard) Join(a Arithmetic, other Unheard) {
	switch {
	case other.Sensors == 0:
	case u.Sensors == 0:
		u.Terms = other.Terms
	case a.Extreme:
		u.Terms = u.Terms.Meet(other.Terms)
	default:
		u.Terms = a.Join(u.Terms, other.Terms)
	}
	u.Sensors, u.Named = u.Sensors+other.Sensors, append(u.Named, other.Named...)
}

// AllUnheard takes every sensor of a total for unheard.
func (t *Total) AllUnheard(a Arithmetic) Unheard {
	u := Unheard{Sensors: t.Sensors, Terms: t.Tally.Known(a)}
	if a.Extreme {
		u.Terms.Lo = Everywhere.Hi // A tally has only the lowest.
	}
	return u
}

// RestsOn reports whether a set's bounds give a verdict that must wait for its unheard sensors.
func (g Goal) RestsOn(a Arithmetic, set int, t *Total, bounds interval.Interval, u Unheard) bool {
	if u.Sensors == 0 || g.Question.Decision == nil || !g.In(set).MetBy(bounds) {
		return false
	}
	return g.VerdictByLimits(set) || !g.In(set).MetBy(u.widen(a, t, bounds))
}

// widen gives the bounds that hold whatever the unheard sensors read.
func (u Unheard) widen(a Arithmetic, t *Total, bounds interval.Interval) interval.Interval {
	wide := Everywhere
	switch {
	case a.Question.Aggregate == query.Spread:
		wide = u.widenSpread(t, bounds)
	case a.Ranked:
		wide = u.widenRank(a.Question.Place(t.Sensors), t, bounds)
	case a.Extreme:
		if hi := a.Mirror(bounds).Hi; hi < u.Terms.Hi {
			wide.Hi = hi
		}
	case a.Question.Aggregate == query.Count:
		wide = interval.Interval{Lo: bounds.Lo - u.Terms.Lo, Hi: bounds.Hi - u.Terms.Hi + float64(u.Sensors)}
	}
	return a.Mirror(wide)
}

// widenRank moves each end by one place for each sensor, unless their limits all lie beyond that end already.
func (u Unheard) widenRank(place rank.Place, t *Total, bounds interval.Interval) interval.Interval {
	lows, highs, wide := t.Order.ends(known, 0), t.Order.ends(0, known), Everywhere
	first, last := place.Index, place.Index+int(min(place.Past, 1))
	if u.Terms.Lo < lows.At(first) {
		wide.Lo = bounds.Lo
	} else if first >= u.Sensors {
		wide.Lo = lows.At(first - u.Sensors)
	}
	if u.Terms.Hi > highs.At(last) {
		wide.Hi = bounds.Hi
	} else if last+u.Sensors < t.Sensors {
		wide.Hi = highs.At(last + u.Sensors)
	}
	return wide
}
