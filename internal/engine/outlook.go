package engine

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/interval"
)

// prospect is whether a sensor can be tightened in time.
type prospect uint8

const (
	// idle sensors can be probed.
	idle prospect = iota
	// vouching sensors will be vouched for soon, and can also be probed.
	vouching
	probing
	// doubtful sensors may still be heard from. They are planned around, but waited for before refusing.
	doubtful
	hopeless
	// spent sensors have told all they can. The instant is too near a sample boundary to tell which sample counts.
	spent
)

// signalTail is the multiple of its typical lag after which a signal is overdue.
const signalTail = 2.2

// retimeAfter is how long a link's round trip is believed without a new frame.
const retimeAfter = 2 * time.Second

// outlook is what to expect of one sensor in one round.
type outlook struct {
	prospect prospect
	// expect is the interval that is on its way if the prospect is vouching.
	expect interval.Interval
	// why explains a sensor that blocks, and silentSince says for how long if it is silent.
	why         api.Why
	silentSince clock.Time
	// changes is when the outlook will differ, if nothing is heard by then.
	changes clock.Time
	// solicit says that the station should be asked for a vouch.
	solicit bool
}

func blocked(p prospect, why api.Why) outlook {
	return outlook{prospect: p, why: why, silentSince: clock.Never, changes: clock.Never}
}

func (o *outlook) blocks() bool { return o.prospect >= doubtful }

// setting is one bank at one instant, as seen now by questions with one deadline.
type setting struct {
	*Engine
	now, instant clock.Time
	deadline     time.Duration
	bank         *evidence.Bank
	view         evidence.View
	replyDue     clock.Time
	// calm says that nothing about the station, or about any sensor's health or speed, stands in the way of a probe.
	// probed says that some sensor's latest probe covers the instant.
	calm, probed bool
	large        bool
}

func (s *setting) set(e *Engine, now clock.Time, r *round, bank int32) {
	s.Engine, s.now, s.instant, s.deadline, s.bank = e, now, r.instant, r.lane.deadline, &e.store.Banks[bank]
	s.view, s.large = e.store.View(bank, r.instant), r.lane.large
	l := &e.links[s.bank.Station]
	s.replyDue, s.probed = l.replyDue, e.newestProbes[bank].covers(&s.view, r.instant)
	s.calm = now < l.replyDue && !s.bank.Troubled && scaled(2*s.bank.SlowestLag+l.roundTrip, luckyTrip) <= s.deadline
}

// surelyIdle is a short cut to the commonest outlook. It spares reading the sensor's state, which is seldom in the cache.
func (s *setting) surelyIdle(sensor int32, basis evidence.Basis) bool {
	return s.calm && basis == evidence.Vouched && (!s.probed || !s.probes[sensor].covers(&s.view, s.instant))
}

// outlook judges a sensor whose evidence is have, resting on basis.
func (s *setting) outlook(sensor int32, have interval.Interval, basis evidence.Basis) outlook {
	if s.surelyIdle(sensor, basis) {
		return outlook{prospect: idle, changes: s.replyDue}
	}
	state, l, last := &s.store.Sensors[sensor], &s.links[s.bank.Station], &s.probes[sensor]
	switch {
	case state.OutOfService:
		return blocked(hopeless, api.WhyOutOfService)
	case s.now >= l.replyDue:
		o := s.silent(l.owedSince)
		retry := l.solicitedAt.Add(solicitGap)
		o.solicit = s.now >= retry && l.session != 0
		if s.now < retry {
			o.changes = min(o.changes, retry)
		}
		if s.now < l.hopedUntil {
			o.prospect, o.changes = doubtful, min(o.changes, l.hopedUntil)
		}
		return o
	case state.SilentSince != clock.Never && (!last.inFlight || s.now >= s.probeDue(state, last)):
		return s.silent(state.SilentSince)
	case state.Bad:
		o := blocked(hopeless, api.WhyBadReading)
		// The push that told of its recovery may have been lost.
		if due := s.probeDue(state, last); last.inFlight && s.now < due {
			o.prospect, o.changes = doubtful, due
		}
		return o
	case basis == evidence.Read:
		return blocked(spent, api.WhyTooSlow)
	}
	if last.covers(&s.view, s.instant) {
		if !last.inFlight {
			return blocked(spent, api.WhyTooSlow)
		}
		if retry := s.probeDue(state, last).Add(probeBackoff); s.now < retry {
			return s.awaitingProbe(state, last, retry)
		}
	}
	if basis == evidence.Missing && state.Promise.Live() && s.view.Last >= state.Promise.Start && (s.view.Last > state.LatestSample || state.Latest == state.Limits) {
		return s.awaitingVouch(state, have)
	}
	if scaled(s.roundTrip(state, s.bank.Station), luckyTrip) > s.deadline {
		return s.outOfReach(state, l)
	}
	return outlook{prospect: idle, changes: l.replyDue}
}

