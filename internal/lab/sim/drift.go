package sim

import (
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/clock"
)

// DriftingClock is a machine's monotonic clock, as a function of true time.
type DriftingClock struct {
	since, reading clock.Time
	drift          float64
}

// NewDriftingClock starts a clock at a reading that says nothing of true time, or of any other clock.
func NewDriftingClock(now clock.Time, random *rand.Rand) DriftingClock {
	return DriftingClock{since: now, reading: clock.Time(1 + random.Int64N(int64(24*time.Hour)))}
}

// Read returns what the clock shows at the true time now.
func (c *DriftingClock) Read(now clock.Time) clock.Time {
	elapsed := now - c.since
	return c.reading + elapsed + clock.Time(float64(elapsed)*c.drift)
}

// SetDrift makes the clock gain ppm parts in a million from now on.
func (c *DriftingClock) SetDrift(now clock.Time, ppm float64) {
	*c = DriftingClock{since: now, reading: c.Read(now), drift: ppm / 1e6}
}
