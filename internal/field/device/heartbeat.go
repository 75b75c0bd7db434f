package device

import (
	"errors"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
)

var (
	errFrozen = errors.New("its heartbeat has not changed, so its values may be frozen")
	errBlank  = errors.New("its heartbeat and its values are all zeros or all ones, as a gateway gives for a dead device")
)

// pauseFor is no whole number of seconds, at which a bit that toggles could seem still.
func pauseFor(within time.Duration) time.Duration {
	return min(within/4, max(750*time.Millisecond, within/13))
}

func isBlank(words ...uint16) bool {
	return slices.Max(words) == 0 || slices.Min(words) == math.MaxUint16
}

// heartbeat judges whether a register has changed lately. Some gateways go on serving the last values of a dead device.
type heartbeat struct {
	value uint16
	// asked is when the latest read left, by the clock that also counts a suspension.
	asked clock.Time
	// changedAfter leans early: it is when the last read of the value before left.
	changedAfter  clock.Time
	read, changed bool
}

// observe returns nil if the register is proven to have changed within that long before the reply.
func (h *heartbeat) observe(value uint16, asked, answered clock.Time, within time.Duration) error {
	if h.read && value != h.value {
		h.changed, h.changedAfter = true, h.asked
	}
	h.read, h.value, h.asked = true, value, asked
	if h.changed && answered.Sub(h.changedAfter) <= within {
		return nil
	}
	// A first read proves nothing, nor does a change since a read long ago.
	return askAgain{errFrozen, pauseFor(within), within}
}

// blankRun is the unbroken series of reads that gave the same blank values, each between two equal reads of the heartbeat.
type blankRun struct {
	values       []Reading
	beat, before uint16
	// toggles says that the heartbeat's latest change undid the one before. A gateway's filler is only one of its two values,
	// so the device itself gave these readings beside the other. They are then at worst its last, as any others may be.
	changed, toggles bool
}

func (r blankRun) extended(beat uint16, values []Reading) blankRun {
	same := func(a, b Reading) bool { return math.Float64bits(a.Value) == math.Float64bits(b.Value) }
	switch {
	case !slices.EqualFunc(r.values, values, same):
		return blankRun{values: values, beat: beat}
	case beat != r.beat:
		return blankRun{values: values, beat: beat, before: r.beat, changed: true, toggles: r.changed && beat == r.before}
	}
	return r
}
