package ondemand

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Period is the end of a when-asked read, as evidence.View.Period gives it.
type Period struct{ Lapses, Free clock.Time }

// InStep is the first time, from a given one on, at which to make reads that take so long, if none that stands is to lapse meanwhile.
// Those that have lapsed by then are read too, and so come into step. Reading each as it lapsed could go on for ever,
// with no instant at which all stand.
func InStep(from clock.Time, takes time.Duration, standing []Period) clock.Time {
	slices.SortFunc(standing, func(a, b Period) int { return cmp.Compare(a.Lapses, b.Lapses) })
	for _, p := range standing {
		if p.Lapses > from.Add(takes) {
			break
		}
		from = max(from, p.Free)
	}
	return from
}
