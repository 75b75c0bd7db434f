package standing

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing/alarms"
)

const (
	// A server that returns needs catchUpFor to hear of the transitions that it missed.
	catchUpFor = 2 * time.Second
	// One that is no longer ready gives its counts for countsLast, since it may be the only one that can be scraped.
	countsLast   = 2 * time.Minute
	removalLasts = 10 * time.Minute
	forgetEvery  = 10 * time.Second
	// allKnowAfter is ample for one that has returned to ask about all its holds.
	allKnowAfter = 10 * time.Minute
)

// counting is how a scheduler keeps its book of alarms.
type counting struct {
	book *alarms.Book
	// It was last ready, and had caught up, at caughtUpAt.
	caughtUpAt, tellAt, forgetAt clock.Time
	// missedAt is when some server was last silent, or lacked the latest log.
	missedAt clock.Time
	// removed has the questions that this server has lately seen go.
	removed map[string]removal
	// logsAlarms is as of the last tick.
	logsAlarms bool
}

type removal struct {
	at       clock.Time
	revision uint64
}

func newCounting() counting {
	return counting{alarms.NewBook(), -clock.Never, -clock.Never, -clock.Never, -clock.Never, map[string]removal{}, false}
}

// countTransitions takes a result that is being shown. Only an agreed one changes a count, so a figure's never does.
func (b *Scheduler) countTransitions(e *entry, r *result) {
	if !e.isDecision() || b.lags {
		return
	}
	round := alarms.Round{Question: e.question.Name, Query: e.subject(), Asked: r.asked, Unlogged: !b.logsAlarms}
	b.hearOfRivals(e, r.Raised)
	b.book.Review(round, e.verdictsIn(r))
	for _, on := range r.On {
		b.book.Copy(max(b.tickedAt, r.askedBy), alarms.Alarm{Question: round.Question, Group: on.Name, Transitions: on.Number, Query: round.Query})
	}
	for group := range r.Runs {
		if e.holds(r, group) {
			b.book.Hold(round, group, b.numberOf(e, r, group))
		}
	}
	b.forgetRivals(e)
}

// verdictsIn tells what a result says of each alarm.
func (e *entry) verdictsIn(r *result) func(group string) alarms.Verdict {
	var ends map[string]bool
	return func(group string) alarms.Verdict {
		if r.Reply == nil || r.Reply.Unbounded() { // It does not say which groups there are.
			return alarms.Untold
		}
		if ends == nil {
			ends = map[string]bool{}
			for _, part := range e.parts(r) {
				ends[part.Value] = e.ends(r, part)
			}
		}
		switch ended, present := ends[group]; {
		case ended:
			return alarms.Ended
		case present || e.question.Each: // The next round judges a sensor that this one's server did not know to be on.
			return alarms.Present
		case r.Reply.Status != api.Answer && len(r.Reply.Groups) == 0:
			return alarms.Untold
		}
		return alarms.Absent
	}
}

// tendAlarms is a tick's part in them.
func (b *Scheduler) tendAlarms(now clock.Time, c Condition, work *Work) {
	if b.logsAlarms = c.LogsAlarms; !c.Ready {
		return
	}
	b.book.Serve(TickEvery)
	if len(c.Others) == 0 || now.Sub(b.readySince) >= catchUpFor || b.caughtUpAt >= now.Add(-countsLast) {
		b.caughtUpAt = now
	}
	if !c.Sure || slices.ContainsFunc(c.Others, func(server int) bool { return b.peers[server].isSilent(now) || !b.peers[server].last.Sure }) {
		b.missedAt = now
	}
	if now < b.tellAt {
		return
	}
	if c.Sure && b.revision >= b.awaited { // Another server may tell of an alarm just before its question reaches this one.
		b.book.EndUnlisted(now.Add(-grace), func(name string) bool { return b.byName[name] != nil && b.byName[name].isDecision() })
	}
	if work.Alarms = b.book.Untold(c.LogsAlarms, !c.Sure || b.lags); work.Alarms == nil && now >= b.forgetAt {
		b.forgetAt, work.Alarms = now.Add(forgetEvery), b.book.Forget(now.Sub(b.missedAt) > allKnowAfter)
		maps.DeleteFunc(b.removed, func(_ string, r removal) bool { return now.Sub(r.at) > removalLasts })
	}
	if b.tellAt = now.Add(postEvery); work.Alarms != nil {
		b.tellAt = now.Add(alarms.TellEvery)
	}
}

// HearAlarms takes another server's Work.Alarms.
func (b *Scheduler) HearAlarms(now clock.Time, told *alarms.Amendment) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.book.Hear(now, told)
}

// TellAlarms takes counts that the other servers are to be told, even if the log has them.
func (b *Scheduler) TellAlarms(now clock.Time, counted []alarms.Alarm) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.book.Tell(now, counted)
}

// AlarmReport is what monitoring is told.
type AlarmReport struct {
	// News is the alarms that are on, or have ended lately.
	News []alarms.Alarm
	// Ended is the alarms that ended before that, and Removed the questions that have gone lately.
	// They have no counts to show how old they are, so only a ready server gives them.
	Ended   []alarms.Alarm
	Removed []string
	// Editions has the questions of News that this server knows, by name.
	Editions map[string]Edition
}

// Edition is a question as one server has it. Of two that differ, the later has the greater Revision.
type Edition struct {
	*api.Standing
	Revision uint64
}

// Alarms leaves out the holds that may have ended while this server was out of touch.
func (b *Scheduler) Alarms(now clock.Time) AlarmReport {
	b.mu.Lock()
	defer b.mu.Unlock()
	heldSince := now.Add(-countsLast)
	if b.caughtUpAt >= heldSince {
		heldSince = -clock.Never
	}
	news, ended := b.book.Report(heldSince)
	report := AlarmReport{News: news, Editions: map[string]Edition{}}
	for _, alarm := range news {
		if e := b.byName[alarm.Question]; e != nil {
			report.Editions[alarm.Question] = Edition{&e.question, e.since}
		}
	}
	if b.caughtUpAt >= now.Add(-lostAfter) {
		report.Ended, report.Removed = ended, slices.Collect(maps.Keys(b.removed))
	}
	return report
}

// Unsaved signals that Save has something new.
func (b *Scheduler) Unsaved() <-chan struct{} { return b.book.Unsaved() }

// Raised counts the holds that have needed saving. Save has all those that were counted before it.
func (b *Scheduler) Raised() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.book.Raised()
}

// Save gives the alarms that the log lacks.
func (b *Scheduler) Save(wall time.Time) []alarms.Saved {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.book.Save(wall)
}

// Load takes what an earlier start saved.
func (b *Scheduler) Load(now clock.Time, wall time.Time, saved []alarms.Saved) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.book.Load(now, wall, saved)
}
