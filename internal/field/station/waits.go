package station

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A host pings after leastPatience plus its slowest recent acknowledgement, and after mostPatience at the latest.
	// The other servers call it when its own is lost, but only the host can notice that its link is.
	leastPatience, mostPatience = 30 * time.Millisecond, 8 * time.Second
	// A new link is taken to need unknownWait. The slowest wait counts half as much after each waitHalfLife.
	unknownWait, waitHalfLife = 200 * time.Millisecond, 5 * time.Second
)

// waits learns how long a host's frames take to be acknowledged. So a quick link is given up in time
// for a short deadline, and a slow or uneven one does not pay for pings.
type waits struct {
	slowest   time.Duration
	learnedAt clock.Time
	// since is when the first unanswered frame left, or Never.
	since clock.Time
}

func newWaits() waits { return waits{slowest: unknownWait, learnedAt: clock.Never, since: clock.Never} }

func (w *waits) begin(now clock.Time) { w.since = min(w.since, now) }

// end takes a message from the present server. One that acknowledges nothing teaches nothing.
func (w *waits) end(now clock.Time, acknowledges bool) {
	if acknowledges && w.since != clock.Never {
		w.learn(now, now.Sub(w.since))
	}
	w.since = clock.Never
}

func (w *waits) learn(now clock.Time, took time.Duration) {
	// A long silence is no sign that the link has become quicker.
	faded := clock.Faded(w.slowest, min(max(0, now.Sub(w.learnedAt)), time.Second), waitHalfLife)
	// One outage is no sign that it has become much slower.
	w.slowest, w.learnedAt = max(faded, min(took, 2*w.patience())), now
}

func (w *waits) patience() time.Duration { return min(leastPatience+w.slowest, mostPatience) }

// forPing is the patience with a ping, which a server answers without waiting for the others.
func (w *waits) forPing() time.Duration { return min(leastPatience/3+2*w.slowest, w.patience()) }
