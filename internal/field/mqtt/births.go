package mqtt

import (
	"errors"
	"math"
	"time"

	"halden.example/bracket/internal/field/mqtt/sparkplug"
)

var errMayBeCopy = errors.New("its birth has no new timestamp, so it may be a copy of an old one")

// latest is the latest date of any message of a node or a device. It outlasts deaths and births.
type latest struct {
	time.Time
	// ahead covers the stamps of its births that were in the future. They may be so no longer when a copy comes.
	ahead span
}

// span is empty if it is zero.
type span struct{ first, last time.Time }

func (s span) has(t time.Time) bool { return !t.Before(s.first) && !t.After(s.last) }

// advance reports whether a message is news: dated later than all before it, as no copy of them can be.
func (l *latest) advance(m *message, p sparkplug.Payload, kind string, timeOf func(uint64) time.Time) bool {
	if l.After(l.ahead.last) {
		l.ahead = span{}
	}
	// Data is not held to the span, so that it can still prove a birth after a wild stamp.
	isBirth := kind == "NBIRTH" || kind == "DBIRTH"
	before, stamped, unseen := *l, false, !isBirth
	note := func(stamp time.Time) {
		unseen = unseen || stamp.After(before.Time) && !before.ahead.has(stamp)
		if stamped = stamped || !stamp.IsZero(); !m.isAhead(stamp) {
			l.Time = later(l.Time, stamp)
		} else if isBirth {
			l.ahead = span{earlier(l.ahead.first, stamp), later(l.ahead.last, stamp)}
		}
	}
	for told := range p.Metrics {
		note(timeOf(told.Stamp))
	}
	// A copy may get a new timestamp on its payload as it is sent, and a death has no other.
	if !stamped && kind != "DDEATH" {
		if note(timeOf(p.Stamp)); !stamped {
			return true // What tells no time is trusted to come once.
		}
	}
	return unseen && l.After(before.Time)
}

// births tells a node's new birth from a copy of an old one, by one rule: only news shows that a life has begun.
// Either the birth is news itself, or the first news after it has a number that no other life can have sent.
// Values and aliases show nothing, since a node may be born with any.
type births struct {
	// old says that the last birth was no news, and inDoubt that none has followed it.
	old, inDoubt bool
	// Another life would go on with a number from next to next+spread, since what has come after its news may be its own or copies.
	next, spread uint8
	// digest is that of the last birth, while only its devices' births have followed it. repeated says that it has come twice.
	digest   sparkplug.Digest
	repeated bool
}

// loseTrack is for when there may be a life at any point of its sequence.
func (b *births) loseTrack() {
	b.spread, b.digest = math.MaxUint8, sparkplug.Digest{}
}

// take must be given every message, in sequence or not. It fails if only another birth can end the doubt.
func (b *births) take(p sparkplug.Payload, kind string, isNews bool) (err error) {
	if kind == "NBIRTH" {
		b.takeBirth(p.Digest(), isNews)
	} else if kind != "DBIRTH" {
		b.digest, b.repeated = sparkplug.Digest{}, b.repeated && !isNews
	}
	switch seq := uint8(p.Seq); {
	case isNews:
		if b.inDoubt && seq-b.next <= b.spread {
			b.digest, err = sparkplug.Digest{}, errMayBeCopy
		}
		b.inDoubt, b.next, b.spread = false, seq+1, 0
	case seq == b.next+b.spread && b.spread < math.MaxUint8:
		b.spread++
	}
	return err
}

func (b *births) takeBirth(digest sparkplug.Digest, isNews bool) {
	if b.repeated = digest == b.digest && !isNews; b.repeated {
		return // Either will do. Otherwise two hosts that both ask for a birth would keep each other in doubt.
	}
	// A birth that is in doubt may have begun a life. So may one that was lost, if this node's true births are news.
	if b.inDoubt || !b.old {
		b.loseTrack()
	}
	b.old, b.inDoubt, b.digest = !isNews, !isNews, digest
}

// takeDeath ends the life that an equal birth could have stood for.
func (b *births) takeDeath() { b.digest = sparkplug.Digest{} }

// deviceDiffers is told of a device's birth that is no news, and unlike its last. It then matters which of the node's equal births is true.
func (b *births) deviceDiffers() {
	if b.repeated {
		b.loseTrack()
		b.inDoubt = true
	}
}
