package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
)

const (
	// pollsPerSecond is the most that all of a field's parts are asked together while queries are in flight.
	pollsPerSecond  = 400
	lastPollsAtOnce = 64
)

// Meter is readings of a field's running totals.
type Meter struct {
	// Every is the time between two readings of one part.
	Every time.Duration
	Parts [][]sim.Reading
}

// readMeter takes the files of `simulate --totals`. It ignores a last line that is cut short.
func readMeter(paths []string) (Meter, error) {
	m := Meter{Every: time.Second, Parts: make([][]sim.Reading, len(paths))}
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return m, err
		}
		for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
			var reading sim.Reading
			if json.Unmarshal(line, &reading) != nil || reading.Totals == nil {
				return m, fmt.Errorf("%s is not a file that `bracket simulate --totals` writes", path)
			}
			m.Parts[i] = append(m.Parts[i], reading)
		}
	}
	return m, nil
}

// meter reads a small field at every whole second. It reads a large one less often, a share of it each second,
// and all of it at the end only once the last reply has come, because that stalls the sender.
func (l *Load) meter(ctx context.Context, length time.Duration, replied <-chan struct{}) Meter {
	turns := 1 + len(l.FieldParts)/pollsPerSecond
	m := Meter{Every: time.Duration(turns) * time.Second, Parts: make([][]sim.Reading, len(l.FieldParts))}
	poll := func(part int) {
		now := time.Since(l.Zero)
		if totals, err := launch.ReadTotals(ctx, l.FieldParts[part]); err == nil {
			m.Parts[part] = append(m.Parts[part], sim.Reading{At: now, Totals: totals})
		}
	}
	var polls sync.WaitGroup
	for part := range l.FieldParts {
		var offset time.Duration
		if turns > 1 {
			offset = m.Every * time.Duration(part) / time.Duration(len(l.FieldParts))
		}
		polls.Go(func() {
			for at := -offset; at <= length && l.sleepUntil(ctx, at); at += m.Every {
				poll(part)
			}
		})
	}
	polls.Wait()
	<-replied
	var last errgroup.Group
	last.SetLimit(lastPollsAtOnce)
	for part := range l.FieldParts {
		last.Go(func() error { poll(part); return nil })
	}
	_ = last.Wait()
	return m
}

// unread counts the parts whose readings do not reach from the warm-up to the end of the run.
func (m Meter) unread(length time.Duration) (parts int) {
	for _, readings := range m.Parts {
		if len(readings) == 0 || readings[0].At > workload.WarmUp || readings[len(readings)-1].At < length-m.Every {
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

// Lag is the share of the time for which a field process was more than OverMs behind.
type Lag struct {
	OverMs float64 `json:"over_ms"`
	Share  float64 `json:"share"`
}

func (m Meter) lags(from, until time.Duration) (lags []Lag) {
	for i, over := range sim.Lags {
		behind := m.between(from, until, func(t *sim.Totals) float64 { return float64(t.Behind[i]) })
		lags = append(lags, Lag{milliseconds(over), behind / float64(until-from) / float64(max(1, len(m.Parts)))})
	}
	return lags
}
