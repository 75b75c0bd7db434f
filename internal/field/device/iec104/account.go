package iec104

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/ledger"
	"halden.example/bracket/internal/model/inventory/source"
)

const (
	// sharedFor is how long after another master's read of a point it is taken to go on reading it.
	sharedFor     = 10 * time.Minute
	misnumbersFor = 24 * time.Hour
)

// books is what is handed on about an RTU, to the next process that reads it.
type books struct {
	// A read's reply may overtake an interrogation's, so each has its ledger.
	// Interrogations also has those of other masters, from their confirmations.
	Interrogations, Reads ledger.Ledger[debt]
	Markers               [markerKinds]marker
	Echoes                echoes
	// MisnumberedAt is when two replies last had the number of one request, which shows a gateway that gives each frame the latest.
	MisnumberedAt time.Time `json:",omitzero"`
	// Unacknowledged counts the markers' replies that have come, and that a new connection may bring again.
	Unacknowledged int `json:",omitempty"`
	// Masters says that another master's request has been seen. Shared has when one last read each point.
	Masters bool                 `json:",omitempty"`
	Shared  map[uint32]time.Time `json:",omitempty"`
}

// account decides which of one RTU's replies may be taken, and what to ask it next. It does no I/O.
//
// A reply names its points, so the only doubt is how old it is. The ledger puts it down to the earliest request
// that it fits, and it is taken if that request was made for the reading in hand.
type account struct {
	books
	declared source.Habits
	// unconfirmed has our interrogations on this connection that await their confirmation.
	unconfirmed ledger.Ledger[debt]
	// latest has the subjects of our latest requests, the newest first.
	latest [4]subject
	// running is the subject of ours that was confirmed last, until a termination.
	running subject
	// sending is the subject of the latest interrogated data, until a termination.
	sending subject
	// unsure says that replies may come which no ledger lists. An RTU repeats unacknowledged frames on a new connection,
	// and another master may have asked while nobody listened.
	unsure bool
	// repeatable counts those of Unacknowledged that may still come. It is set at the connection's first frame, which heard notes.
	repeatable int
	heard      bool
	// silences counts the readings in a row that have ended for want of a reply.
	silences uint64
	// listenedLast says that the last reading ended by listening after a numbered reply, so that the next should not.
	listenedLast bool
	// checksEach says that the line has time for a marker before each interrogation, or else for a second one.
	checksEach bool
	numbers    numbers
	reading    reading
}

func newAccount(firstNumber uint8) *account {
	return &account{unsure: true, numbers: numbers{last: firstNumber, trials: map[subject]trial{}}}
}

// missedFrames is for a new connection, or any other gap in listening.
func (a *account) missedFrames() {
	a.unsure, a.unconfirmed, a.running, a.reading = true, ledger.Ledger[debt]{}, subject{}, reading{}
	a.heard, a.sending = false, subject{}
}

func (b *books) ledgerOf(s subject) *ledger.Ledger[debt] {
	if s.byRead {
		return &b.Reads
	}
	return &b.Interrogations
}

func (b *books) owed(s subject) uint64 { return b.ledgerOf(s).Count(s.fits) }

// owedUpTo counts the debts for a request's subject that are no later than its own.
func (b *books) owedUpTo(request frame) uint64 {
	later := b.ledgerOf(request.subject).Clone()
	for listed := true; listed; {
		_, listed = later.Settle(func(d debt) bool { return d == request.debt() })
	}
	return b.owed(request.subject) - later.Count(request.fits)
}

func (b *books) mostOwed() uint64 { return max(b.Interrogations.Len(), b.Reads.Len()) }

func (b *books) lists(f frame) bool {
	return b.ledgerOf(f.subject).Count(func(d debt) bool { return d == f.debt() }) > 0
}

func (b *books) isShared(s subject) bool {
	_, shared := b.Shared[s.what]
	return s.byRead && shared
}

func (b *books) misnumbers() bool { return !b.MisnumberedAt.IsZero() }

// forgetHabits ends no debt. It lets a point be read again once another master or a gateway has gone.
func (b *books) forgetHabits(now time.Time) {
	maps.DeleteFunc(b.Shared, func(_ uint32, at time.Time) bool { return now.Sub(at).Abs() > sharedFor })
	if now.Sub(b.MisnumberedAt).Abs() > misnumbersFor {
		b.MisnumberedAt = time.Time{}
	}
}

