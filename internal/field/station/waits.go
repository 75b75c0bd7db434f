package station

import (
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// A host seeks after leastPatience plus its slowest recent acknowledgement, and after mostPatience at the latest.
	leastPatience, mostPatience = 30 * time.Millisecond, 800 * time.Millisecond
	// lonePatience is added for a host of one station, and less the more it has. Small hosts come in thousands,
	// and speak too seldom to notice a loss early.
	lonePatience = 170 * time.Millisecond
	// A new session is taken to need unknownWait. The slowest wait counts half as much after each waitHalfLife.
	unknownWait, waitHalfLife = 65 * time.Millisecond, 5 * time.Second
)

// waits learns how long a host's frames take to be acknowledged. So a quick link is given up in time
// for a short deadline, and a slow or uneven one does not pay for seeks.
type waits struct {
	least, slowest, latest time.Duration
	learnedAt              clock.Time
	// since is when the first unanswered frame left, or Never.
	since clock.Time
}

func newWaits(stations int) waits {
	least := leastPatience + lonePatience/time.Duration(max(1, stations))
	return waits{least: least, slowest: unknownWait, learnedAt: clock.Never, since: clock.Never}
}

func (w *waits) begin(now clock.Time) { w.since = min(w.since, now) }

// end takes a message from the present server. One that acknowledges nothing teaches nothing.
func (w *waits) end(now clock.Time, acknowledges bool) {
	if acknowledges && w.since != clock.Never {
		// A long silence is no sign that the link has become quicker.
		faded := clock.Faded(w.slowest, min(max(0, now.Sub(w.learnedAt)), time.Second), waitHalfLife)
		// One outage is no sign that it has become much slower.
		w.slowest, w.learnedAt = max(faded, min(now.Sub(w.since), w.patience())), now
		w.latest = now.Sub(w.since)
	}
	w.since = clock.Never
}

func (w *waits) patience() time.Duration { return min(w.least+w.slowest, mostPatience) }

// reply is how long the answer to a seek may take.
func (w *waits) reply() time.Duration { return w.slowest + leastPatience/2 }

// headStart is how long the host's own server has to answer a seek before the others are asked. A large host with frames
// unanswered gives it next to none: a leader that was only slow still answers first by the direct link.
func (w *waits) headStart() time.Duration {
	if w.since == clock.Never {
		return w.reply()
	}
	return min(w.reply(), w.least-leastPatience)
}
