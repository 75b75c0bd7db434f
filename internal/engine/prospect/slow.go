package prospect

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// This file tells a sensor that is too slow for a deadline from one that only seems so.

// Where signals are over rareSignals apart, a changed delay is for long known from just one.
const rareSignals = 2 * time.Second

// slow is for evidence that is on its way, but on a link too slow to count on. A delay that has just changed is known from
// one signal, and may be half of what it seems. A large round waits only for a sensor that may be prompt, and not behind its own long plan.
func (s *Setting) slow(state *evidence.Sensor, soonest, changes clock.Time) Status {
	o := Status{Prospect: Delayed, Why: api.WhyTooSlow, SilentSince: clock.Never, Changes: changes}
	if soonest > s.ReplyBy || s.Large && (s.Paced || !s.mayReplyInTime(state, s.Instant.At)) {
		o.Prospect = Hopeless
	}
	return o
}

// MayOnlyBeSlow reports whether a sensor blocks for its delay alone, and has no probe although one might be in time.
// A real device's station answers probes itself, and has nothing more to tell until the device has replied.
func (s *Setting) MayOnlyBeSlow(sensor int32, o *Status) bool {
	state := s.Store.Sensor(sensor)
	late := o.Why == api.WhyTooSlow && o.Prospect != Spent || o.Why == api.WhySilent && o.Prospect <= Doubtful
	return late && s.SampleGroup.Kind == wire.Periodic && !s.SampleGroup.Timed() && s.View.Known && s.Now < s.SilentAt &&
		!s.Store.Probe(sensor).Covers(&s.View, s.Instant.At) && s.mayReplyInTime(state, s.Now)
}

func (s *Setting) mayReplyInTime(state *evidence.Sensor, probedAt clock.Time) bool {
	return probedAt.Add(quickest(s.RoundTrip(state))) <= s.ReplyBy
}

// HasSlowed reports whether a sensor was too slow for the deadline when it was last heard, and slower than declared.
// It is false if signals come so often that they would soon show a recovery.
func (s *Setting) HasSlowed(sensor int32) bool {
	state := s.Store.Sensor(sensor)
	return (s.SampleGroup.Kind != wire.Periodic || s.SampleGroup.Period > rareSignals) &&
		!s.mayFit(state) && state.Lag > s.Store.Inventory.Numbers(sensor).Latency
}

// recoveredBy is when its latest read will be back if it is as quick as declared again.
func (s *Setting) recoveredBy(sensor int32) clock.Time {
	return s.Store.Probe(sensor).SentAt.Add(BatchTime(s.declaredTrip(sensor)))
}

func (s *Setting) declaredTrip(sensor int32) time.Duration {
	return s.Store.Inventory.Numbers(sensor).Latency + s.LinkTrip
}
