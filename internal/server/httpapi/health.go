package httpapi

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A virtual machine's host takes its cores one at a time, so the engine can stand still while requests are served.
// A health check then waits for it. To its client the whole server is silent, and the queries move to another.

const (
	// An engine that is running ends a turn at least each usualTurn.
	usualTurn = 10 * time.Millisecond
	// A stream has up to mostHeldChecks waiting. A client needs one.
	mostHeldChecks = 16
)

func (h *Handler) engineIsHeldUp() bool {
	return h.ready() && clock.Now().Sub(h.Engine.Status().At) > usualTurn
}

// unreadyOnceEngineRuns is unready, once the engine has ended a turn or has been still for too long to count as ready.
func (h *Handler) unreadyOnceEngineRuns(gone <-chan struct{}) error {
	for turned := h.Engine.NextStatus(); h.engineIsHeldUp(); {
		select {
		case <-time.After(usualTurn):
			continue
		case <-turned:
		case <-gone:
		}
		break
	}
	return h.unready()
}

// checkHealth responds to a line with no request.
func (s *stream) checkHealth(tag uint64) {
	if !s.engineIsHeldUp() || s.heldChecks.Load() >= mostHeldChecks {
		s.owe(tag, s.unready())
		return
	}
	s.owed.Add(1)
	s.heldChecks.Add(1)
	go func() {
		defer s.heldChecks.Add(-1)
		s.ready(&response{tag: tag, err: s.unreadyOnceEngineRuns(s.gone)})
	}()
}
