package planner

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/budget"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/prospect"
	"halden.example/bracket/internal/wire"
)

// An on-demand sensor tells nobody that it has left its limits, or that it is back. So it is read now and then to find out.

const (
	recheckEvery = time.Minute
	// A lane looks for sensors to recheck once in surveyEvery, or in heldSurveyEvery while its queries wait for them.
	surveyEvery, heldSurveyEvery = time.Second, 10 * time.Millisecond
)

// survey is a lane's last look at its on-demand sensors.
type survey struct {
	next clock.Time
	// unread says that limits would stand in for a sensor whose read is on its way.
	unread bool
	// frugal says that it was made for a client with a budget, and so may have left sensors unread.
	frugal bool
}

// readEnough is heardEnough for on-demand sensors. It also has those read that stand at their limits or are silent.
func (pr *Prober) readEnough(now clock.Time, l *lane, w *waiter) bool {
	s := &l.survey
	if w.settledByLimits() {
		s = &l.settledSurvey
	}
	if s.frugal && w.account == nil {
		s.next = now
	}
	if now >= s.next {
		*s = survey{next: now.Add(surveyEvery), frugal: w.account != nil}
		for _, set := range l.layouts {
			for i := 0; i < len(set.parts) && set.onDemand; i++ {
				s.unread = pr.surveyPart(now, l, w, set, &set.parts[i]) || s.unread
			}
		}
		if s.unread {
			s.next = now.Add(heldSurveyEvery)
		}
	}
	if !s.unread || w.replyBy.Sub(now) < w.deadline()/2 {
		return true
	}
	w.notBefore = now
	return false
}

func (pr *Prober) surveyPart(now clock.Time, l *lane, w *waiter, set *layout, part *part) (unread bool) {
	if pr.store.SampleGroups[part.sampleGroup].Kind == wire.Periodic || pr.store.Lost(now, part.station) {
		return false
	}
	view, settled := pr.store.View(part.sampleGroup, evidence.Instant{At: now}), w.settledByLimits()
	for _, sensor := range set.members[part.first:part.end] {
		state, last := &pr.store.Sensors[sensor], &pr.store.Probes[sensor]
		if silentFor := now.Sub(state.SilentSince); state.SilentSince != clock.Never {
			// Until a station has timed a sensor's first reply, it takes a slow one for silent.
			if pr.recheck(now, sensor, min(silentFor/2, recheckEvery)); state.Heard || silentFor >= evidence.Overdue {
				continue
			}
		}
		have, _, sample := view.Dated(sensor)
		atLimits := l.Term(sensor, state.Limits)
		stale := sample == evidence.NoSample || now.Sub(view.TakenAt(sample)) >= recheckEvery
		if state.OutOfService || !stale || !settled && l.Term(sensor, have) != atLimits {
			continue
		}
		// A sensor's own limits may settle its part: in a count, in a decision, or beside another sensor's extreme.
		needed := settled || atLimits.Width() == 0 || !state.Heard && (l.Extreme || w.question.Decision != nil)
		if needed || w.account == nil { // A budget is better spent by a plan.
			pr.readFor(now, w, sensor)
		}
		awaited := now.Sub(last.SentAt) < evidence.Overdue && last.InFlight || !last.Sent || now.Sub(last.SentAt) > recheckEvery
		unread = unread || awaited && needed
	}
	return unread
}

// readFor counts a read as the query's own, since its round will find it under way and ask for no other.
func (pr *Prober) readFor(now clock.Time, w *waiter, sensor int32) {
	before, cost := pr.sent, pr.store.CostOf(sensor)
	if !pr.mayRenew(now, sensor) || !pr.mayRead(now, sensor, recheckEvery) || w.pay(now, cost) != budget.Granted {
		return
	}
	if pr.probe(now, now, sensor); pr.sent == before {
		w.claim.Refund(cost)
	} else {
		w.probed, w.cost, w.readFirst = w.probed+1, w.cost+cost, append(w.readFirst, pr.store.Layout.ProbedAs(sensor))
	}
}

// Recheck reads a silent on-demand sensor that nobody may be asking about.
func (pr *Prober) Recheck(now clock.Time, sensor int32) { pr.recheck(now, sensor, recheckEvery) }

// ReadEachPeriod keeps up with an on-demand sensor whose rate or limits cannot be trusted.
func (pr *Prober) ReadEachPeriod(now clock.Time, sensor int32) {
	silentAt, _ := pr.store.SilentAt(pr.store.StationOf(sensor))
	switch sampleGroup := &pr.store.SampleGroups[pr.store.Sensors[sensor].SampleGroup]; {
	case sampleGroup.Kind == wire.Periodic || now >= silentAt:
	case pr.store.Probes[sensor].InFlight || 4*pr.store.Sensors[sensor].Lag > sampleGroup.Period:
		pr.recheck(now, sensor, sampleGroup.Period) // One that is slow or failing must not keep its line from the others.
	default:
		pr.readAfter(now, sensor, sampleGroup.Period)
	}
}

// recheckBlocker reads an on-demand sensor that is in the way, if it may have recovered or become as quick as it should be.
func (pr *Prober) recheckBlocker(s *prospect.Setting, sensor int32, o *prospect.Status) {
	state := &pr.store.Sensors[sensor]
	if o.Why == api.WhySilent && state.SilentSince != clock.Never || o.Why == api.WhyBadReading || o.Why == api.WhyTooSlow && s.HasSlowed(sensor) {
		pr.recheck(s.Now, sensor, 0)
	}
}

// recheck leaves at least that long since the last read, and waits for room on the line.
func (pr *Prober) recheck(now clock.Time, sensor int32, after time.Duration) {
	if pr.mayRenew(now, sensor) {
		pr.readAfter(now, sensor, after)
	}
}

func (pr *Prober) readAfter(now clock.Time, sensor int32, after time.Duration) {
	if pr.mayRead(now, sensor, after) {
		pr.probe(now, now, sensor)
	}
}

func (pr *Prober) mayRead(now clock.Time, sensor int32, after time.Duration) bool {
	if last := &pr.store.Probes[sensor]; last.Sent && now.Sub(last.SentAt) < after {
		return false
	}
	request := pr.store.Layout.RequestOf(sensor)
	if request == nil {
		return true
	}
	_, backlog := pr.Underway.Backlog(now, request.Line)
	return pr.Underway.HasRoom(request, backlog)
}
