package iec104

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/inventory/source"
)

// mostRequests bounds what one reading may cost.
const mostRequests = 64

// state is how a reading stands. Those after open are its outcomes.
type state uint8

const (
	none state = iota
	open
	taken
	refused
	silent
	// sharedPoint is for a point that another master reads too, with nothing to tell their replies apart.
	sharedPoint
	// tooManyOwed is for an RTU whose debts can be neither ended nor outnumbered.
	tooManyOwed
)

// reading is one try for a subject's values. It takes one request, unless replies to others may still come.
type reading struct {
	state    state
	finished bool
	subject
	// from is the serial number of the first debt whose reply is new enough.
	from uint64
	// unchecked says that another master's reply may wait unseen, with its confirmation.
	unchecked bool
	// kept counts the latest data frames that belong to the reply in hand. confirmed says that one may have begun.
	// dataNumbered says that some of its data had our number, and strays that some had another's.
	kept                            int
	confirmed, dataNumbered, strays bool
	previous                        frame

	// numbers has that of each request so far.
	numbers []uint8
	// last is the latest request, and waiting says that nothing has answered it. unique says that no other debt had its number.
	last            frame
	lastSerial      uint64
	waiting, unique bool
	// overtaken says that another master's interrogation was confirmed while it was not.
	overtaken bool
	// acknowledges is how many of the books' Unacknowledged it has acknowledged, if it has arrived.
	acknowledges int
	// replied says that a reply has come. numbered says that one had the unique number of the latest request.
	replied, numbered bool
	// passedOver counts the debts that are lost, if that number is true.
	passedOver uint64

	attempts [markerKinds]attempt
	// marker is the kind that was sent last. marksFrom is the serial number of the first marker since the latest
	// request for the subject, and readsBefore that of the first read after it. marked says that one of those has ended.
	marker                 int
	marksFrom, readsBefore uint64
	marking, marked        bool
	// spare says to mark with a group that is not owed, since the usual one is. noSpare says that one was not served.
	spare, noSpare bool
	// groupAsked says that a group has been sent as a marker.
	groupAsked bool
}

// step is what the caller must do next.
type step uint8

const (
	// finish leaves the outcome in the reading's state.
	finish step = iota
	// send is for the reading's last request, once the books are saved.
	send
	// await ends with a call of hear or timedOut.
	await
	// listen ends with a call of listened. Frames are heard meanwhile.
	listen
	// rest is the exchange's own, before a request to an RTU that needs a pause.
	rest
)

func (a *account) begin(s subject, declared source.Habits, now time.Time) {
	a.declared, a.reading = declared, reading{state: open, subject: s, from: a.ledgerOf(s).Next}
	if a.Markers[groupMarker].Cut {
		a.reading.attempts[groupMarker] = ignored
	}
	a.forgetHabits(now)
	// Another master's confirmation may stand in for ours even if it has a number, and would then end the debts before ours.
	a.reading.unchecked = a.checksEach && (a.mayHideAReply() || a.Masters && a.Interrogations.Len() > 0)
	a.unsure = a.unsure || a.reading.unchecked && a.Markers[groupMarker].Served
}

// interrogates reports whether the latest request is an interrogation for values.
func (r *reading) interrogates() bool { return !r.byRead && r.last.subject == r.subject }

// mayBeginWith reports whether the reply to the latest request could begin with f.
func (r *reading) mayBeginWith(f frame) bool {
	return r.waiting && f.subject == r.last.subject && (f.role == confirmation || f.byRead && f.role == data)
}

// next tries the ways out of doubt from the best to the worst: a group as a marker, the reply's number,
// the whole station as a marker, and asking once more than the RTU may owe.
func (a *account) next() step {
	r := &a.reading
	switch inDoubt := a.unsure || a.owed(r.subject) > 0 || a.isShared(r.subject); {
	case r.state != open:
		return a.finish(r.state)
	case r.waiting:
		return await
	case len(r.numbers) == mostRequests:
		return a.finish(tooManyOwed)
	case r.unchecked && a.Markers[groupMarker].Answered && a.mayMark(groupMarker):
		return a.mark(groupMarker, a.markerGroup())
	case !inDoubt || r.marked:
	case a.mayMark(groupMarker):
		return a.mark(groupMarker, a.markerGroup())
	case !r.replied || a.Markers[groupMarker].Served || r.last == frame{subject: r.subject, number: filler}:
	case a.unsure || r.numbered && !a.misnumbers() && !a.listenedLast:
		return listen
	case r.subject != wholeStation && a.mayMark(stationMarker):
		return a.mark(stationMarker, wholeStation)
	case a.beyondCounting() && r.last.number != 0:
		return a.finish(tooManyOwed)
	}
	r.marked = false
	return a.request(r.subject)
}

