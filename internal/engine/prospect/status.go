package prospect

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// Prospect is whether a sensor can be tightened in time.
type Prospect uint8

const (
	// Idle sensors can be probed.
	Idle Prospect = iota
	// Vouching sensors will be vouched for soon, and can also be probed.
	Vouching
	Probing
	// Reading sensors are being probed too, but will keep some width.
	Reading
	// Delayed sensors are planned around, but waited for like those whose evidence is on its way.
	Delayed
	// Doubtful sensors may still be heard from. They are planned around, but waited for before refusing.
	Doubtful
	Hopeless
	// Spent sensors have told all they can. They have a deadband, or the instant is too near a boundary to tell which sample counts.
	Spent
)

// ProbeBackoff is how long a probe that got no usable reply is left before another is tried.
const ProbeBackoff = 2 * time.Second

// Status is what to expect of one sensor in one round.
type Status struct {
	Prospect Prospect
	// Expect is the interval that is on its way if the prospect is vouching, or may be if the sensor blocks. If it is probing or reading, only its width is known.
	Expect interval.Interval
	// Why explains a sensor that blocks, and SilentSince says for how long if it is silent.
	Why         api.Why
	SilentSince clock.Time
	// Changes is when the status will differ, if nothing is heard by then.
	Changes clock.Time
	// AskVouch says that the station should be asked for a vouch.
	AskVouch bool
	// LongShot says that asking could help only by luck, since the sensor is too slow for the deadline.
	LongShot bool
	// Returning says that it has been probed because its fault seems to be over.
	Returning bool
}

func blocked(p Prospect, why api.Why) Status {
	return Status{Prospect: p, Why: why, SilentSince: clock.Never, Changes: clock.Never}
}

// Blocks reports whether a plan must do without the sensor.
func (o *Status) Blocks() bool { return o.Prospect >= Delayed }

// Unreachable reports whether it blocks by being out of service, or silent for too long.
func (o *Status) Unreachable(now clock.Time) bool {
	return o.Blocks() && (o.Why == api.WhyOutOfService || now.Sub(o.SilentSince) >= evidence.Overdue)
}

// lagOf is how much of its lag a sensor's evidence has yet to take. Once a station has read a device, it answers for that itself.
func (s *Setting) lagOf(sensor *evidence.Sensor) time.Duration {
	if s.inHand && !sensor.Fed() {
		return 0
	}
	return sensor.Lag
}

// RoundTrip is the typical time that a probe of the sensor takes.
func (s *Setting) RoundTrip(sensor *evidence.Sensor) time.Duration {
	return 2*s.lagOf(sensor) + s.LinkTrip
}

// mayFit reports whether a probe of the sensor could be back within the deadline.
func (s *Setting) mayFit(sensor *evidence.Sensor) bool {
	return s.lagOf(sensor) <= LongestLag(s.Deadline, s.LinkTrip)
}

// SurelyIdle is a short cut to the commonest status. It spares reading the sensor's state, which is seldom in the cache.
func (s *Setting) SurelyIdle(sensor int32, basis evidence.Basis) bool {
	return basis == evidence.Vouched && s.Store.Lag(sensor) <= s.calmLag && (!s.probed || !s.Store.Probe(sensor).Covers(&s.View, s.Instant.At))
}

// Calm reports whether neither the health nor the speed of a sensor stands in the way of a probe.
func (s *Setting) Calm(sensor int32) bool { return s.Store.Lag(sensor) <= s.calmLag }

// Status judges a sensor whose evidence is have, resting on basis.
func (s *Setting) Status(sensor int32, have interval.Interval, basis evidence.Basis) Status {
	if s.SurelyIdle(sensor, basis) {
		return Status{Prospect: Idle, Changes: s.SilentAt}
	}
	if s.SampleGroup.Timed() {
		own := s.of(sensor)
		return own.judge(sensor, have, basis)
	}
	return s.judge(sensor, have, basis)
}

// of narrows a timed sample group's setting to one device, which may have been read while others await their turn.
func (s *Setting) of(sensor int32) Setting {
	own := *s
	own.View, own.vouch.known = s.View.Of(sensor), false
	own.inHand = s.inHand || own.View.Last == s.View.Last && own.View.InHand()
	return own
}