// hear takes each frame from the RTU, in order, also between readings. It reports whether f is data to keep for the reading.
// crossed is how many of our latest requests had yet to reach the RTU when f left it.
func (a *account) hear(f frame, crossed uint64, now time.Time) (keep bool) {
	if !a.heard {
		a.heard, a.repeatable = true, a.Unacknowledged
	}
	f, known := a.relabel(f)
	if !known {
		a.markerMayHaveEnded()
		return false
	}
	r := &a.reading
	latest := f.number != 0 && f.subject == r.last.subject && f.number == r.last.number
	stray, foreign := a.judgeNumber(f, latest)
	a.trimUnconfirmed(f.subject)
	switch {
	case f.role == confirmation && a.precedesAll(f, crossed, a.unconfirmed.Count(f.fits)):
		a.confirmAnothers(f)
	case f.role == confirmation:
		a.confirm(f, latest, foreign)
	case f.role == refusal:
		a.refuse(f, foreign)
	case f.role == termination:
		a.terminate(f, latest, now)
	case f.byRead:
		keep = a.answerRead(f, latest, stray, foreign || a.precedesAll(f, crossed, a.owed(f.subject)), now)
	default:
		keep = a.gather(f, latest, stray)
	}
	if (f.role == termination || f.byRead) && f.number != filler {
		a.numbers.cameBack(f.number)
	}
	if r.previous = f; keep {
		r.kept++
	}
	return keep
}

// relabel allows for a gateway that terminates every group as the whole station, until one has shown that it does not.
// Such a termination goes by the data before it. One that may be a marker's ends no debt, since it may as well be another master's.
func (a *account) relabel(f frame) (_ frame, known bool) {
	sending := a.sending
	switch {
	case f.role == data && !f.byRead:
		a.sending = f.subject
	case f.role == termination:
		a.sending = subject{}
	}
	switch {
	case f.role != termination || f.subject != wholeStation || a.Markers[groupMarker].Served:
		return f, true
	case sending == subject{}:
		ofGroup := func(d debt) bool { return !wholeStation.fits(d) }
		return f, a.Interrogations.Count(ofGroup) <= a.unconfirmed.Count(ofGroup)
	}
	f.subject = sending
	return f, !f.isMarkerGroup() || sending == a.reading.subject
}

// judgeNumber learns from a frame's number. That alone never shows the frame to be new. But it can show that
// it is stray, or not for this reading, and even that it is foreign, or for no listed request.
func (a *account) judgeNumber(f frame, latest bool) (stray, foreign bool) {
	r, e := &a.reading, a.Echoes.of(f)
	if f.number != r.last.number {
		a.numbers.others = remember(a.numbers.others, f.number, othersKept)
	}
	stray = e.Left > 0 && f.number != e.Last && !slices.Contains(r.numbers, f.number)
	foreign = stray && f.number != a.numbers.last && !a.lists(f)
	if (latest || a.numbers.isLate(f.number) && a.lists(f)) && (f.role == confirmation || f.role == data) {
		*e = echo{Left: echoesFor, Last: f.number}
	} else if foreign && r.waiting && f.subject == r.last.subject && f.role != termination {
		e.Missed = true
	}
	return stray, foreign
}

// trimUnconfirmed stops awaiting the confirmations of debts that have ended.
func (a *account) trimUnconfirmed(s subject) {
	for !s.byRead && a.unconfirmed.Count(s.fits) > a.owed(s) {
		a.unconfirmed.Settle(s.fits)
	}
}

func (a *account) confirm(f frame, latest, foreign bool) {
	r := &a.reading
	if twice := latest && r.unique && f == r.previous; twice || foreign && a.declared.Restarts {
		return
	}
	// Another's may stand in for ours, since the two debts are alike. Ours then lists the second.
	_, ours := a.unconfirmed.Settle(f.fits)
	if f.subject == r.last.subject && (ours || latest) {
		r.overtaken = foreign
	}
	switch {
	case ours && a.declared.Restarts && a.running == f.subject && a.owed(f.subject) > 1+a.unconfirmed.Count(f.fits):
		a.Interrogations.Settle(f.fits)
	case ours:
		a.running = f.subject
	case !a.declared.Restarts:
		serial := a.Interrogations.Owe(f.debt())
		if a.Masters = true; latest && f.subject == r.subject { // The confirmation that was taken for ours was another's.
			r.from, r.kept = serial, 0
		}
		a.listUnconfirmedAgain()
	}
	switch {
	case f.subject != r.subject:
	case !latest && a.numbers.isLate(f.number): // A reply that seemed lost has come out of turn.
		r.confirmed, r.kept = false, 0
	case !foreign:
		r.confirmed = true
	}
}

// listUnconfirmedAgain puts our unconfirmed requests behind one that has just been confirmed, whose termination will end
// their first debts. Some may be old, so none of them counts for the reading any more.
func (a *account) listUnconfirmedAgain() {
	for _, run := range a.unconfirmed.Runs {
		again := debt{}
		if len(run.Kinds) == 1 {
			again = run.Kinds[0].Request
		}
		a.Interrogations.OweMany(again, run.Count)
		r := &a.reading
		if r.marksFrom = a.Interrogations.Next; !r.byRead {
			r.from = a.Interrogations.Next
		}
	}
}

// isNew reports whether a reply that is put down to that debt was asked for in this reading.
func (a *account) isNew(s subject, serial uint64, listed bool) bool {
	r := &a.reading
	return r.state == open && s == r.subject && listed && serial >= r.from && !a.unsure && (s.byRead || r.confirmed)
}

