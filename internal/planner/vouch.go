package planner

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

// Scripts ask a second server with what is left of a deadline, while the first is still at work. If stations hurried
// for deadlines under leastVouchDeadline, most would vouch twice for each sample.
const leastVouchDeadline = 200 * time.Millisecond

func (s *setting) awaitingVouch(state *evidence.Sensor, have interval.Interval) status {
	o := s.vouchProspect(state)
	o.expect = have
	if until := s.countedOnUntil(state); s.now < until {
		o.expect, o.changes = s.withinPromise(state, have), min(o.changes, until)
	}
	return o
}

// withinPromise is what will be known of a sensor if its promise is vouched for.
func (s *setting) withinPromise(state *evidence.Sensor, have interval.Interval) interval.Interval {
	promise := state.Expected()
	if expect := promise.At(s.view.Last).Hull(promise.At(max(s.view.First, promise.Start))).Meet(have); state.Promise.Live() && expect.Lo <= expect.Hi {
		return expect
	}
	return have
}

// vouchProspect is whether the vouch for a sensor can be expected in time.
func (s *setting) vouchProspect(state *evidence.Sensor) status {
	o := status{prospect: vouching}
	switch {
	case !s.view.Known || s.station.Vouched < clock.StartOf(s.view.Last, s.sampleGroup.Period):
		due, coming := s.vouchDue()
		if o.askVouch, o.changes = !coming, due; !coming {
			o.changes = s.now.Add(evidence.Slack) // One that has yet to be asked for cannot be late.
		} else if doubtAt := s.doubtedAt(state); s.now >= doubtAt {
			return status{prospect: delayed, why: api.WhySilent, silentSince: clock.Never, changes: due}
		} else {
			o.changes = min(due, doubtAt)
		}
	case s.sampleGroup.Timed():
		o.askVouch, o.changes = s.askAgain(state)
	default:
		// The station has vouched for the others. Its follow-up for this one may be waiting for a slower one still.
		// So the station is asked when the signal is overdue, and once more before the sensor is given up.
		since := s.view.Began.Add(state.Lag)
		heardBy := max(s.view.Began, s.resumed).Add(wire.SignalDue(state.Lag))
		lastCall := min(s.replyBy.Add(-2*s.round.lastMoment()), since.Add(s.signalPatience()))
		if s.mayFit(state) || since < s.replyBy && !s.large {
			heardBy = min(heardBy, s.replyBy.Add(-2*s.round.lastMoment()))
		}
		if o.changes = heardBy; s.now >= heardBy {
			if o = s.missedSignal(since); s.now >= lastCall {
				heardBy = max(heardBy, lastCall)
			} else {
				o.changes = min(o.changes, lastCall)
			}
			if o = s.askedAfter(heardBy, o); s.mayFit(state) {
				return s.toTheLast(o)
			}
			return o
		}
	}
	if 2*state.Lag > s.deadline {
		askVouch := o.askVouch
		o = s.slow(state, s.view.Began.Add(state.Lag/2), o.changes)
		o.askVouch = askVouch
	}
	return o
}

// countedOnUntil is how long a plan may count on a promise that has yet to be vouched for.
// One that does not push may have lapsed, so it counts only while a probe could still follow that news.
func (s *setting) countedOnUntil(state *evidence.Sensor) clock.Time {
	switch {
	case !s.view.Known:
		return -clock.Never
	case s.view.Last <= state.Expected().PushUntil || !s.mayFit(state):
		return clock.Never
	default:
		return s.replyBy.Add(-batchTimeOf(s.roundTrip(state)) - evidence.Slack)
	}
}

// doubtedAt is when to plan around a sensor whose station has yet to vouch, since others could not be probed once it is known to be lost.
// That is when the signal before this one is overdue, or else the vouch is and time is getting short.
func (s *setting) doubtedAt(state *evidence.Sensor) clock.Time {
	if !s.view.Known || s.sampleGroup.Timed() {
		return clock.Never
	}
	period, from := s.sampleGroup.Period, max(s.view.Began, s.resumed)
	vouchDue := max(from, s.station.AskedAt).Add(wire.SignalDue(s.sampleGroup.SlowestLag) + s.linkTrip + evidence.Slack)
	at := max(vouchDue, s.replyBy.Add(-batchTimeOf(s.round.lane.slowest)*3/2))
	if before := s.view.Last - 1; state.LatestSample < before && s.station.Vouched >= clock.StartOf(before, period) {
		at = min(at, from.Add(wire.SignalDue(state.Lag)+s.linkTrip-period))
	}
	return at
}

