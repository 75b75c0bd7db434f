package stutter

import "time"

const (
	// A lag of over leastStop shows a stop. A host seldom keeps a server stopped for over usualStop.
	leastStop, usualStop = 10 * time.Millisecond, 100 * time.Millisecond
	// A server stalls if stops took over leastStall of about the last stopMemory in which it was watched.
	leastStall, stopMemory = 0.03, 8 * time.Second
)

// Stopped is the share of the time that a server has lately spent in stops.
type Stopped float64

// Note takes a further time of watching, at the end of which the server was heard with that lag.
// If that shows a stop, the quiet before it was part of the stop. One long pause counts as a usual one.
func (s *Stopped) Note(watched, quiet, lag time.Duration) {
	lag = min(max(0, lag), usualStop)
	if *s *= Stopped(1 - (watched+lag).Seconds()/stopMemory.Seconds()); lag > leastStop {
		*s += Stopped((min(quiet, watched) + lag).Seconds() / stopMemory.Seconds())
	}
}

// Stalls reports whether the server keeps stopping, whatever the others do.
func (s Stopped) Stalls() bool { return s > leastStall }

// Delay is about what its stops add to an exchange that can least afford it. It goes in steps, so that servers that are much alike are equals.
func (s Stopped) Delay() time.Duration {
	if !s.Stalls() {
		return 0
	}
	return time.Duration(float64(s) * float64(usualStop)).Round(leastStop)
}
