package modbus

import (
	"errors"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
)

var (
	errFrozen  = errors.New("its heartbeat has not changed, so its values may be frozen")
	errToggles = errors.New("its heartbeat only goes back and forth, as when a gateway gives a dead device's last values and filler in turn; if the device itself toggles it, add heartbeat_kind=toggle to the source")
)

// heartbeat judges whether a register has changed lately. Some gateways go on serving the last values of a dead device.
type heartbeat struct {
	// mustCount says that a return to the value before is no beat. returned says that the latest change was one.
	mustCount, returned bool
	// before is set once it has moved.
	value, before uint16
	moved         bool
	// asked is when the latest read left, by the clock that also counts a suspension.
	asked clock.Time
	// changedAfter leans early: it is when the last read of the value before left. scannedAfter is the same for the beat before.
	changedAfter, scannedAfter clock.Time
	// beats counts those since it last stopped, up to line.BeatsNeeded.
	beats int
	read  bool
	// watchedSince is the first of the reads of this value that followed each other within a beat. A toggle can seem still to rarer ones.
	watchedSince clock.Time
}

func (h *heartbeat) observe(value uint16, asked clock.Time, within time.Duration) {
	if h.read && value != h.value {
		if h.returned = h.mustCount && h.moved && value == h.before; !h.returned {
			h.beats, h.changedAfter, h.scannedAfter = min(h.beats+1, line.BeatsNeeded), h.asked, h.changedAfter
		}
		h.before, h.moved = h.value, true
	}
	if !h.read || value != h.value || asked.Sub(h.asked) > within {
		h.watchedSince = asked
	}
	if h.read, h.value, h.asked = true, value, asked; h.hasStopped(within) {
		h.beats = 0
	}
}

// hasStopped reports whether the heartbeat has been watched standing still for that long.
func (h *heartbeat) hasStopped(within time.Duration) bool {
	return h.asked.Sub(h.watchedSince) >= within
}

// check returns nil if the register is proven to have changed within that long before the reply, and once more shortly before that.
func (h *heartbeat) check(answered clock.Time, within time.Duration) error {
	if h.beats == line.BeatsNeeded && answered.Sub(h.changedAfter) <= within && answered.Sub(h.scannedAfter) <= line.BeatsNeeded*within {
		return nil
	}
	// A first read proves nothing, nor does a change since a read long ago.
	return h.await(errFrozen, within)
}

// await has the register watched for a beat, and for longer while it has not stopped.
func (h *heartbeat) await(cause error, within time.Duration) error {
	return line.AskAgain{Cause: cause, After: line.BeatPause(within), AtLeast: time.Duration(1+h.beats) * within}
}