// outOfReach is for a sensor whose round trip does not fit the deadline. If the station's link is to blame and has been
// idle, it is timed again, or one bad spell would keep every probe, and so every new timing, away for good.
func (s *setting) outOfReach(state *evidence.Sensor, l *link) outlook {
	o := blocked(hopeless, api.WhyTooSlow)
	if scaled(2*state.Lag, luckyTrip) <= s.deadline && l.roundTrip > slack && s.now.Sub(l.timedAt) > retimeAfter {
		o.prospect, o.solicit, o.changes = doubtful, l.owedSince == clock.Never, l.replyDue
	}
	return o
}

// silent is for a sensor that should have been heard from. Once it is later than a whole deadline,
// it is too slow for that deadline even if it is alive. Nor is it waited for once it is unreachable.
func (s *setting) silent(since clock.Time) outlook {
	o := outlook{prospect: hopeless, why: api.WhySilent, silentSince: since, changes: clock.Never}
	if lost := since.Add(evidence.Overdue); s.now < lost {
		o.changes = lost
	}
	if givenUp := since.Add(min(s.deadline, evidence.Overdue)); s.now < givenUp {
		o.prospect, o.changes = doubtful, min(o.changes, givenUp)
	}
	return o
}

// probeDue leaves a third of a long deadline before planning around a reply, since that costs more probes.
func (s *setting) probeDue(state *evidence.Sensor, last *probe) clock.Time {
	return last.leaves(s.now).Add(max(scaled(s.roundTrip(state, s.bank.Station), overdueTrip)+s.grace(), s.deadline/3))
}

func (s *setting) awaitingProbe(state *evidence.Sensor, last *probe, retry clock.Time) outlook {
	l, due := &s.links[s.bank.Station], s.probeDue(state, last)
	switch lucky := scaled(s.roundTrip(state, s.bank.Station), luckyTrip); {
	case s.now >= due:
		o := s.silent(last.sentAt)
		o.solicit, o.changes = l.solicitedAt < due && l.owedSince == clock.Never, min(o.changes, retry)
		return o
	case last.sentAt.Sub(s.now) > s.deadline: // Its turn is a long way off.
		o := blocked(hopeless, api.WhyTooSlow)
		o.changes = last.sentAt.Add(-s.deadline)
		return o
	case lucky > s.deadline:
		return s.slow(last.leaves(s.now).Add(lucky), due)
	default:
		return outlook{prospect: probing, changes: min(due, l.replyDue)}
	}
}

// slow is for evidence that is on its way, but on a link too slow to count on.
func (s *setting) slow(soonest, changes clock.Time) outlook {
	o := outlook{prospect: doubtful, why: api.WhyTooSlow, silentSince: clock.Never, changes: changes}
	if s.large {
		o.prospect = hopeless // among so many sensors some slow one is always missing, and waiting is dear
	} else if inReach := soonest.Add(-s.deadline); s.now < inReach {
		o.prospect, o.changes = hopeless, min(changes, inReach)
	}
	return o
}

func (s *setting) awaitingVouch(state *evidence.Sensor, have interval.Interval) outlook {
	promise := state.Expected()
	expect := promise.At(s.view.Last).Hull(promise.At(max(s.view.First, promise.Start))).Meet(have)
	if expect.Lo > expect.Hi {
		expect = have
	}
	o := outlook{prospect: vouching, expect: expect}
	heardBy := s.view.Began.Add(max(scaled(state.Lag, signalTail)+slack, s.deadline/3))
	if s.store.Stations[s.bank.Station].Vouched < clock.StartOf(s.view.Last, s.bank.Period) {
		due, coming := s.vouchDue(s.now, s.bank, &s.view, s.deadline)
		o.solicit = !coming
		if coming {
			o.changes = due
		} else {
			o.changes = s.now.Add(slack)
		}
	} else if o.changes = heardBy; s.now >= heardBy {
		// The station has vouched for the others, and follows up if it hears this one.
		return s.silent(s.view.Began.Add(state.Lag))
	}
	if 2*state.Lag > s.deadline {
		solicit := o.solicit
		o = s.slow(s.view.Began.Add(state.Lag/2), o.changes)
		o.solicit = solicit
	}
	return o
}
