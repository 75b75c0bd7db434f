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

func (s span) hull(other span) span { return span{min(s.low, other.low), max(s.high, other.high)} }

// clamp stands in for a bad reading. Any value within the limits will do, as a reply must then hold them all.
func (s span) clamp(v float64) float64 {
	if v >= s.low {
		return min(v, s.high)
	}
	return s.low
}

// rounding is more than outward rounding can add to a sum of a million terms that ends in this span.
func (s span) rounding() float64 { return 1e-9 * (math.Abs(s.low) + math.Abs(s.high)) }

// allowance is how far the ends of a bound that is made of limits may err.
func (s span) allowance() float64 { return allowance * max(-s.low, s.high) }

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
