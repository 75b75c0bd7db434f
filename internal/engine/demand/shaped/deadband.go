package shaped

import (
	"cmp"
	"slices"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// allowForDeadband changes terms, which speak of the truth, for a sensor whose band will be widened.
// Otherwise a band that ends at a threshold would straddle it, and every count would need a probe.
func allowForDeadband(terms *wire.Terms, reading, deadband float64) {
	marks := slices.Clone(terms.Marks)
	for i, m := range marks {
		near := interval.Point(m.At).Widen(deadband)
		if marks[i].At = near.Lo; reading > m.At {
			marks[i].At = near.Hi
		}
	}
	slices.SortFunc(marks, func(a, b wire.Mark) int { return cmp.Compare(a.At, b.At) })
	terms.Marks = slices.CompactFunc(marks, func(a, b wire.Mark) bool { return a.At == b.At })

	// The witness of a min most likely has the same deadband, so its ceiling rises as far as this floor falls.
	terms.Extremes = slices.Clone(terms.Extremes)
	for i := range terms.Extremes {
		e := &terms.Extremes[i]
		lost := min(2*deadband, e.Accuracy)
		e.Cut, e.Accuracy = e.Cut+lost, e.Accuracy-lost
	}
}