func (a *account) gather(f frame, latest, stray bool) (keep bool) {
	r := &a.reading
	r.dataNumbered = r.dataNumbered || latest
	serial, listed := a.Interrogations.Find(f.fits)
	if keep = a.isNew(f.subject, serial, listed); keep && stray {
		r.strays = true
		return false
	}
	return keep
}

func (a *account) terminate(f frame, latest bool, now time.Time) {
	r := &a.reading
	if f.isMarkerGroup() && r.previous.role == refusal && r.previous.subject == f.subject && a.owed(f.subject) == 0 {
		return // Some RTUs also end what they have refused.
	}
	if owed := a.owed(f.subject); owed <= a.unconfirmed.Count(f.fits) && (owed > 0 || a.declared.Restarts) { // Ours are all still to begin.
		return
	}
	serial, listed := a.settleInterrogation(f.subject)
	a.unsure = a.unsure || !listed
	if f.subject == r.subject {
		a.replied(a.isNew(f.subject, serial, listed) && (!r.strays || latest && r.kept > 0), latest || r.dataNumbered, now)
	} else {
		a.markerEnded(f.subject, serial, listed)
	}
	if r.dataNumbered, r.strays = false, false; r.state != taken {
		r.kept = 0
	}
}

// settleInterrogation allows for a repeated reply, which is out of order. It must neither pass for a marker's, nor end a marker's debt.
func (a *account) settleInterrogation(s subject) (serial uint64, listed bool) {
	if a.running = (subject{}); !a.unsure {
		return a.Interrogations.Settle(s.fits)
	}
	if s.isMarkerGroup() && s != a.reading.subject {
		if a.repeatable == 0 {
			return a.Interrogations.Settle(s.fits)
		}
		a.repeatable--
		return 0, false
	}
	before := a.Interrogations.Clone()
	serial, listed = a.Interrogations.Settle(s.fits)
	end := before.Oldest()
	for _, run := range before.Runs {
		if end += run.Count; end <= a.Interrogations.Oldest() {
			a.listMarkersAgain(run, s)
		}
	}
	if a.Interrogations.Next > before.Next && a.Markers[groupMarker].Served { // The debt that it paid was behind those markers.
		a.Interrogations.Owe(debt{What: s.what})
	}
	return serial, listed
}

// listMarkersAgain is for each run that a reply about s has passed, in order. In any other, one marker's reply would end a later one's debt.
func (a *account) listMarkersAgain(run ledger.Run[debt], s subject) {
	var again ledger.Run[debt]
	for _, kind := range run.Kinds {
		if passed := (subject{what: kind.Request.What}); passed.isMarkerGroup() && passed != s {
			kind.Request.Number = 0
			again.Count, again.Kinds = min(run.Count, again.Count+kind.Most), append(again.Kinds, kind)
		}
	}
	if l := &a.Interrogations; again.Count > 0 {
		l.Runs, l.Next = append(l.Runs, again), l.Next+again.Count
		a.reading.marksFrom = l.Next
	}
}

func (a *account) answerRead(f frame, latest, stray, foreign bool, now time.Time) (keep bool) {
	var serial uint64
	listed, numbered := false, f.number != 0 && a.lists(f)
	if !foreign {
		serial, listed = a.Reads.Settle(f.fits)
	}
	if !listed && !a.unsure && !a.numbers.isLate(f.number) {
		if a.Shared == nil {
			a.Shared = map[uint32]time.Time{}
		}
		a.Shared[f.what], a.Masters = now, true
	}
	r := &a.reading
	if foreign || f.subject != r.subject {
		return false
	}
	if r.state == open && a.isShared(f.subject) && (!numbered || a.misnumbers()) {
		r.state = sharedPoint
	}
	keep = a.isNew(f.subject, serial, listed) && !stray
	a.replied(keep, latest, now)
	return keep
}

// refuse ends no earlier debt unless that is declared, since a gateway may refuse at once what it cannot pass on.
func (a *account) refuse(f frame, foreign bool) {
	r, l := &a.reading, a.ledgerOf(f.subject)
	if !f.byRead {
		if foreign {
			return
		}
		if _, ours := a.unconfirmed.Settle(f.fits); !ours && !f.isMarkerGroup() {
			return
		}
	}
	awaited := r.waiting && f.subject == r.last.subject
	switch first, listed := l.Find(f.fits); {
	case a.declared.QueuesRefusals:
		if f.byRead {
			l.Settle(f.fits)
		} else if first, listed = a.settleInterrogation(f.subject); f.subject != r.subject {
			a.markerEnded(f.subject, first, listed)
			return
		}
	// It may be for any debt that it fits. That makes no difference if they are the last in the ledger.
	case awaited && listed && r.lastSerial == l.Next-1 && l.Count(func(d debt) bool { return d.What != f.what }) == first-l.Oldest():
		l.Withdraw()
	}
	if awaited {
		a.refused()
	}
}
