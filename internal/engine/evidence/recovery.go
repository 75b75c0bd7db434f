package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// Sensors that fail together mostly come back together, but each shows that only with its next sample.
// So the first few to return stand for the rest. This is a guess, which guides probes and proves nothing.

const (
	// A fault is taken to have ended once enoughReturns more sensors have come back from it than from any other, none over returnGap after the last.
	enoughReturns, returnGap = 3, time.Second
	// A sensor has slowed if its lag is over slowedBy times the declared one. Lags that close to each other may have one cause.
	slowedBy = 2
)

// symptom tells one fault from another: when a silence can have begun, or what a link can have slowed to.
type symptom struct {
	silent   bool
	from, to time.Duration
}

func (a symptom) matches(b symptom) bool {
	return a.silent == b.silent && a.from <= b.to && b.from <= a.to
}

// recovery is the fault that most of the latest returns were from.
type recovery struct {
	symptom
	returns int
	// The latest return was at lastAt, and there were enough at endedAt, which is Never until then.
	lastAt, endedAt clock.Time
}

func (r *recovery) note(now clock.Time, from symptom) {
	switch {
	case r.returns == 0 || now.Sub(r.lastAt) > returnGap:
		*r = recovery{symptom: from, returns: 1, lastAt: now, endedAt: clock.Never}
	case !r.matches(from):
		r.returns--
	default:
		if r.returns, r.lastAt = min(r.returns+1, 2*enoughReturns), now; r.returns == enoughReturns {
			r.endedAt = min(r.endedAt, now)
		}
	}
}

// symptomOf reports false for a sensor that is neither silent nor slowed.
func (s *Store) symptomOf(index int32, silentSince clock.Time, lag time.Duration) (symptom, bool) {
	if silentSince != clock.Never {
		since := time.Duration(silentSince)
		return symptom{true, since - s.sampleGroups[s.sensors[index].SampleGroup].Period - Slack, since + wire.SignalDue(lag)}, true
	}
	return symptom{false, lag, slowedBy * lag}, lag > slowedBy*s.briefs[index].Latency/2+Slack
}

// noteReturn comes before a sensor takes its new health.
func (s *Store) noteReturn(now clock.Time, index int32, health wire.Health) {
	sensor := &s.sensors[index]
	if health.SilentFor > 0 || sensor.SilentSince == clock.Never && health.Lag > sensor.Lag/slowedBy {
		return
	}
	_, stillSlow := s.symptomOf(index, clock.Never, health.Lag)
	if was, troubled := s.symptomOf(index, sensor.SilentSince, sensor.Lag); troubled && !stillSlow {
		s.recovery.note(now, was)
	}
}

// Recovering reports whether sensors are coming back from some fault.
func (s *Store) Recovering(now clock.Time) bool {
	return s.recovery.returns > 0 && s.recovery.endedAt <= now && now.Sub(s.recovery.lastAt) <= returnGap
}

// BackSince is when it showed that the fault which has silenced or slowed a sensor is over, or else Never.
func (s *Store) BackSince(now clock.Time, index int32) clock.Time {
	if !s.Recovering(now) {
		return clock.Never
	}
	sensor := &s.sensors[index]
	if own, troubled := s.symptomOf(index, sensor.SilentSince, sensor.Lag); !troubled || !s.recovery.matches(own) {
		return clock.Never
	}
	return s.recovery.endedAt
}
