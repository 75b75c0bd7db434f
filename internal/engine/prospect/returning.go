package prospect

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// backChance is that of a sensor being back, once others with the same trouble are.
const backChance = 0.99

// backSince is the store's, for a sensor that answers probes itself, and could in time if it is as quick as declared.
func (s *Setting) backSince(sensor int32) clock.Time {
	since := s.Store.BackSince(s.Now, sensor)
	if since == clock.Never || s.SampleGroup.Kind != wire.Periodic || s.SampleGroup.Timed() || s.SampleGroup.Fed {
		return clock.Never
	} else if !s.View.Known || s.Now >= s.SilentAt || s.Store.Sensor(sensor).Bad {
		return clock.Never
	}
	return since
}

// MayBeBack reports whether a blocker's fault seems to be over, and no probe has tested that although one could be in time.
func (s *Setting) MayBeBack(sensor int32, o *Status) bool {
	since, last := s.backSince(sensor), s.Store.Probe(sensor)
	late := o.Blocks() && o.Prospect != Spent && (o.Why == api.WhySilent || o.Why == api.WhyTooSlow)
	// One that has replied since then is back, though its next signal has yet to show it.
	return late && since != clock.Never && (!last.Sent || last.SentAt < since || !last.InFlight) && s.Now.Add(s.declaredTrip(sensor)) <= s.ReplyBy
}

// returning reports whether the reply to such a probe is on its way.
func (s *Setting) returning(sensor int32, last *evidence.Probe) bool {
	return last.InFlight && last.SentAt >= s.backSince(sensor) && s.Now < s.recoveredBy(sensor) && last.Covers(&s.View, s.Instant.At)
}

// chanceOfReturn is that of the reply being in time.
func (s *Setting) chanceOfReturn(sensor int32, last *evidence.Probe) float64 {
	return backChance * Arrival{From: last.SentAt, Usual: s.declaredTrip(sensor), UnheardAt: s.Now}.ChanceBy(s.FirstReplyBy)
}
