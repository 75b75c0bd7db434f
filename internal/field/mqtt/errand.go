package mqtt

import (
	"errors"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/model/clock"
)

// errand sends the requests for births once one may have ended the main connection, as a forbidden one does with some brokers.
type errand struct {
	aside
	// wasEnded says that the broker has ended this connection too.
	inUse, wasEnded bool
}

// carrier returns the session for the next request, or nil if it must wait.
func (e *errand) carrier(now clock.Time, main *session) *session {
	if !e.inUse {
		main.published = true
		return main
	} else if e.need(now) {
		return e.session
	}
	return nil
}

func (e *errand) take(now clock.Time, event *Event) {
	if e.session.take(now, event, func(packets.ControlPacket, bool) error { return nil }) != nil {
		e.inUse, e.wasEnded = e.session.accepted, e.session.accepted // The broker may allow only one connection.
		e.close()
	}
}

// mainEnded must come before the errand is closed.
func (e *errand) mainEnded(main *session, cause error) {
	e.wasEnded = false
	e.inUse = e.session == nil && !errors.Is(cause, errSilent) && main.published
}
