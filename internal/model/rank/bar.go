package rank

import (
	"math"

	"halden.example/bracket/internal/model/interval"
)

// Bar is where one bound of a rank is to be. Need more intervals must be shown to be at or below an Upper bar, or at or above a lower one.
type Bar struct {
	At    float64
	Upper bool
	Need  int
}

// StraddledBy reports whether an exact value could show that of an interval.
func (b Bar) StraddledBy(v interval.Interval) bool {
	if b.Upper {
		return v.Lo <= b.At && b.At < v.Hi
	}
	return v.Lo < b.At && b.At <= v.Hi
}

// Within counts the numbers that are on the bar's wanted side.
func (b Bar) Within(numbers Lists) int {
	if b.Upper {
		return numbers.UpTo(b.At)
	}
	return numbers.Len() - numbers.UpTo(math.Nextafter(b.At, math.Inf(-1)))
}