// judge needs the view to be the sensor's own.
func (s *Setting) judge(sensor int32, have interval.Interval, basis evidence.Basis) Status {
	state, last := s.Store.Sensor(sensor), s.Store.Probe(sensor)
	switch {
	case state.OutOfService:
		return blocked(Hopeless, api.WhyOutOfService)
	case s.Now >= s.SilentAt:
		return s.silentStation()
	case !s.View.Known:
		return s.awaitingVouch(state, have) // Any frame will relate the clocks.
	case s.returning(sensor, last):
		o := Status{Prospect: Delayed, Why: api.WhyTooSlow, SilentSince: state.SilentSince, Changes: s.recoveredBy(sensor), Returning: true}
		if state.SilentSince != clock.Never {
			o.Why = api.WhySilent
		}
		return o
	case state.SilentSince != clock.Never:
		return s.silentSensor(state, last)
	case state.Bad && state.Unlogged && !s.badReadIsOver(sensor): // The commit that closes its limits is on its way.
		return Status{Prospect: Doubtful, Why: api.WhyBadReading, SilentSince: clock.Never, Changes: s.SilentAt}
	case state.Bad && !s.badReadIsOver(sensor):
		return s.hoping(blocked(Hopeless, api.WhyBadReading), state, last) // The push that told of its recovery may have been lost.
	case state.JumpWithheld: // The verdict and the commit are on their way, and no probe could add to them.
		return Status{Prospect: Doubtful, Why: api.WhyTooSlow, SilentSince: clock.Never, Changes: s.SilentAt}
	case last.InFlight && s.HasSlowed(sensor) && s.Now < s.recoveredBy(sensor):
		return Status{Prospect: Doubtful, Why: api.WhyTooSlow, SilentSince: clock.Never, Changes: s.recoveredBy(sensor)}
	case !s.Station.RelatedBy(s.Instant.At):
		return blocked(Spent, api.WhyTooSlow) // Its first frame can speak only of a later instant.
	case s.WidensOn():
		return s.readStatus(sensor, have)
	case basis == evidence.Missing && s.Instant.At < s.Station.JumpedAt():
		return s.restarted()
	case s.Store.BeforeFirstRead(&s.View, sensor):
		return blocked(Spent, api.WhyTooSlow)
	case basis == evidence.Read:
		return s.toldAll()
	}
	promised := basis == evidence.Missing && state.Promise.Live() && s.View.Last >= state.Promise.Start &&
		(s.View.Last > state.LatestSample || state.Latest == state.Limits)
	if last.Covers(&s.View, s.Instant.At) && !last.Skips(&s.View) && !s.overtakes(state, last) {
		// A probe that left after the instant may still lack the last sample that could count, through doubt about the clock or a device's turn.
		if !last.InFlight && last.From <= s.View.First && last.Through >= s.View.Last {
			return s.toldAll()
		}
		sentAt := last.LeftAt(&s.View, s.Instant.At)
		if retry := s.probeDue(state, sentAt).Add(ProbeBackoff); last.InFlight && s.Now < retry {
			// A probe that left too late for this round does not stop its vouch.
			if o := s.awaitingProbe(state, sentAt, retry); promised && o.Prospect == Probing {
				return s.unlessSignalIsOverdue(state, o)
			} else if !promised || o.Why != api.WhyTooSlow {
				return o
			}
		}
	}
	if promised {
		return s.awaitingVouch(state, have)
	}
	if !s.mayFit(state) {
		return blocked(Hopeless, api.WhyTooSlow)
	}
	return Status{Prospect: Idle, Changes: s.SilentAt}
}

// toldAll is for a sensor that no probe can tighten. If doubt about its station's clock reaches past the deadline, a frame is asked for to end that.
func (s *Setting) toldAll() Status {
	owes := s.Station.OwedSince != clock.Never
	if s.View.First == s.View.Last || s.View.Began <= s.ReplyBy || !owes && s.Station.AskedAt >= s.Instant.At {
		return blocked(Spent, api.WhyTooSlow)
	}
	return Status{Prospect: Doubtful, Why: api.WhyTooSlow, SilentSince: clock.Never, Changes: s.Now.Add(evidence.Slack), AskVouch: !owes}
}

// overtakes reports whether a probe is still waiting for its turn in another round's large plan, and would be too late for this one.
func (s *Setting) overtakes(state *evidence.Sensor, last *evidence.Probe) bool {
	if !last.InFlight || s.Large || s.Paced {
		return false
	}
	leftAt := last.LeftAt(&s.View, s.Instant.At)
	return leftAt > s.Now.Add(evidence.Slack) && leftAt.Add(BatchTime(s.RoundTrip(state))) > s.ReplyBy
}

func (s *Setting) probeDue(state *evidence.Sensor, sentAt clock.Time) clock.Time {
	sentAt, left := max(sentAt, s.resumed), s.Deadline
	if s.SampleGroup.Kind == wire.Periodic && !s.SampleGroup.Timed() {
		left = s.ReplyBy.Sub(sentAt) // A real device may have to wait its turn on a line.
	}
	return sentAt.Add(ProbePatience(s.RoundTrip(state), s.Deadline, left))
}

func (s *Setting) awaitingProbe(state *evidence.Sensor, sentAt, retry clock.Time) Status {
	due := s.probeDue(state, sentAt)
	switch trip := s.RoundTrip(state); {
	case s.Now >= due:
		o := s.toTheLast(s.askedAfter(due, s.unanswered(sentAt)))
		o.Changes = min(o.Changes, retry)
		return o
	case sentAt.Add(trip) > s.ReplyBy:
		return s.slow(state, sentAt.Add(trip/2), due)
	default:
		return Status{Prospect: Probing, Expect: interval.Interval{Hi: 2 * state.Deadband(s.SampleGroup)}, Changes: min(due, s.SilentAt)}
	}
}

// unlessSignalIsOverdue keeps a plan from counting on the probe of a sensor that it would otherwise be planning around,
// if others could not be probed once that is overdue too.
func (s *Setting) unlessSignalIsOverdue(state *evidence.Sensor, probed Status) Status {
	if probed.Changes.Add(BatchTime(s.Slowest)) > s.ReplyBy && s.vouchProspect(state).Why == api.WhySilent {
		return Status{Prospect: Delayed, Why: api.WhySilent, SilentSince: clock.Never, Changes: probed.Changes}
	}
	return probed
}

// CanProbe holds also for a probe that would come too late for this round, since that still serves the next.
func (s *Setting) CanProbe(sensor int32, o *Status) bool {
	switch state := s.Store.Sensor(sensor); {
	case o.Prospect > Vouching:
		return false
	case s.WidensOn() || s.mayFit(state):
		return true
	default:
		own := s.of(sensor)
		return own.mayFit(state)
	}
}
