package mqtt

import (
	"maps"
	"slices"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A connection is busy once messages have come between so many answers in a row.
	busyAnswers = 3
	markEvery   = 500 * time.Millisecond
	// maxMarks bounds each thing that a lookout keeps.
	maxMarks = 1000
	// A lookout that fails rests for up to lookoutRest, since some brokers allow a user only one connection.
	lookoutRest = time.Hour
)

// lookout dates the messages of a broker whose answers to pings overtake them, as ActiveMQ's do on a slow link.
//
// While the main connection is busy, a second one subscribes to a few of its topics until it has had a message, which has then waited in no queue.
// That is a mark: whatever follows it on the main connection is newer. While one is overdue there, only marks date messages.
type lookout struct {
	aside
	rest time.Duration
	// busy counts those answers. candidate is a filter that has had a message since the last, and is worth watching.
	busy      int
	spoke     bool
	candidate string
	// watched has the filters that are subscribed to. seen has the digests of their messages on the main connection.
	watched  map[string]*watch
	seen     []uint32
	markedAt clock.Time
	// marks have yet to come on the main connection. Whatever comes next reached the broker after proven.
	marks  []mark
	proven clock.Time
}

// watch has the digest of its filter's last message before it began.
type watch struct {
	since     clock.Time
	digest    uint32
	hasSpoken bool
}

// mark is a message that reached the broker from after to by.
type mark struct {
	digest    uint32
	after, by clock.Time
}

// date is given what the pings say.
func (l *lookout) date(after clock.Time) clock.Time {
	if len(l.marks) > 0 && l.marks[0].by < after {
		return min(after, l.proven)
	}
	return after
}

// follow is given each message of the main connection, once it has been dated.
func (l *lookout) follow(filter string, to *subscription, m *message) {
	if l.spoke, to.digest = true, m.digest; l.candidate == "" && (to.restsOnPings() || len(l.marks) > 0) {
		l.candidate = filter
	}
	if _, watched := l.watched[filter]; watched {
		l.seen = append(l.seen[max(0, len(l.seen)-maxMarks):], m.digest)
	}
	if i := slices.IndexFunc(l.marks, func(k mark) bool { return k.digest == m.digest }); i >= 0 {
		l.proven, l.marks = max(l.proven, l.marks[i].after), l.marks[i+1:]
	}
}

// answered is told of each answer on the main connection, and what the pings then say.
func (l *lookout) answered(now, after clock.Time, subscriptions map[string]*subscription) {
	if l.busy++; !l.spoke {
		// Nothing waits, so a mark that is overdue was lost.
		l.busy, l.proven = 0, after
		l.marks = slices.DeleteFunc(l.marks, func(k mark) bool { return k.by < after })
	}
	if len(l.watched) >= maxMarks {
		l.unwatch()
	}
	_, watched := l.watched[l.candidate]
	if to := subscriptions[l.candidate]; to != nil && l.busy >= busyAnswers && l.need(now) && !watched && now.Sub(l.markedAt) >= markEvery {
		l.watched[l.candidate] = &watch{since: now, digest: to.digest}
		l.session.changed = append(l.session.changed, l.candidate)
	}
	l.spoke, l.candidate = false, ""
}

// take is given each message of the second connection.
func (l *lookout) take(filter string, m *message) {
	before, watched := l.watched[filter]
	switch {
	case !watched:
		return
	case m.retained || !before.hasSpoken && m.by.Sub(before.since) < l.session.dating.usualTrip+retainedTakes:
		before.hasSpoken = true // Some brokers do not mark a retained message.
		return
	case m.digest == before.digest:
		// A repeat shows nothing. But if there are only repeats, a mark that was lost must not stand for good.
		if len(l.marks) > 0 && m.by.Sub(l.marks[len(l.marks)-1].by) > 2*longestPingGap {
			l.marks = nil
		}
	case slices.Contains(l.seen, m.digest):
		l.proven, l.marks = max(l.proven, before.since), nil
	default:
		l.marks = append(l.marks[max(0, len(l.marks)-maxMarks):], mark{m.digest, before.since, m.by})
	}
	l.markedAt = before.since
	l.unwatch()
}

func (l *lookout) unwatch() {
	if l.session != nil {
		l.session.changed = append(l.session.changed, slices.Sorted(maps.Keys(l.watched))...)
	}
	l.watched, l.seen = map[string]*watch{}, nil
}

func (l *lookout) wants(filter string) bool {
	_, watched := l.watched[filter]
	return watched
}

func (b *broker) takeFromLookout(now clock.Time, e *Event) {
	l := &b.lookout
	err := l.session.take(now, e, func(packet packets.ControlPacket, whole bool) error {
		switch p := packet.(type) {
		case *packets.ConnackPacket:
			l.unwatch()
		case *packets.SubackPacket:
			l.session.answered(p.MessageID)
		case *packets.PublishPacket:
			l.take(b.messageOf(now, e, p, whole))
		}
		return nil
	})
	if err != nil {
		b.restLookout(now)
	}
}

// restLookout does so for longer each time that it has not lasted.
func (b *broker) restLookout(now clock.Time) {
	l := &b.lookout
	if l.session == nil {
		return
	} else if l.session.accepted && now.Sub(l.session.acceptedAt) > longestRetry {
		l.rest = 0
	}
	l.rest = min(max(time.Second, 4*l.rest), lookoutRest)
	if l.restUntil = now.Add(l.rest); l.rest > longestRetry {
		l.marks = nil // Nothing could show that they were only lost.
	}
	l.close()
}
