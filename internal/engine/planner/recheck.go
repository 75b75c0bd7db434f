package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/budget"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// An on-demand sensor tells nobody that it has left its limits, or that it is back. So one whose limit enters a reply is read,
// unless it has given a value within recheckEvery, and since the query's floor.

const (
	recheckEvery = evidence.RecheckEvery
	// A lane looks for sensors to recheck once in surveyEvery, or in heldSurveyEvery while its queries wait for them.
	surveyEvery, heldSurveyEvery = time.Second, 10 * time.Millisecond
	// A read that no verdict or extreme hangs on leaves a client keptSeconds of its budget for its plans.
	keptSeconds = 5
)

// survey is the last look at a question's on-demand sensors.
type survey struct {
	// first is when the first was made.
	first, next clock.Time
	made        bool
	// unread says that limits would stand in for a sensor whose read is on its way.
	unread bool
	// account is the budget that it had to keep to, and so may have left sensors unread.
	account *budget.Account
}

// reliance is how far a reply may rest on a sensor's limits.
type reliance uint8

const (
	notAtAll reliance = iota
	slightly
	decisively
)

// readEnough is heardEnough for on-demand sensors. It also has those read that stand at a limit or are silent.
func (pr *Prober) readEnough(now clock.Time, l *lane, w *waiter) bool {
	s := &l.survey
	switch {
	case l.floored:
		s = &w.survey
	case w.settledByLimits():
		s = &l.settledSurvey
	case w.decides():
		s = &l.decidingSurvey
	}
	if !s.made {
		s.first = now
	}
	if !s.made || now >= s.next || s.account != nil && s.account != w.account {
		*s = survey{first: s.first, next: now.Add(surveyEvery), made: true, account: w.account}
		var wanted []wantedRead
		for _, set := range l.layouts {
			for i := 0; i < len(set.parts) && set.onDemand; i++ {
				s.unread = pr.surveyPart(now, l, w, set, &set.parts[i], &wanted) || s.unread
			}
		}
		// A budget or a line that cannot bear all the reads must not always leave out the same.
		slices.SortStableFunc(wanted, func(a, b wantedRead) int { return cmp.Compare(pr.lastAsked(a.sensor), pr.lastAsked(b.sensor)) })
		for _, read := range wanted {
			denied := pr.readFor(now, w, read.sensor)
			s.unread = s.unread || read.awaited && !denied
		}
		l.blocked = false
		if s.unread = s.unread || w.claim.Outcome() == budget.Pending; s.unread {
			s.next = now.Add(heldSurveyEvery)
		}
	}
	// A query with a floor has used some of its deadline in waiting for new samples. If limits settle it, its round needs no probes.
	forRound := w.deadline() / 2
	if l.floored && w.settledByLimits() {
		forRound = w.ReplyBy.Sub(s.first) / 4
	} else if l.floored {
		forRound = w.ReplyBy.Sub(s.first) / 2
	}
	if !s.unread || w.ReplyBy.Sub(now) < forRound {
		return true
	}
	w.notBefore = now
	return false
}

type wantedRead struct {
	sensor  int32
	awaited bool
}

func (pr *Prober) lastAsked(sensor int32) clock.Time {
	if last := pr.store.Probe(sensor); last.Sent {
		return last.SentAt
	}
	return -clock.Never
}

// surveyPart adds the sensors that must be read to wanted, and reads those that matter less if the budget has plenty.
func (pr *Prober) surveyPart(now clock.Time, l *lane, w *waiter, set *layout, part *part, wanted *[]wantedRead) (unread bool) {
	sampleGroup := pr.store.SampleGroup(part.sampleGroup)
	if sampleGroup.Kind == wire.Periodic || pr.store.Lost(now, part.station) {
		return false
	}
	view, settled := pr.store.View(part.sampleGroup, evidence.Instant{At: now}), w.settledByLimits()
	for _, sensor := range set.members[part.first:part.end] {
		state, last := pr.store.Sensor(sensor), pr.store.Probe(sensor)
		if silentFor := now.Sub(state.SilentSince); state.SilentSince != clock.Never {
			if pr.recheck(now, sensor, retryAfter(silentFor)); state.GivenUp(now) {
				continue
			}
		}
		have, _, sample := view.Dated(sensor)
		age, lasts, valueless := pr.store.UncheckedFor(sensor, now), recheckEvery, gaveNoValue(state)
		// A when-asked read that has lapsed has still checked its limits, unless the sensor must be heard anew.
		lapsed := pr.store.WhenAsked(sensor) && state.Heard
		// While a question keeps being asked, its reads are renewed without holding it up.
		overdue := sample == evidence.NoSample && !lapsed || age >= recheckEvery+evidence.Overdue
		if badFor := l.badFor(now, sensor, valueless); valueless {
			lasts = retryAfter(badFor)
		}
		tooOld := !measuredSince(&view, sensor, w.floor)
		if tooOld {
			have, overdue, lasts = state.Limits, true, 0
			// A read that was asked for late enough may still be dated before the floor. It is repeated at growing gaps.
			if late := last.SentAt.Sub(w.floor) - sampleGroup.Period; late >= 0 {
				lasts = max(late/2, sampleGroup.Period/4)
			}
		}
		if state.OutOfService || !overdue && age < lasts {
			continue
		}
		relied := decisively
		if !settled {
			relied = l.relianceOn(w, sensor, have, state.Limits)
		}
		if relied == notAtAll {
			continue
		}
		if !view.Known && pr.store.WhenAsked(sensor) {
			pr.askTime(now, w, part)
			unread = true
			continue
		}
		due := !last.Sent || now.Sub(last.SentAt) > lasts
		awaited := relied == decisively && overdue
		if due && (relied == decisively || valueless && l.blocked) {
			*wanted = append(*wanted, wantedRead{sensor, awaited})
		} else if due && w.account.AffordsCheck(now, pr.store.CostOf(sensor), keptSeconds*w.Budget) {
			pr.readFor(now, w, sensor)
		}
		unread = unread || awaited && (tooOld && !due || last.InFlight && now.Sub(last.SentAt) < evidence.Overdue)
	}
	return unread
}

