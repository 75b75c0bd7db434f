package alarms

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// TellEvery is the least time between two amendments, however alarms chatter.
	TellEvery = 500 * time.Millisecond
	// MaxAmendment is about how many bytes one may take. The rest wait for the next.
	MaxAmendment = 128 << 10
	repeatAfter  = 2 * time.Second
	// newsLasts is how long monitoring has to learn of a hold that is over.
	newsLasts = 10 * time.Minute
	// endLasts is how long it has to learn of an end. packaging/alerts.yml remembers an alarm through as long an outage.
	endLasts = 24 * time.Hour
	// Beyond crowded alarms, an end is kept only while it is news.
	crowded = 200_000
)

// Serve adds to the time for which this server has been ready.
func (b *Book) Serve(d time.Duration) { b.served += d }

func (b *Book) isNews(p *page) bool { return p.IsOn() || b.served-p.changedAt < newsLasts }

// Untold gives the transitions that are due to be told, or nil. They are repeated until the log has them.
// Where the log takes none, they are repeated while they are news.
// A server that lacks the latest log also asks about the alarms that are on.
func (b *Book) Untold(logs, lacksLog bool) *Amendment {
	a, room := new(Amendment), MaxAmendment
	tell := func(list *[]Alarm, p *page) {
		if room > 0 && p.tellAt <= b.served {
			told := p.Alarm
			told.Old = !b.isNews(p)
			*list, room, p.tellAt = append(*list, told), room-p.Msgsize(), b.served+repeatAfter
			delete(b.owed, p)
		}
	}
	for _, repeats := range []bool{false, true} { // A repeat must not hold up what has never been told.
		for p := range b.unlogged {
			if (logs || b.isNews(p)) && repeats == (p.tellAt > p.changedAt) {
				tell(&a.Counted, p)
			}
		}
	}
	for p := range b.owed {
		tell(&a.Counted, p)
	}
	if lacksLog {
		for _, pages := range b.byQuestion {
			for _, p := range pages {
				if p.IsOn() {
					tell(&a.Doubted, p)
				}
			}
		}
	}
	if a.Counted == nil && a.Doubted == nil {
		return nil
	}
	return a
}

// Hear takes another server's amendment.
func (b *Book) Hear(now clock.Time, a *Amendment) {
	for _, told := range a.Counted {
		if told.Transitions > 0 {
			b.Copy(now, told)
		}
		if p := b.byQuestion[told.Question][told.Group]; p != nil && p.Transitions == told.Transitions && p.lackedBy != 0 && p.lackedBy == told.Query {
			p.lackedBy = 0
			b.write(p, p.Transitions, told.Query)
		}
	}
	for _, doubted := range a.Doubted {
		if p := b.byQuestion[doubted.Question][doubted.Group]; p != nil && p.Transitions > doubted.Transitions {
			b.owed[p] = true
		}
	}
}

// Tell takes counts that Untold is to give once, even if the log has them.
func (b *Book) Tell(now clock.Time, counted []Alarm) {
	for _, alarm := range counted {
		b.owed[b.learn(now, alarm)] = true
	}
}

// Copy takes another server's count. If that is behind, it will be told the later one.
func (b *Book) Copy(now clock.Time, told Alarm) {
	if p := b.learn(now, told); p.Transitions > told.Transitions {
		b.owed[p] = true
	}
}

// Forget drops the alarms that ended long ago. Those that the log has are returned for it to drop first, with the ends that it is to mark as old.
// While some server may not know of them they are kept, since it would bring their holds back.
func (b *Book) Forget(allKnow bool) (logged *Amendment) {
	a, room := new(Amendment), MaxAmendment
	for _, pages := range b.byQuestion {
		for _, p := range pages {
			if p.savedAsNews && b.unlogged[p] && !b.isNews(p) {
				b.noteUnsaved()
			}
			switch {
			case b.isNews(p):
			case (b.served-p.changedAt < endLasts || !allKnow) && b.size <= crowded:
				if !b.unlogged[p] && !p.logged.Old && room > 0 {
					a.Aged, room = append(a.Aged, p.Alarm), room-p.Msgsize()
				}
			case p.logged.Transitions == 0:
				b.drop(p)
			case room > 0:
				a.Forgotten, room = append(a.Forgotten, p.Alarm), room-p.Msgsize()
			}
		}
	}
	if !a.ChangesLog() {
		return nil
	}
	return a
}

// Report gives the alarms that are on or have ended lately, and those that ended before that.
// It leaves out one that is on, unless this server saw it hold at heldSince or later.
func (b *Book) Report(heldSince clock.Time) (news, ended []Alarm) {
	for _, pages := range b.byQuestion {
		for _, p := range pages {
			if b.isNews(p) && (!p.IsOn() || p.heldAt >= heldSince) {
				news = append(news, p.Alarm)
			} else if !p.IsOn() && b.served-p.changedAt < endLasts {
				ended = append(ended, p.Alarm)
			}
		}
	}
	return news, ended
}
