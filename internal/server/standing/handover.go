package standing

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// A server's witnesses are its peers or, while it has none, those of its node. Where one set ends before the next begins, there is a gap.
// A field process that told its time both before and after the gap bounds what the clock lost in it.
// Until one has, no result is traded or counted on from. If none does, all that the server holds may be of any age.

const (
	// fieldWait is how long the field gets to close a gap.
	fieldWait = time.Second
	// A reading from over oldestReading before a gap is not used, since any stop of the process's own clock since then would hide ours.
	// An idle process speaks three times in that.
	oldestReading = 10 * time.Second
)

// Clocks is what a server's node knows of its clock.
type Clocks struct {
	// Watch is that of the node's own witnesses.
	Watch clock.Watch
	// Field is the last round trips with some field processes.
	Field []clock.Reading
}

type handover struct {
	// covered is how far witnesses have spanned all that this server holds.
	covered clock.Instant
	// watch is the node's last.
	watch clock.Watch
	field map[uint64]*fieldClock
	// gap is nil unless the present witnesses began after covered.
	gap *gap
}

type gap struct {
	end, askedAt clock.Time
	// amongStrangers says that its peers are all new. It then shows nothing, and only another machine can close the gap.
	amongStrangers bool
	// finished is the rounds that wait for it to close.
	finished []func()
}

// fieldClock is three round trips with one process. If it is anchored, before had ended by the time that is covered. next will take its place.
type fieldClock struct {
	before, next, last clock.Trip
	anchored, local    bool
}

func (f *fieldClock) spokeBefore(t clock.Time, within time.Duration) bool {
	return f.anchored && f.before.Back <= t && t.Sub(f.before.Back) <= within
}

// NeedsCheck reports whether the node should check the clock before a round is finished, which would otherwise open a gap.
func (b *Scheduler) NeedsCheck(r Round, reply *api.Reply) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return r.saysYes(reply) && b.isUnchecked(r)
}

// isUnchecked is rare, since a lone server checks its clock before any reply that is not about its own machine's stations alone.
// If it has no witness at all, only those can say yes, and the promises leave that machine's stops unseen.
func (b *Scheduler) isUnchecked(r Round) bool {
	return b.gap == nil && len(b.servers) == 1 && !b.watch.Vacant && b.covered.At < r.asked
}

// Spans reports whether a lone server has allowed for every stop of its clock before a time that its witnesses can tell of.
func (b *Scheduler) Spans(t clock.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.gap == nil && (b.watch.Vacant || b.watch.Until.At >= t)
}

// NeedsField reports whether a gap that began soon would end every run, for lack of a recent reading.
func (b *Scheduler) NeedsField() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range b.field {
		if f.spokeBefore(b.covered.At, oldestReading/2) {
			return false
		}
	}
	return len(b.entries) > 0
}

// NoteClocks must come before each Tick and Finish.
// It fetches under the scheduler's lock, so that a slow caller cannot bring back older news.
func (b *Scheduler) NoteClocks(latest func() (clock.Time, Clocks)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, c := latest()
	b.noteField(c.Field)
	if b.witnesses.Vacant() {
		b.followNode(now, c.Watch)
	}
	b.watch = c.Watch
	b.tryGap(now)
}

func (b *Scheduler) followNode(now clock.Time, w clock.Watch) {
	if lost := w.Lost - b.watch.Lost; lost > ignoredStop {
		b.allowFor(clock.Loss{At: now + 1, Most: lost}) // That is later than every round under way.
	}
	if w.Since > b.covered.At {
		b.beginWatch(w.Since)
	}
	b.cover(w.Until)
}

func (h *handover) noteField(readings []clock.Reading) {
	maps.DeleteFunc(h.field, func(process uint64, _ *fieldClock) bool {
		return !slices.ContainsFunc(readings, func(r clock.Reading) bool { return r.Process == process })
	})
	for _, r := range readings {
		if f := h.field[r.Process]; f != nil {
			f.last = r.Trip
		} else if r.Process != 0 {
			h.field[r.Process] = &fieldClock{next: r.Trip, last: r.Trip, local: r.Local}
		}
	}
}

