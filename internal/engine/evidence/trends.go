package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// One fault strikes many sensors and ends for them together, but each shows that only with its next sample.
// So the first few stand for the rest. These are guesses, which guide probes and prove nothing.

const (
	// A trend holds once enoughAlike more sensors have shown its symptom than any other, none over trendGap after the last.
	enoughAlike, trendGap = 3, time.Second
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

// trend is the symptom that most of the latest changes of one kind have shared.
type trend struct {
	symptom
	alike int
	// The latest was at lastAt, and there were enough at since, which is Never until then.
	lastAt, since clock.Time
	// mean is that of their froms.
	mean time.Duration
}

func (t *trend) note(now clock.Time, shown symptom) {
	switch {
	case t.alike == 0 || now.Sub(t.lastAt) > trendGap:
		*t = trend{symptom: shown, alike: 1, lastAt: now, since: clock.Never, mean: shown.from}
	case !t.matches(shown):
		t.alike--
	default:
		if t.alike, t.lastAt = min(t.alike+1, 2*enoughAlike), now; t.alike == enoughAlike {
			t.since = min(t.since, now)
		}
		t.mean += (shown.from - t.mean) / time.Duration(t.alike)
	}
}

func (t *trend) holds(now clock.Time) bool {
	return t.alike > 0 && t.since <= now && now.Sub(t.lastAt) <= trendGap
}

// symptomOf reports false for a sensor that is neither silent nor slowed.
func (s *Store) symptomOf(index int32, silentSince clock.Time, lag time.Duration) (symptom, bool) {
	if silentSince != clock.Never {
		since := time.Duration(silentSince)
		return symptom{true, since - s.sampleGroups[s.sensors[index].SampleGroup].Period - Slack, since + wire.SignalDue(lag)}, true
	}
	return symptom{false, lag, slowedBy * lag}, lag > slowedBy*s.briefs[index].Latency/2+Slack
}

// noteTrends comes before a sensor takes its new health.
func (s *Store) noteTrends(now clock.Time, index int32, health wire.Health) {
	if health.SilentFor > 0 {
		return
	}
	sensor := &s.sensors[index]
	was, troubled := s.symptomOf(index, sensor.SilentSince, sensor.Lag)
	switch is, slow := s.symptomOf(index, clock.Never, health.Lag); {
	case slow && health.Lag > slowedBy*sensor.Lag:
		s.slowings.note(now, is)
	case troubled && !slow && (was.silent || health.Lag <= sensor.Lag/slowedBy):
		s.returns.note(now, was)
	}
}

// SlowingTo is the lag that sensors are turning out to have slowed to, or zero if few are.
func (s *Store) SlowingTo(now clock.Time) time.Duration {
	if !s.slowings.holds(now) {
		return 0
	}
	return s.slowings.mean
}

// Recovering reports whether sensors are coming back from some fault.
func (s *Store) Recovering(now clock.Time) bool { return s.returns.holds(now) }

// BackSince is when it showed that the fault which has silenced or slowed a sensor is over, or else Never.
func (s *Store) BackSince(now clock.Time, index int32) clock.Time {
	if !s.Recovering(now) {
		return clock.Never
	}
	sensor := &s.sensors[index]
	if own, troubled := s.symptomOf(index, sensor.SilentSince, sensor.Lag); !troubled || !s.returns.matches(own) {
		return clock.Never
	}
	return s.returns.since
}
