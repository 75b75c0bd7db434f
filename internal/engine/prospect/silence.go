package prospect

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// This file decides how long a round waits for a sensor or a station that has not been heard.

// A sensor that has come back must be used within 3 s.
const recoveryTime = 3*time.Second - 4*evidence.Slack

// One signal in a million takes latestSignal times as long as usual.
const latestSignal = 3.3

// restarted is for a sensor whose station has begun anew since the instant, or has first spoken after a long pause, and so can never tell of it.
// A later instant is worth taking only while there is time to gather the rest again.
func (s *Setting) restarted() Status {
	if s.ReplyBy.Sub(s.Station.JumpedAt()) > min(s.Deadline/2, time.Second, BatchTime(s.Slowest+s.LinkTrip)+evidence.Slack) {
		return blocked(Spent, api.WhyTooSlow)
	}
	o := blocked(Hopeless, api.WhySilent)
	o.SilentSince = s.Instant.At
	return o
}

// hoping waits for a blocker while a probe is finding out whether it has recovered.
func (s *Setting) hoping(o Status, state *evidence.Sensor, last *evidence.Probe) Status {
	if due := s.probeDue(state, last.SentAt); last.InFlight && s.Now < due {
		o.Prospect, o.Changes = Doubtful, min(o.Changes, due)
	}
	return o
}

// silentSensor does not wait for a sensor to come back that has just missed a signal or a probe. Among many silent
// sensors some probe is always on its way, and every refusal would be kept, and read over and over, until its deadline.
func (s *Setting) silentSensor(state *evidence.Sensor, last *evidence.Probe) Status {
	o := s.missedSignal(state, state.SilentSince)
	givenUp := state.SilentSince.Add(s.patienceWith(state))
	if s.lateSignal(state) > s.signalPatience() {
		o = s.toTheLast(o)
	}
	if s.SampleGroup.Kind == wire.Periodic && !s.SampleGroup.Timed() && s.Instant.At < givenUp && givenUp <= s.Now && !o.Unreachable(s.Now) {
		o = s.askedAfter(givenUp, o) // Its station may be keeping the news of its return.
	}
	if s.SampleGroup.Kind == wire.Periodic && s.Instant.At.Sub(max(s.View.Began, last.EarlierAt)) < recoveryTime {
		return s.untilSignalIsMissed(o, state, last)
	}
	return s.hoping(o, state, last)
}

// untilSignalIsMissed is for a sample that has only just begun. Until news of its signal could have come,
// the last sign that the sensor is silent is a whole period older, and it may have been back for long.
func (s *Setting) untilSignalIsMissed(o Status, state *evidence.Sensor, last *evidence.Probe) Status {
	lastSign := max(s.View.Began.Add(-s.SampleGroup.Period), last.EarlierAt)
	toldBy := s.View.Began.Add(wire.SignalDue(state.Lag) + wire.NoticeDelay + s.LinkTrip)
	if s.Now < toldBy && s.Instant.At.Sub(lastSign) >= recoveryTime && s.mayFit(state) {
		o.Prospect, o.Changes = Doubtful, min(o.Changes, toldBy)
	}
	return o
}

func (s *Setting) silentStation() Status {
	o, retry := s.unanswered(s.silentSince), s.Station.AskedAt.Add(askAgainAfter)
	if o.AskVouch = s.Now >= retry && s.Station.Synced; s.Now < retry {
		o.Changes = min(o.Changes, retry)
	}
	if s.Now < s.Station.HopedUntil {
		o.Prospect, o.Changes = Doubtful, min(o.Changes, s.Station.HopedUntil)
	}
	return o
}

// missedSignal is for a sensor whose signal is overdue. That goes only one way, so it shows sooner that the sensor is not prompt.
func (s *Setting) missedSignal(state *evidence.Sensor, since clock.Time) Status {
	return s.silent(since, s.patienceWith(state))
}

func (s *Setting) patienceWith(state *evidence.Sensor) time.Duration {
	return max(s.signalPatience(), s.lateSignal(state))
}

// lateSignal is the longest that a prompt sensor's signal takes on a sound link. A min needs every one of hundreds in each sample,
// so the tail that counts is far beyond that of one probe. A lag that has just changed may be twice what it seems.
func (s *Setting) lateSignal(state *evidence.Sensor) time.Duration {
	if s.SampleGroup.Kind != wire.Periodic || s.SampleGroup.Timed() || !s.mayFit(state) {
		return 0
	}
	return min(Scaled(min(2*state.Lag, longestPromptTrip(s.Deadline)/2), latestSignal), evidence.Overdue)
}

func (s *Setting) signalPatience() time.Duration {
	longest := evidence.Overdue
	// A sensor is of use if its signals usually come while their evidence is kept, though some take longer, and make it unreachable for a moment.
	// Waiting for those may outlast the round's instant, so there must be time for a whole second round.
	if s.Deadline >= 2*evidence.Memory && s.SampleGroup.Kind == wire.Periodic && !s.SampleGroup.Timed() {
		longest = Overdue(evidence.Memory)
	}
	return min(s.Deadline, wire.SignalDue(longestPromptTrip(s.Deadline)/2)+evidence.Slack, longest)
}

// unanswered is for a sensor or a station that owes a reply. It is not waited for once it is unreachable.
func (s *Setting) unanswered(since clock.Time) Status {
	return s.silent(since, min(s.Deadline, evidence.Overdue))
}

// silent is for a sensor that should have been heard from. Once it is later than patience,
// it is too slow for the deadline even if it is alive.
func (s *Setting) silent(since clock.Time, patience time.Duration) Status {
	o := Status{Prospect: Hopeless, Why: api.WhySilent, SilentSince: since, Changes: clock.Never}
	if lost := since.Add(evidence.Overdue); s.Now < lost {
		o.Changes = lost
	}
	if givenUp := since.Add(patience); s.Now < givenUp {
		o.Prospect, o.Changes = Doubtful, min(o.Changes, givenUp)
	}
	return o
}

// askedAfter has the station asked, once, about a sensor that was due to be heard, and waits for its reply.
func (s *Setting) askedAfter(due clock.Time, o Status) Status {
	if s.Station.OwedSince != clock.Never {
		o.Prospect, o.Changes = Doubtful, min(o.Changes, s.SilentAt)
	} else {
		o.AskVouch = s.Station.AskedAt < due
	}
	return o
}

// toTheLast is for a sensor that is overdue, but most likely only late: its station has not found it silent, or its link is slow.
// So a small round waits for it even in its last moment.
func (s *Setting) toTheLast(o Status) Status {
	if o.Prospect == Doubtful && !s.Large {
		o.Prospect = Delayed
	}
	return o
}
