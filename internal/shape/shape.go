// Package shape chooses a sensor's next promise from the server's terms and the sensor's own profile.
// A sensor runs it when it is probed, and a server when it acknowledges a push.
package shape

import (
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

// Choose returns a promise that holds value at sample k, with no Number yet. It returns false for no promise.
func Choose(terms *wire.Terms, _ *wire.Profile, _ interval.Interval, k int64, value float64) (wire.Promise, bool) {
	half := terms.Width / 2
	promise := wire.Promise{Start: k, Lo: value - half, Hi: value + half, Shrink: terms.Shrink, PushUntil: wire.Forever}
	return promise, terms.Rule != wire.NoPromise
}