// askAgain is for a device that the last vouch left out. Its turn on the line may come at any time, and the next vouch
// gives its sample, or says that it has not been asked for, or that the device is silent.
func (s *setting) askAgain(state *evidence.Sensor) (ask bool, changes clock.Time) {
	if s.station.OwedSince != clock.Never {
		return false, s.silentAt
	}
	if due := max(s.instant.Add(s.view.Doubt), s.station.AskedAt.Add(max(state.Lag, evidence.Slack))); s.now < due {
		return false, due
	}
	return true, s.now.Add(evidence.Slack)
}

// vouchDue is when the station's vouch for the view's sample is overdue, or false if it must be asked for.
func (s *setting) vouchDue() (due clock.Time, coming bool) {
	l, began := &s.station.Link, s.view.Began
	// A request from before the sample had surely begun may have been answered for the last one.
	asked := s.view.Known && l.AskedAt >= began
	beat, leased := s.nextBeat()
	switch leased = leased && beat <= began; {
	case asked:
		beat = began.Add(max(0, l.AskedAt.Sub(began)).Truncate(s.sampleGroup.Period))
	case leased:
	default:
		beat = began
	}
	due = max(beat.Add(l.Patience), s.resumed).Add(s.linkTrip + evidence.Slack)
	if l.ReplyDue != clock.Never {
		due, asked = s.silentAt, true
	} else if asked {
		due = max(due, l.AskedAt.Add(s.linkTrip+evidence.Slack))
	}
	// The station was told to suit longer deadlines, so one missing signal could hold its vouch past this one.
	if patience := evidence.PatienceFor(s.round.vouchDeadline(began)); patience < l.Patience {
		due = min(due, beat.Add(patience-s.linkTrip))
	}
	return due, s.now < due && (asked || leased)
}

// nextBeat is when the standing order next has the station vouch, from the start of the view's sample on.
func (s *setting) nextBeat() (beat clock.Time, leased bool) {
	l := &s.station.Link
	if !s.view.Known || l.Every == 0 {
		return 0, false
	}
	start := clock.StartOf(s.view.Last, s.sampleGroup.Period)
	beat = s.view.Began.Add(clock.StartOf((start-1).Sample(l.Every)+1, l.Every).Sub(start))
	return beat, beat < l.LeaseUntil
}

// vouchDeadline is how soon after it begins a sample must be vouched for.
// A query that another server has failed to answer has less than its deadline.
func (r *round) vouchDeadline(began clock.Time) time.Duration {
	deadline := max(r.lane.deadline, leastVouchDeadline)
	if r.lane.deadline < leastVouchDeadline && !r.resent {
		return deadline
	}
	return min(deadline, r.lastReplyBy.Sub(began)+2*evidence.Slack)
}

// askVouch asks a station for a vouch in time for a round. Its reply also shows that it is there, and how its sensors are.
func (p *Planner) askVouch(now clock.Time, r *round, part *part) {
	view := p.store.View(part.sampleGroup, r.instant)
	request := evidence.VouchRequest{SampleGroup: part.sampleGroup, Seq: p.store.Stations[part.station].Seq, Deadline: r.vouchDeadline(view.Began)}
	if p.store.NoteVouch(now, request) {
		p.Requests.Vouches = append(p.Requests.Vouches, request)
	}
}

// need tells the gateways that a question depends on a sample group's vouches, unless that is no news.
func (p *Planner) need(r *round, sampleGroup, stride int32, sample int64, began clock.Time) {
	if r.needsNoted {
		return
	}
	wanted := evidence.Need{SampleGroup: sampleGroup, Stride: stride, Sample: sample, Deadline: r.vouchDeadline(began)}
	last := &p.needs[sampleGroup]
	if last.Stride != 0 && wanted.Sample == last.Sample {
		if wanted.Stride >= last.Stride && wanted.Deadline >= last.Deadline {
			return
		}
		wanted.Stride, wanted.Deadline = min(wanted.Stride, last.Stride), min(wanted.Deadline, last.Deadline)
	}
	*last, p.Requests.Needs = wanted, append(p.Requests.Needs, wanted)
}
