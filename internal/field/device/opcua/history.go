package opcua

import (
	"fmt"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// history is what one node's stamps have shown to any of its readers. A frozen node cannot show it again,
// so it holds nothing that depends on how a source is written.
type history struct {
	server, source ageing
	polls          polling
}

// judge compares only times from the server's own clock, so it does not matter how wrong that is.
func (h *history) judge(data *ua.DataValue, node source.Node, c serverClock, period time.Duration) line.Reading {
	r, stamp := measurementOf(data, node), stampOf(data, node)
	coarse := c.isCoarse()
	if coarse && data.ServerTimestamp.Truncate(time.Second).Equal(c.repliedAt) {
		c.repliedAt = data.ServerTimestamp
	}
	sincePoll, cached := h.polls.date(data, c, period)
	switch {
	case r.Err != nil || node.Stamps == source.StampsChanges || stamp.IsZero() && node.Stamps != source.StampsSource:
		return r
	case stamp.IsZero():
		return line.Unknown(fmt.Errorf("%w: stamps=source needs a source timestamp, and it has none", ErrUndated))
	case c.repliedAt.IsZero():
		return line.Unknown(fmt.Errorf("%w: the server does not give its time", ErrUndated))
	}
	age, kept := c.repliedAt.Sub(stamp), &h.source
	if stamp.Equal(data.ServerTimestamp) && node.Stamps != source.StampsSource {
		kept = &h.server
	}
	if age < -min(period, time.Second)-c.roundTrip {
		kept.of(stamp, forever, c)
		return line.Unknown(fmt.Errorf("%w: its timestamp is %v ahead of the server's clock", ErrUndated, age.Abs().Round(time.Millisecond)))
	}
	if node.Stamps != source.StampsReads {
		sincePoll = 0
	}
	if node.Stamps == source.StampsServer {
		cached = 0
	}
	if age = kept.of(stamp, age, c); node.Facts.Has(source.ReportsLoss) {
		// The stamps need not show a freeze, and only tell how much of a period the value has spent in a cache.
		sincePoll, cached = 0, min(cached, period+c.roundTrip)
		if kept.isOfThisTick(c) {
			age, cached = 0, max(cached, age)
		}
	}
	switch {
	case max(age, sincePoll) >= forever:
		return line.Unknown(ErrStale)
	case age > period+c.roundTrip && kept.isOfThisTick(c):
		return line.Unknown(fmt.Errorf("%w: its clock counts whole seconds, so period_ms must be at least 1000", ErrStale))
	case age > period+c.roundTrip:
		return line.Unknown(fmt.Errorf("%w (%v)", ErrStale, age.Round(time.Millisecond)))
	case sincePoll > period+c.roundTrip:
		return line.Unknown(fmt.Errorf("%w: its source was last polled %v ago (write stamps=server if the source's timestamp moves only with the value)", ErrStale, sincePoll.Round(time.Millisecond)))
	}
	if coarse {
		cached = max(cached, kept.atMost(age))
		if lag := c.repliedAt.Sub(data.SourceTimestamp); node.Stamps == source.StampsReads && lag <= period+c.roundTrip {
			cached = max(cached, h.polls.stamp.atMost(lag))
		}
	}
	r.Age, r.Cached = max(0, age, sincePoll), cached
	// The server's stamp alone may be the time of the read, and the source's alone may be of a clock that is ahead.
	r.Dated = node.Stamps != source.StampsServer && data.SourceTimestamp.Equal(data.ServerTimestamp) && age >= -c.roundTrip
	return r
}
