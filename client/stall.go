package client

import "time"

// A server that stops in a query's last moments is back before a health check could find it silent, but too late for its answer.
// Its interim refusal keeps the caller on time, and no more. So a race listens for that server's silence itself.

// A race listens for stallLooks quiet spells, up to the last time at which another server could still answer.
const stallLooks = 2

// stallWatch is what a race last saw of the server that has its query.
type stallWatch struct {
	holder *server
	heard  uint64
	// nextLook is how long before the deadline it looks again, or zero if it does not.
	nextLook, lastLook time.Duration
}

// newStallWatch never looks in the first half of the time allowed.
func newStallWatch(allowed, lastLook time.Duration) stallWatch {
	if first := lastLook + stallLooks*quietSpell; first <= allowed/2 {
		return stallWatch{nextLook: first, lastLook: lastLook}
	}
	return stallWatch{}
}

// look reports whether nothing has come from the holder since the last look.
func (w *stallWatch) look(holder *server, left time.Duration) (stalled bool) {
	// A look that comes late means that this process is short of CPU, and may not have read what came.
	prompt := w.nextLook-left < quietSpell/4
	if w.nextLook -= quietSpell; w.nextLook < w.lastLook || !prompt || holder == nil {
		w.nextLook = 0
	}
	if holder == nil {
		return false
	}
	before := *w
	w.holder, w.heard = holder, holder.heard.Load()
	return prompt && w.holder == before.holder && w.heard == before.heard
}
