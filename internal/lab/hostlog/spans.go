package hostlog

import (
	"fmt"
	"time"
)

// span is counted from time zero.
type span struct{ from, until time.Duration }

func (s span) String() string {
	return fmt.Sprintf("from %.1f to %.1f s", s.from.Seconds(), s.until.Seconds())
}

// spans are in order, and do not overlap.
type spans []span

func (s spans) within(others spans) (both spans) {
	for _, a := range s {
		for _, b := range others {
			if c := (span{max(a.from, b.from), min(a.until, b.until)}); c.from < c.until {
				both = append(both, c)
			}
		}
	}
	return both
}

// outside leaves out the others, and any remnant that is shorter than LeastParting.
func (s spans) outside(others spans) (rest spans) {
	keep := func(from, until time.Duration) {
		if until-from >= LeastParting {
			rest = append(rest, span{from, until})
		}
	}
	for _, a := range s {
		for _, b := range others.within(spans{a}) {
			keep(a.from, b.from)
			a.from = b.until
		}
		keep(a.from, a.until)
	}
	return rest
}
