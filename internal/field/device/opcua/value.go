package opcua

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

// A status has its code in the top 16 bits, of which the top two say uncertain or bad. Bits 8 and 9 say that the value is stuck at a limit.
const codeBits, severityBits, limitBits = 0xFFFF << 16, 0b11 << 30, 0b11 << 8

// measured lists the codes that leave a value a measurement. Other "Good" codes mark it as forced, edited, clamped or absent.
var measured = []ua.StatusCode{ua.StatusOK, ua.StatusGoodOverload, ua.StatusGoodEntryInserted, ua.StatusGoodEntryReplaced}

var (
	// ErrStale is the cause of a value that its server's timestamps show to be old.
	ErrStale = errors.New("the server's timestamps show it to be older than its period")
	// ErrUndated is the cause of a value whose timestamp cannot be compared with its server's clock.
	ErrUndated = errors.New("its age cannot be told")
	errQuality = errors.New("its quality is not good")
)

// serverClock is the time of a reply by the server's own clock, or zero. The server may have read that at any time in the round trip.
type serverClock struct {
	repliedAt time.Time
	roundTrip time.Duration
	// asked is when the round trip began, by the station's clock.
	asked clock.Time
}

// isCoarse reports whether the clock may count only whole seconds.
func (c serverClock) isCoarse() bool { return c.repliedAt.Nanosecond() == 0 }

// measurementOf goes by the status alone.
func measurementOf(data *ua.DataValue, node source.Node) line.Reading {
	switch code := data.Status & codeBits; {
	case code&severityBits != 0:
		return line.Unknown(fmt.Errorf("%w: %w", errQuality, code))
	case data.Status&limitBits != 0, code == ua.StatusGoodClamped:
		return line.Unknown(fmt.Errorf("the device holds it at a limit (status %#x)", uint32(data.Status)))
	case !slices.Contains(measured, code):
		return line.Unknown(fmt.Errorf("it is not a measurement: %w", code))
	}
	return line.Scaled(valueOf(data), node.Scaling)
}

// By the standard, the server's stamp is when the value was last known to be right, and the source's when it last changed.
func stampOf(data *ua.DataValue, node source.Node) time.Time {
	if data.ServerTimestamp.IsZero() || node.Stamps == source.StampsSource {
		return data.SourceTimestamp
	}
	return data.ServerTimestamp
}

func valueOf(data *ua.DataValue) any {
	if data.Value == nil {
		return nil
	}
	return data.Value.Value()
}