// cover takes the word of the present witnesses, unless a gap lies before them.
func (h *handover) cover(until clock.Instant) {
	if h.gap != nil || until.At < h.covered.At {
		return
	}
	h.covered = until
	for _, f := range h.field {
		if f.last.Back <= until.At {
			f.next = f.last
		}
		if f.next.Back <= until.At {
			f.before, f.next, f.anchored = f.next, f.last, true
		}
	}
}

// beginWatch notes that the present witnesses span nothing before a time.
func (b *Scheduler) beginWatch(since clock.Time) {
	if b.gap != nil || slices.ContainsFunc(b.entries, func(e *entry) bool { return e.latest != nil || e.begun && b.sharedAt > -clock.Never }) {
		b.openGap(since)
	} else {
		b.covered = clock.Instant{At: since}
	}
}

func (h *handover) openGap(end clock.Time) {
	if h.widenGap(end); h.gap == nil {
		h.gap = &gap{end: end, askedAt: -clock.Never}
	}
}

func (h *handover) widenGap(end clock.Time) {
	if h.gap != nil && end > h.gap.end {
		h.gap.end, h.gap.askedAt = end, -clock.Never
	}
}

// mustWait reports whether a reply would carry a run over a time that no witness has spanned.
func (b *Scheduler) mustWait(r Round, reply *api.Reply) bool {
	if !r.saysYes(reply) {
		return false
	}
	if b.isUnchecked(r) {
		b.beginWatch(r.asked)
	}
	return b.gap != nil
}

// tryGap closes the gap, if the field has spanned it or no longer can.
func (b *Scheduler) tryGap(now clock.Time) {
	if b.gap == nil {
		return
	}
	most, until, hope := time.Duration(-1), now, false
	for _, f := range b.field {
		if !f.spokeBefore(b.covered.At, oldestReading) || f.local && b.gap.amongStrangers {
			continue
		}
		if f.last.Sent < b.gap.end {
			hope = true
		} else if lost := f.last.LostSince(f.before); lost >= 0 {
			most, until = max(most, lost), min(until, f.last.Sent)
		}
	}
	if most >= 0 {
		b.closeGap(now, until, most+b.covered.Hidden)
	} else if !hope || now.Sub(b.gap.end) > fieldWait {
		b.closeGap(now, now, clock.AnyLoss)
	}
}

func (b *Scheduler) closeGap(now, until clock.Time, lost time.Duration) {
	if lost > ignoredStop {
		b.allowFor(clock.Loss{At: now + 1, Most: min(lost, clock.AnyLoss)})
	}
	if lost > grace {
		b.endUnagreedRuns()
	}
	b.endGap(until)
	b.postEverything()
}

// endUnagreedRuns is for rounds that were asked after a stop, and counted on before the gap was known.
func (b *Scheduler) endUnagreedRuns() {
	for _, e := range b.entries {
		if e.latest != nil && !e.latest.Agreed {
			ended := *e.latest
			ended.Runs, ended.Clear = maps.Clone(ended.Runs), 0
			for group, run := range ended.Runs {
				ended.Runs[group] = min(run, -ended.Window)
			}
			e.latest = &ended
		}
	}
}

func (h *handover) endGap(covered clock.Time) {
	if ended := h.gap; ended != nil {
		h.gap = nil
		h.cover(clock.Instant{At: covered})
		for _, finish := range ended.finished {
			finish()
		}
	}
}

// asksField reports whether to ask the field for its time now.
func (h *handover) asksField(now clock.Time) bool {
	if h.gap == nil || now.Sub(h.gap.askedAt) < postEvery {
		return false
	}
	h.gap.askedAt = now
	return true
}
