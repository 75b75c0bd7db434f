package device

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/inventory/source"
)

// A status has its code in the top 16 bits, of which the top two say uncertain or bad. Bits 8 and 9 say that the value is stuck at a limit.
const codeBits, severityBits, limitBits = 0xFFFF << 16, 0b11 << 30, 0b11 << 8

// measured lists the codes that leave a value a measurement. Other "Good" codes mark it as forced, edited, clamped or absent.
var measured = []ua.StatusCode{ua.StatusOK, ua.StatusGoodOverload, ua.StatusGoodEntryInserted, ua.StatusGoodEntryReplaced}

// ErrStale is the cause of a value that its server's timestamps show to be old.
var ErrStale = errors.New("the server's timestamps show it to be older than its period")

// opcuaReading compares only times from the server's own clock, so it does not matter how wrong that is.
func opcuaReading(data *ua.DataValue, node source.Node, repliedAt time.Time, oldest time.Duration) Reading {
	switch code := data.Status & codeBits; {
	case code&severityBits != 0:
		return unknown(fmt.Errorf("its quality is not good: %w", code))
	case data.Status&limitBits != 0, code == ua.StatusGoodClamped:
		return unknown(fmt.Errorf("the device holds it at a limit (status %#x)", uint32(data.Status)))
	case !slices.Contains(measured, code):
		return unknown(fmt.Errorf("it is not a measurement: %w", code))
	}
	number, err := source.Decimal(valueOf(data))
	if err != nil {
		return unknown(err)
	}
	r := reading(node.Apply(number))
	// By the standard, the server's stamp is when the value was last known to be right, and the source's when it last changed.
	stamp := data.ServerTimestamp
	if stamp.IsZero() {
		stamp = data.SourceTimestamp
	}
	if !node.StampsChanges && !stamp.IsZero() {
		r.Age = max(0, repliedAt.Sub(stamp))
	}
	if r.Age > oldest {
		return unknown(fmt.Errorf("%w (%v)", ErrStale, r.Age.Round(time.Millisecond)))
	}
	return r
}

func valueOf(data *ua.DataValue) any {
	if data.Value == nil {
		return nil
	}
	return data.Value.Value()
}
