package check

import (
	"fmt"
	"math"

	"halden.example/bracket/api"
)

// span is a closed interval.
type span struct{ low, high float64 }

func (s span) width() float64 { return s.high - s.low }

func (s span) String() string { return fmt.Sprintf("[%.10g, %.10g]", s.low, s.high) }

func (s span) covers(inner span, doubt float64) bool {
	return s.low <= inner.low+doubt && inner.high-doubt <= s.high
}

// either is a span that anything covering s, or covering other, covers too. Its low end may be above its high end.
func (s span) either(other span) span { return span{max(s.low, other.low), min(s.high, other.high)} }

// clamp stands in for a bad reading. Any value within the limits will do, as a reply must then hold them all.
func (s span) clamp(v float64) float64 {
	if v >= s.low {
		return min(v, s.high)
	}
	return s.low
}

// rounding is more than outward rounding can add to a sum of a million terms that ends in this span.
func (s span) rounding() float64 { return 1e-9 * (math.Abs(s.low) + math.Abs(s.high)) }

// allowed is the greatest width that an answer near this span may have.
func (s span) allowed(accuracy api.Accuracy) float64 {
	switch {
	case !accuracy.Percent:
		return accuracy.Value
	case s.low <= 0 && 0 <= s.high:
		return 0
	default:
		return min(math.Abs(s.low), math.Abs(s.high)) * accuracy.Value / 100 * (1 + 1e-12)
	}
}

// withUnknown is the aggregate now, if the sensors at the given places (ascending) are known only by their limits.
func (t *track) withUnknown(places []int32, test comparison) span {
	truth, _ := t.gauge.read(test)
	if t.aggregate == "min" || t.aggregate == "max" {
		return t.extremeWithUnknown(places, truth)
	}
	var change span
	for _, i := range places {
		v, limits := t.values[i], t.limits[i]
		switch {
		case t.aggregate != "count":
			change = span{change.low + limits.low - v, change.high + limits.high - v}
		case test.holds(limits.low) == test.holds(limits.high):
		case test.holds(v):
			change.low--
		default:
			change.high++
		}
	}
	if t.aggregate == "avg" {
		change = span{change.low / float64(len(t.sensors)), change.high / float64(len(t.sensors))}
	}
	return span{truth + change.low, truth + change.high}
}

func (t *track) extremeWithUnknown(places []int32, truth float64) span {
	pick := t.gauge.(*folder).combine
	neutral := -pick(math.Inf(1), math.Inf(-1))
	unknown, known := span{neutral, neutral}, truth
	for _, i := range places {
		unknown = span{pick(unknown.low, t.limits[i].low), pick(unknown.high, t.limits[i].high)}
		if t.values[i] == truth {
			known = neutral
		}
	}
	if known == neutral {
		for i, v := range t.values {
			if len(places) > 0 && int(places[0]) == i {
				places = places[1:]
			} else {
				known = pick(known, v)
			}
		}
	}
	return span{pick(known, unknown.low), pick(known, unknown.high)}
}
