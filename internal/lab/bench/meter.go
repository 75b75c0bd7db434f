package bench

import (
	"context"
	"sort"
	"sync"
	"time"

	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/sim"
)

// pollsPerSecond is the most that all of a field's parts are asked together.
const pollsPerSecond = 400

// Meter is readings of a field's running totals.
type Meter struct {
	// Every is the time between two readings of one part.
	Every time.Duration
	Parts [][]Reading
}

// Reading is one part's totals at one time.
type Reading struct {
	At     time.Duration
	Totals *sim.Totals
}

// meter reads a small field at every whole second. It reads a large one less often, a share of it each second.
func (l *Load) meter(ctx context.Context, length time.Duration) Meter {
	turns := 1 + len(l.FieldParts)/pollsPerSecond
	m := Meter{Every: time.Duration(turns) * time.Second, Parts: make([][]Reading, len(l.FieldParts))}
	var polls sync.WaitGroup
	for i, address := range l.FieldParts {
		var offset time.Duration
		if turns > 1 {
			offset = m.Every * time.Duration(i) / time.Duration(len(l.FieldParts))
		}
		polls.Go(func() {
			for at := -offset; at < length+m.Every; at += m.Every {
				// The last reading is not put off, because an idle field costs less.
				if !l.sleepUntil(ctx, min(at, length)) {
					return
				}
				now := time.Since(l.Zero)
				if totals, err := launch.ReadTotals(ctx, address); err == nil {
					m.Parts[i] = append(m.Parts[i], Reading{now, totals})
				}
			}
		})
	}
	polls.Wait()
	return m
}

// unread counts the parts whose readings do not reach the end of the run.
func (m Meter) unread(length time.Duration) (parts int) {
	for _, readings := range m.Parts {
		if len(readings) == 0 || readings[len(readings)-1].At < length-m.Every {
			parts++
		}
	}
	return parts
}

// between is how much one of the totals grew in a span of time. Growth between two readings is taken to be even.
func (m Meter) between(from, until time.Duration, total func(*sim.Totals) float64) (growth float64) {
	for _, readings := range m.Parts {
		first := sort.Search(len(readings), func(i int) bool { return readings[i].At > from })
		for i := max(first, 1); i < len(readings) && readings[i-1].At < until; i++ {
			before, after := readings[i-1], readings[i]
			step := total(after.Totals) - total(before.Totals)
			if step < 0 {
				// The part was restarted, and counts from zero again.
				step = total(after.Totals)
			}
			growth += step * float64(min(after.At, until)-max(before.At, from)) / float64(after.At-before.At)
		}
	}
	return growth
}

// first is how far one of the totals had come at each part's first reading.
func (m Meter) first(total func(*sim.Totals) float64) (sum float64) {
	for _, readings := range m.Parts {
		if len(readings) > 0 {
			sum += total(readings[0].Totals)
		}
	}
	return sum
}
