package sim

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// DriftingClock is a machine's monotonic clock, as a function of true time. It may run fast or slow, or stand still.
type DriftingClock struct {
	// stretches is in order, and the last has no end.
	stretches []stretch
	drift     float64
	stopped   bool
}

// stretch begins at the true time since. The clock then gains drift on each unit of true time.
type stretch struct {
	since, reading clock.Time
	drift          float64
}

// NewDriftingClock starts an exact clock at a reading.
func NewDriftingClock(now, reading clock.Time) *DriftingClock {
	return &DriftingClock{stretches: []stretch{{now, reading, 0}}}
}

// Read returns what the clock shows at a true time since its last change.
func (c *DriftingClock) Read(now clock.Time) clock.Time {
	s := &c.stretches[len(c.stretches)-1]
	elapsed := now - s.since
	return s.reading + elapsed + clock.Time(float64(elapsed)*s.drift)
}

// When returns the true time at which the clock first shows a reading, if nothing more changes.
func (c *DriftingClock) When(reading clock.Time) clock.Time {
	s := c.stretches[0]
	for _, later := range slices.Backward(c.stretches) {
		if later.reading < reading {
			s = later
			break
		}
	}
	if s.drift == -1 {
		return clock.Never
	}
	return s.since + clock.Time(float64(reading-s.reading)/(1+s.drift))
}

// SetDrift makes the clock gain ppm parts in a million from now on.
func (c *DriftingClock) SetDrift(now clock.Time, ppm float64) {
	c.drift = ppm / 1e6
	c.SetStopped(now, c.stopped)
}

// SetStopped makes the clock stand still, as on a suspended machine, or run on from where it stood.
func (c *DriftingClock) SetStopped(now clock.Time, stopped bool) {
	next := stretch{now, c.Read(now), c.drift}
	if c.stopped = stopped; stopped {
		next.drift = -1
	}
	c.stretches = append(c.stretches, next)
}
