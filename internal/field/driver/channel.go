package driver

import (
	"errors"
	"math"
	"time"

	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/sensor"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// channel is one sensor of a station's sensor list.
type channel struct {
	// Only one of these three is set.
	*sensor.Sensor
	onDemand  *sensor.OnDemand
	whenAsked *sensor.WhenAsked
	// poller is nil once the sensor is gone. former is those that edits have replaced since it last gave a sample.
	poller *poller
	former []*poller

	id      string
	station int
	index   uint16
	// next is the earliest sample that the sensor has not been given.
	next    int64
	spacing spacing
}

func newChannel(station int, spec wire.Spec) *channel {
	if spec.WhenAsked() {
		return &channel{whenAsked: sensor.NewWhenAsked(spec), id: spec.ID, station: station}
	} else if spec.Kind != wire.Periodic {
		return &channel{onDemand: sensor.NewOnDemand(spec), id: spec.ID, station: station}
	}
	unrated := spec
	unrated.MaxRate = math.Inf(1) // The station checks that, since it takes a second clock.
	return &channel{Sensor: sensor.New(0, unrated), id: spec.ID, station: station, spacing: spacingOf(spec)}
}

// handOver gives the sensor a new poller, and returns those that may still be reading a sample of it.
func (c *channel) handOver(p *poller) []*poller {
	if c.poller != nil && !p.onDemand {
		c.former = append(c.former, c.poller)
	}
	c.poller = p
	return c.former
}

var (
	errTooLate  = errors.New("the read came too long after the last one for its max_rate to bound the time between")
	errCaughtUp = errors.New("it has moved by more than its max_rate allows, as when a gateway has missed some polls")
)

// spacing keeps the samples of a sensor with a max_rate as close together as servers take them to be when they widen by it.
type spacing struct {
	// gap is zero if the sensor declares no rate.
	gap time.Duration
	// The last value, if there is one, was of sample number, and was measured no earlier than since.
	number int64
	since  clock.Time
	exists bool
	// step is how far servers let the value move in a gap. The last value may have lain in a gateway's cache from cachedSince.
	step, value float64
	cachedSince clock.Time
}

func spacingOf(spec wire.Spec) spacing {
	if math.IsInf(spec.MaxRate, 1) {
		return spacing{}
	}
	return spacing{gap: spec.SampleGap(), step: spec.MaxStep()}
}

// judge returns why a reading of a reply cannot be that sample, or nil.
// A jump that the last value's time in a cache explains is left out, since it would break a sound rate.
func (s *spacing) judge(number int64, reply device.Reply, r device.Reading) error {
	samples := number - s.number
	switch {
	case r.Err != nil:
		return r.Err
	case s.isOverdue(number, s.cachedSince, reply.Answered) && math.Abs(r.Value-s.value) > float64(samples)*s.step:
		return errCaughtUp
	case !s.admits(number, reply.Asked.Add(-r.Age), reply.Answered):
		return errTooLate
	}
	s.value, s.cachedSince = r.Value, reply.Asked.Add(-r.Cached)
	return nil
}

func (s *spacing) isOverdue(number int64, since, latest clock.Time) bool {
	return s.gap > 0 && s.exists && latest.Sub(since) > time.Duration(number-s.number)*s.gap
}

// admits reports whether a value that was measured between two times can be that sample.
func (s *spacing) admits(number int64, earliest, latest clock.Time) bool {
	if s.isOverdue(number, s.since, latest) {
		return false
	}
	s.number, s.since, s.exists = number, earliest, true
	return true
}
