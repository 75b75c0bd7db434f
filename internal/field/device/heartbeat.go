package device

import (
	"errors"
	"time"
)

var errFrozen = errors.New("its heartbeat has not changed, so its values may be frozen")

// heartbeat judges whether a register has changed lately. Some gateways go on serving the last values of a dead device.
type heartbeat struct {
	value uint16
	// asked is when the latest read left.
	asked time.Time
	// changedAfter leans early: it is when the last read of the value before left.
	changedAfter time.Time
}

// observe returns nil if the register is proven to have changed within that long before the reply.
func (h *heartbeat) observe(value uint16, asked, answered time.Time, within time.Duration) error {
	if value != h.value {
		h.value, h.changedAfter = value, h.asked
	}
	h.asked = asked
	if answered.Sub(h.changedAfter) <= within {
		return nil
	}
	// A first read proves nothing, nor does a change since a read long ago.
	// The pause is no whole number of seconds, at which a bit that toggles could seem still.
	return askAgain{errFrozen, min(within/4, 750*time.Millisecond)}
}
