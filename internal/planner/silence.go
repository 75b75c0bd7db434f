package planner

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/wire"
)

// This file decides how long a round waits for a sensor or a station that has not been heard.

// A sensor that has come back must be used within 3 s.
const recoveryTime = 3*time.Second - 4*evidence.Slack

// longestPromptTrip is the published rule for whether a round trip fits a deadline.
func longestPromptTrip(deadline time.Duration) time.Duration {
	return (deadline - 50*time.Millisecond) * 4 / 5
}

// restarted is for a sensor whose station has begun anew since the instant, or has first spoken after a long pause, and so can never tell of it.
// A later instant is worth taking only while there is time to gather the rest again.
func (s *setting) restarted() status {
	if s.replyBy.Sub(s.station.JumpedAt()) > min(s.deadline/2, time.Second, batchTimeOf(s.round.lane.slowest+s.linkTrip)+evidence.Slack) {
		return blocked(spent, api.WhyTooSlow)
	}
	o := blocked(hopeless, api.WhySilent)
	o.silentSince = s.instant
	return o
}

// hoping waits for a blocker while a probe is finding out whether it has recovered.
func (s *setting) hoping(o status, state *evidence.Sensor, last *evidence.Probe) status {
	if due := s.probeDue(state, last.SentAt); last.InFlight && s.now < due {
		o.prospect, o.changes = doubtful, min(o.changes, due)
	}
	return o
}

// silentSensor does not wait for a sensor to come back that has just missed a signal or a probe. Among many silent
// sensors some probe is always on its way, and every refusal would be kept, and read over and over, until its deadline.
func (s *setting) silentSensor(state *evidence.Sensor, last *evidence.Probe) status {
	o := s.missedSignal(state.SilentSince)
	if s.sampleGroup.Kind == wire.Periodic && s.instant.Sub(max(s.view.Began, last.EarlierAt)) < recoveryTime {
		return o
	}
	return s.hoping(o, state, last)
}

func (s *setting) silentStation() status {
	o, retry := s.silent(s.silentSince, s.deadline), s.station.AskedAt.Add(evidence.AskAgainAfter)
	if o.askVouch = s.now >= retry && s.station.Synced; s.now < retry {
		o.changes = min(o.changes, retry)
	}
	if s.now < s.station.HopedUntil {
		o.prospect, o.changes = doubtful, min(o.changes, s.station.HopedUntil)
	}
	return o
}

// missedSignal is for a sensor whose signal is overdue. That goes only one way, so it shows sooner that the sensor is not prompt.
func (s *setting) missedSignal(since clock.Time) status {
	return s.silent(since, s.signalPatience())
}

func (s *setting) signalPatience() time.Duration {
	return min(s.deadline, wire.SignalDue(longestPromptTrip(s.deadline)/2)+evidence.Slack, evidence.Overdue)
}

// silent is for a sensor that should have been heard from. Once it is later than patience,
// it is too slow for the deadline even if it is alive. Nor is it waited for once it is unreachable.
func (s *setting) silent(since clock.Time, patience time.Duration) status {
	o := status{prospect: hopeless, why: api.WhySilent, silentSince: since, changes: clock.Never}
	if lost := since.Add(evidence.Overdue); s.now < lost {
		o.changes = lost
	}
	if givenUp := since.Add(min(patience, evidence.Overdue)); s.now < givenUp {
		o.prospect, o.changes = doubtful, min(o.changes, givenUp)
	}
	return o
}

// askedAfter has the station asked, once, about a sensor that was due to be heard, and waits for its reply.
func (s *setting) askedAfter(due clock.Time, o status) status {
	if s.station.OwedSince != clock.Never {
		o.prospect, o.changes = doubtful, min(o.changes, s.silentAt)
	} else {
		o.askVouch = s.station.AskedAt < due
	}
	return o
}

// toTheLast is for a sensor that is overdue, but that its station has not found silent. It is most likely only late,
// so a small round waits for it even in its last moment.
func (s *setting) toTheLast(o status) status {
	if o.prospect == doubtful && !s.large {
		o.prospect = delayed
	}
	return o
}