// relianceOn is for a sensor that is known only to lie in an interval.
func (l *lane) relianceOn(w *waiter, sensor int32, have, limits interval.Interval) reliance {
	term, atLimits := l.Term(sensor, have), l.Term(sensor, limits)
	switch {
	case atLimits.Width() == 0:
		return decisively
	case l.Question.Aggregate == query.Count && term != atLimits && term == l.Term(sensor, pastLimits(have, limits)),
		term.Lo > atLimits.Lo && term.Hi < atLimits.Hi:
		return notAtAll
	case l.Extreme && !l.Ranked && term.Lo > atLimits.Lo:
		return slightly // A min rests on an upper limit only if no other sensor is lower.
	case l.Extreme || w.decides():
		return decisively
	}
	return slightly
}

// pastLimits opens each end of an interval that only a limit holds.
func pastLimits(have, limits interval.Interval) interval.Interval {
	if have.Lo <= limits.Lo {
		have.Lo = -math.MaxFloat64
	}
	if have.Hi >= limits.Hi {
		have.Hi = math.MaxFloat64
	}
	return have
}

// retryAfter is the gap between the reads of a sensor that has been failing for a time.
func retryAfter(failing time.Duration) time.Duration { return min(failing/2, recheckEvery) }

// gaveNoValue reports whether a sensor's latest reading was bad, and so tested no limit.
func gaveNoValue(state *evidence.Sensor) bool { return state.Bad && !state.ReadOutside() }

// measuredSince is true if the floor is Never.
func measuredSince(view *evidence.View, sensor int32, floor clock.Time) bool {
	if floor == clock.Never {
		return true
	}
	from := view.MeasuredFrom(sensor)
	return from != clock.Never && from >= floor
}

// badFor notes whether a sensor reads badly, and returns for how long the lane has seen it do so.
func (l *lane) badFor(now clock.Time, sensor int32, bad bool) time.Duration {
	since, was := l.badSince[sensor]
	switch {
	case !bad:
		delete(l.badSince, sensor)
	case was:
		return now.Sub(since)
	case l.badSince == nil:
		l.badSince = map[int32]clock.Time{sensor: now}
	default:
		l.badSince[sensor] = now
	}
	return 0
}

// readFor counts a read as the query's own, since its round will find it under way and ask for no other.
func (pr *Prober) readFor(now clock.Time, w *waiter, sensor int32) (denied bool) {
	before, cost := pr.sent, pr.store.CostOf(sensor)
	atOnce := w.floor != clock.Never && !pr.store.Probe(sensor).InFlight
	if !atOnce && !pr.mayRenew(now, sensor) || !pr.mayRead(now, sensor, 0) {
		return false
	}
	reserved := w.floor == clock.Never && w.account.PayFromReserve(now, cost)
	if !reserved {
		if outcome := w.pay(now, cost); outcome != budget.Granted {
			return outcome == budget.Denied
		}
	}
	if pr.probe(now, now, sensor); pr.sent != before {
		w.probed, w.cost, w.readFirst = w.probed+1, w.cost+cost, append(w.readFirst, pr.store.Layout.ProbedAs(sensor))
	} else if reserved {
		w.account.RefundReserve(cost)
	} else {
		w.claim.Refund(cost)
	}
	return false
}

// Recheck reads a silent on-demand sensor that nobody may be asking about.
func (pr *Prober) Recheck(now clock.Time, sensor int32) { pr.recheck(now, sensor, recheckEvery) }

// ReadEachPeriod keeps up with an on-demand sensor whose rate or limits cannot be trusted.
func (pr *Prober) ReadEachPeriod(now clock.Time, sensor int32) {
	silentAt, _ := pr.store.SilentAt(pr.store.StationOf(sensor))
	switch sampleGroup := pr.store.SampleGroup(pr.store.Sensor(sensor).SampleGroup); {
	case sampleGroup.Kind == wire.Periodic || now >= silentAt || pr.store.WhenAsked(sensor):
	case pr.store.Probe(sensor).InFlight || 4*pr.store.Sensor(sensor).Lag > sampleGroup.Period:
		pr.recheck(now, sensor, sampleGroup.Period) // One that is slow or failing must not keep its line from the others.
	default:
		pr.readAfter(now, sensor, sampleGroup.Period)
	}
}

// recheckBlocker reads an on-demand sensor that is in the way, if it may have recovered or become as quick as it should be.
func (pr *Prober) recheckBlocker(s *prospect.Setting, sensor int32, o *prospect.Status) {
	state := pr.store.Sensor(sensor)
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
	if last := pr.store.Probe(sensor); last.Sent && now.Sub(last.SentAt) < after {
		return false
	}
	request := pr.store.Layout.RequestOf(sensor)
	if request == nil {
		return true
	}
	if _, free := pr.periodOf(now, sensor); free > now {
		return false
	}
	_, backlog := pr.Underway.Backlog(now, request.Line)
	return pr.Underway.HasRoom(request, backlog)
}
