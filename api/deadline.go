package api

import "time"

// WayBack is how long before a deadline a server has sent a small reply, at the latest.
// Timers on a busy machine fire tens of milliseconds late, so it is far longer than a network needs.
func WayBack(deadline time.Duration) time.Duration {
	return min(max(deadline/8, 5*time.Millisecond), 30*time.Millisecond)
}
