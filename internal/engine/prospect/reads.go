package prospect

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// WidensOn reports whether a read will leave the sample group's sensors with some width: a live value has one even when it is
// read, and any has at an instant that is yet to come.
func (s *Setting) WidensOn() bool { return s.SampleGroup.Kind == wire.Live || s.Instant.At > s.Now }

// readStatus is status for such a sensor.
func (s *Setting) readStatus(sensor int32, have interval.Interval) Status {
	state, last := s.Store.Sensor(sensor), s.Store.Probe(sensor)
	if s.View.ReadCountsFrom(sensor) > s.Instant.At {
		return blocked(Spent, api.WhyTooSlow)
	}
	if retry := s.probeDue(state, last.SentAt).Add(ProbeBackoff); last.InFlight && s.Now < retry {
		o := s.awaitingProbe(state, last.SentAt, retry)
		if o.Prospect == Probing {
			o.Prospect, o.Expect.Hi = Reading, s.WidthAfterRead(sensor, last.SentAt)
		}
		return o
	}
	if s.JustRead(sensor, have) || !s.mayFit(state) {
		return blocked(Hopeless, api.WhyTooSlow)
	}
	return Status{Prospect: Idle, Changes: s.SilentAt}
}

// badReadIsOver reports whether a when-asked sensor's bad reading is an earlier round's, and no longer keeps it from being read.
// Nor does a reading outside the limits block an instant before it, since it bounds the sensor once the round has moved there.
func (s *Setting) badReadIsOver(sensor int32) bool {
	last := s.Store.Probe(sensor)
	lapses, _ := s.View.Period(sensor)
	boundsLater := s.Store.Sensor(sensor).ReadOutside() && s.View.ReadCountsFrom(sensor) > s.Instant.At
	return s.Store.WhenAsked(sensor) && (last.InFlight || boundsLater || lapses <= s.Instant.At && !last.ReadSince(s.Instant.At))
}

// JustRead reports whether such a sensor's last read has come, and is new enough for the round.
func (s *Setting) JustRead(sensor int32, have interval.Interval) bool {
	last := s.Store.Probe(sensor)
	if !s.Store.Sensor(sensor).TrustsRate() && last.ReadSince(s.Instant.At) && have != s.View.Limits(sensor) {
		return true // The round has moved to where it counts.
	}
	return last.Sent && !last.InFlight && !s.Store.Untimed(sensor) && (last.SentAt >= s.Instant.At || !s.Rereads && s.readLately(sensor, have))
}

// readLately reports whether a second read would gain so little that it is made only if an answer depends on it.
func (s *Setting) readLately(sensor int32, have interval.Interval) bool {
	stands := s.SampleGroup.Kind == wire.Live && !s.Store.Sensor(sensor).TrustsRate()
	return have != s.View.Limits(sensor) && (stands || min(s.Now, s.Instant.At).Sub(s.Store.Probe(sensor).SentAt) < s.SampleGroup.Period/2)
}

// WorthRereading reports whether a live sensor blocks only because it was read lately, and a new read would be in time.
func (s *Setting) WorthRereading(sensor int32, o *Status) bool {
	have, _, _ := s.At(sensor)
	return s.SampleGroup.Kind == wire.Live && o.Why == api.WhyTooSlow && s.Store.Probe(sensor).SentAt < s.Instant.At && s.readLately(sensor, have) &&
		s.Now.Add(BatchTime(s.RoundTrip(s.Store.Sensor(sensor)))) < s.ReplyBy
}

// WidthAfterRead is the most that a sensor's width should be at the instant, if its read is asked for at that time.
func (s *Setting) WidthAfterRead(sensor int32, asked clock.Time) float64 {
	answered := asked.Add(Tail(s.RoundTrip(s.Store.Sensor(sensor))))
	return s.Store.WidthAfterRead(sensor, s.Instant.At, asked.Add(-s.View.Doubt), answered)
}
