package alarms

import (
	"iter"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A hold's count skips ahead to twice the time when it began, in these units of the wall clock. So counts also rise across a rebuild,
// and after an alarm has been forgotten. No question is asked more often, and monitoring keeps twelve digits.
const countEveryMs = 100

// Book is one server's alarms: those of the log, and the later transitions that it has counted or been told of.
// Nothing waits for the log, so an alarm needs neither a leader nor a disk.
type Book struct {
	byQuestion map[string]map[string]*page
	// unlogged is the alarms of which the log has an earlier word, or none.
	unlogged map[*page]bool
	// owed is those of which another server may have an earlier count.
	owed   map[*page]bool
	ledger Ledger
	size   int
	// served is how long this server has been ready. An outage must not use up the time that monitoring has to learn of an end.
	served  time.Duration
	unsaved chan struct{}
	raised  uint64
}

type page struct {
	Alarm
	logged Alarm
	// learnedAt is when this server last took a count from elsewhere. A round that was asked before then may be older than that count.
	learnedAt clock.Time
	// heldAt is when the last round was asked in which this server saw it hold.
	heldAt clock.Time
	// These are times of Book.served.
	changedAt, tellAt time.Duration
	// savedAsNews says that the last Save gave its end so.
	savedAsNews bool
	// lackedBy, unless it is zero, is another query that has lacked its group since lackedAt, a time of Book.served.
	lackedBy uint64
	lackedAt time.Duration
}

// Round is the asking whose reply is being shown.
type Round struct {
	Question string
	Query    uint64
	// Asked is the earliest that it can have been.
	Asked clock.Time
	// Unlogged says that the site's log takes no alarms.
	Unlogged bool
}

// NewBook returns an empty one.
func NewBook() *Book {
	return &Book{byQuestion: map[string]map[string]*page{}, unlogged: map[*page]bool{}, owed: map[*page]bool{}, unsaved: make(chan struct{}, 1)}
}

func (b *Book) open(question, group string) *page {
	p := b.byQuestion[question][group]
	if p == nil {
		if b.byQuestion[question] == nil {
			b.byQuestion[question] = map[string]*page{}
		}
		p = &page{Alarm: Alarm{Question: question, Group: group}, learnedAt: -clock.Never, heldAt: -clock.Never}
		b.byQuestion[question][group] = p
		b.size++
	}
	return p
}

func (b *Book) drop(p *page) {
	delete(b.owed, p)
	delete(b.unlogged, p)
	if delete(b.byQuestion[p.Question], p.Group); len(b.byQuestion[p.Question]) == 0 {
		delete(b.byQuestion, p.Question)
	}
	b.size--
}

func (b *Book) write(p *page, transitions, query uint64) {
	if transitions != p.Transitions {
		if p.changedAt = b.served; transitions%2 == 1 && transitions != p.logged.Transitions {
			b.raised++
		}
	} else if query == p.Query {
		return
	}
	p.Transitions, p.Query, p.tellAt = transitions, query, b.served
	b.compareWithLog(p)
}

func (b *Book) compareWithLog(p *page) {
	if p.Transitions == p.logged.Transitions && p.Query == p.logged.Query {
		delete(b.unlogged, p)
	} else {
		b.unlogged[p] = true
	}
	b.noteUnsaved()
}

func (b *Book) noteUnsaved() {
	select {
	case b.unsaved <- struct{}{}:
	default:
	}
}

func (b *Book) learn(now clock.Time, told Alarm) *page {
	p := b.open(told.Question, told.Group)
	if told.Transitions > p.Transitions {
		p.learnedAt = now
		b.write(p, told.Transitions, told.Query)
	}
	if told.Old && told.Transitions == p.Transitions {
		p.changedAt = min(p.changedAt, b.served-newsLasts)
	}
	return p
}

// Relearn is for a server that has forgotten which rounds of a question it has shown, and so may show an older one.
// As after Load, no round from before now ends an alarm.
func (b *Book) Relearn(now clock.Time, question string) {
	for _, p := range b.byQuestion[question] {
		p.learnedAt = now
	}
}

// Hold takes the number that a round gives a hold. One that is known to be over stays so.
func (b *Book) Hold(r Round, group string, number uint64) {
	p := b.open(r.Question, group)
	if number > p.Transitions {
		b.write(p, number, r.Query)
	}
	if number == p.Transitions {
		p.heldAt = r.Asked
	}
}

// Of gives the alarms of a question, in no order.
func (b *Book) Of(question string) iter.Seq[Alarm] {
	return func(yield func(Alarm) bool) {
		for _, p := range b.byQuestion[question] {
			if !yield(p.Alarm) {
				return
			}
		}
	}
}

// CountAt is the number of a hold that begins at a time of the wall clock.
func CountAt(wallMs int64) uint64 { return 2*uint64(max(0, wallMs)/countEveryMs) + 1 }

// RaisedAtMs is when the alarm's latest hold began, on the wall clock, which its count tells. It needs a count above zero.
func (a Alarm) RaisedAtMs() int64 { return int64((a.Transitions-1)/2) * countEveryMs }

// Find gives an alarm with no transitions if the book has none.
func (b *Book) Find(question, group string) Alarm {
	if p := b.byQuestion[question][group]; p != nil {
		return p.Alarm
	}
	return Alarm{}
}

// Verdict is what a round says of one alarm.
type Verdict int

// A round that does not say which groups there are leaves each Untold.
const (
	Untold Verdict = iota
	Absent
	Present
	Ended
)

// EndsAt reports whether a round of some query ends an alarm. A group that has only lost its sensors stays on, since that is no all-clear.
func (a Alarm) EndsAt(v Verdict, query uint64) bool {
	return v == Ended || v == Absent && a.Query != query
}

// Review ends the alarms that a round does.
func (b *Book) Review(r Round, verdict func(group string) Verdict) {
	for group, p := range b.byQuestion[r.Question] {
		if !p.IsOn() || r.Asked <= p.learnedAt {
			continue
		}
		if v := verdict(group); p.EndsAt(v, r.Query) && (v == Ended || !b.awaitsWord(p, r)) {
			p.lackedBy = 0
			b.write(p, p.Transitions+1, p.Query)
		} else if v == Present {
			p.lackedBy = 0
			b.write(p, p.Transitions, r.Query)
		}
	}
}

// awaitsWord reports whether another server may yet tell that the round's query had the group, while this one was away.
// A log would have told it already.
func (b *Book) awaitsWord(p *page, r Round) bool {
	if r.Unlogged && p.lackedBy != r.Query {
		p.lackedBy, p.lackedAt = r.Query, b.served
	}
	return r.Unlogged && b.served-p.lackedAt < 2*repeatAfter
}

// EndUnlisted ends the alarms that have no decision, apart from any that are news since the list was sure to be whole.
func (b *Book) EndUnlisted(wholeAt clock.Time, isListed func(question string) bool) {
	for question, pages := range b.byQuestion {
		if isListed(question) {
			continue
		}
		for _, p := range pages {
			if p.IsOn() && max(p.learnedAt, p.heldAt) < wholeAt {
				b.write(p, p.Transitions+1, p.Query)
			}
		}
	}
}

// Use takes the log's ledger. What a log has lost is told to it again, unless it was an end.
func (b *Book) Use(now clock.Time, ledger Ledger) {
	if len(ledger) == len(b.ledger) && (len(ledger) == 0 || &ledger[0] == &b.ledger[0]) {
		return
	}
	b.ledger.changes(ledger, func(logged Alarm) {
		p := b.open(logged.Question, logged.Group)
		if logged.Transitions == 0 && !p.IsOn() && !b.unlogged[p] {
			b.drop(p)
			return
		}
		if p.logged = logged; logged.Transitions == p.Transitions {
			p.Query = logged.Query
		}
		b.compareWithLog(b.learn(now, logged))
	})
	b.ledger = ledger
}

// On gives the groups of a question whose alarms are on, sorted.
func (b *Book) On(question string) (groups []string) {
	for group, p := range b.byQuestion[question] {
		if p.IsOn() {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	return groups
}