func (a *account) beyondCounting() bool { return a.owed(a.reading.subject) >= mostRequests-markerKinds }

func (a *account) finish(outcome state) step {
	r := &a.reading
	if !r.finished && outcome == taken {
		a.numbers.tried(r.subject, afterValue)
	} else if !r.finished {
		a.numbers.tried(r.subject, afterFailure)
	}
	if outcome == tooManyOwed { // The RTU's own address may be the filler.
		a.numbers.cameBack(filler)
	}
	a.Markers[groupMarker].Cut = false
	r.state, r.finished, r.waiting, a.listenedLast = outcome, true, false, false
	return finish
}

func (a *account) numberFor(s subject) uint8 {
	switch r, echoing := &a.reading, a.Echoes.nextRequest(); {
	case !echoing && !a.isShared(r.subject) && a.numbers.isPlain(r.subject) && (!r.replied || !a.beyondCounting()):
		return 0
	case !r.replied && a.owed(s) >= lateKept:
		return filler
	}
	return a.numbers.next(func(n uint8) bool { return a.lists(frame{subject: s, number: n}) })
}

func (a *account) request(s subject) step {
	r := &a.reading
	a.trimUnconfirmed(s)
	r.confirmed = r.confirmed && a.owed(r.subject) > 0 // With nothing owed, it was another master's or is over.
	r.last = frame{subject: s, number: a.numberFor(s)}
	a.noteLatest(s)
	r.numbers = append(slices.Clip(r.numbers), r.last.number)
	r.waiting, r.unique, r.numbered, r.dataNumbered = true, !a.lists(r.last), false, false
	r.overtaken, r.acknowledges = false, a.Unacknowledged
	if r.lastSerial = a.ledgerOf(s).Owe(r.last.debt()); !s.byRead {
		a.unconfirmed.Owe(debt{What: s.what})
	}
	if r.unchecked && s == r.subject { // No marker has helped, so the first reply is passed over.
		r.from, r.unchecked = r.lastSerial+1, false
	}
	return send
}

// replied is for the end of a reply about the reading's subject, also after the reading.
func (a *account) replied(isNew, hasNumber bool, now time.Time) {
	r := &a.reading
	if hasNumber && r.unique {
		if r.numbered {
			a.MisnumberedAt = now
		}
		r.numbered, r.passedOver = true, a.owedUpTo(r.last)
	}
	r.passedOver = min(r.passedOver, a.owed(r.subject))
	if r.state != open {
		return
	}
	if a.unsure && r.last.subject == r.subject { // A repeated reply may have ended the debt of a request that is behind the marker.
		r.marking = false
	}
	r.replied, r.waiting, a.silences = true, r.waiting && (r.last.subject != r.subject || r.overtaken), 0
	for kind := range r.attempts {
		r.attempts[kind] = a.Markers[kind].passedOver(r.attempts[kind])
	}
	if isNew {
		r.state = taken
	}
	if isNew && !a.lists(r.last) {
		a.Unacknowledged -= r.acknowledges
	}
}

func (a *account) refused() {
	r := &a.reading
	r.waiting, a.silences = false, 0
	if r.last.subject != r.subject {
		a.Markers[r.marker].Answered = true
		// A refusal may overtake data, but not a confirmation that was given before it.
		r.unchecked = r.unchecked && a.unconfirmed.Count(r.last.fits) > 0
		r.markerMissed(unserved)
		return
	}
	r.state = refused
}

// timedOut gives up waiting for the latest request, which stays owed.
func (a *account) timedOut() {
	r := &a.reading
	r.waiting, a.numbers.late = false, remember(a.numbers.late, r.last.number, lateKept)
	// Markers alone go to an RTU that has fallen silent, since each request for values could leave a debt for good.
	if r.last.subject != r.subject && (!a.probing() || rarely(a.silences)) {
		r.markerMissed(ignored)
		return
	}
	r.state, a.silences = silent, a.silences+1
}

// listened is for an RTU that serves no group. What no ledger lists is taken to have come by now, and a gateway that misnumbers
// has had the time to show it. If it has not, the number of the last reply ends the debts up to its request.
func (a *account) listened() {
	r := &a.reading
	for ; r.numbered && !a.misnumbers() && r.passedOver > 0; r.passedOver-- {
		a.ledgerOf(r.subject).Settle(r.fits)
		a.running = subject{}
	}
	a.unsure, a.listenedLast, r.replied = false, r.numbered, false
}
