package iec104

import (
	"math/bits"

	"halden.example/bracket/internal/field/device/ledger"
)

// A marker is an interrogation that is sent only for its termination, which follows all that the RTU owed before it.
const (
	// groupMarker asks for the last group, which is usually empty.
	groupMarker = iota
	// stationMarker asks for the whole station. It is dear, but every RTU serves it.
	stationMarker
	markerKinds
)

const (
	// Markers use the groups from firstSpare to lastGroup.
	firstSpare, lastGroup = 9, 16
	// mostUnacknowledged is more replies than fit the standard's window of 12 frames.
	mostUnacknowledged = 16
	// missesAllowed is how often in a row a marker may be missed by chance, as when it is lost or the RTU is busy.
	missesAllowed = 3
)

func (s subject) isMarkerGroup() bool { return !s.byRead && s.what >= groupOf(firstSpare).what }

// marker is what an RTU does with one kind of marker.
type marker struct {
	// Served says that it terminates them, and Answered that it at least refuses them.
	Served, Answered bool `json:",omitempty"`
	// Misses counts the readings in doubt that have had a reply without its help, since it was last served.
	Misses uint64 `json:",omitempty"`
	// Cut says that a connection was lost after one. Readings begin without it, until one has an outcome.
	Cut bool `json:",omitempty"`
}

// worthTrying holds ever more rarely, since an RTU that ignores a marker costs a whole wait.
func (m marker) worthTrying() bool { return m.Misses < missesAllowed || rarely(m.Misses) }

// rarely holds for 16, 256, 4096 and so on.
func rarely(n uint64) bool {
	return n > 1 && bits.OnesCount64(n) == 1 && bits.TrailingZeros64(n)%4 == 0
}

// attempt is how one kind of marker has fared in a reading.
type attempt uint8

const (
	available attempt = iota
	// unserved is refused, or not worth trying.
	unserved
	ignored
	counted
)

// passedOver is for a reply to the request itself, which shows that the RTU is alive. It returns how the attempt stands then.
func (m *marker) passedOver(a attempt) attempt {
	if a != unserved && a != ignored {
		return a
	}
	m.Misses++
	m.Served = m.Served && m.Misses < missesAllowed
	if m.Answered = m.Served || m.Answered && a != ignored; m.Served {
		return available
	}
	return counted
}

func (a *account) probing() bool { return a.silences > 0 && a.Markers[groupMarker].Answered }

// mayHideAReply reports whether every reading needs a check, since no number tells our reply from another master's that was held up.
func (a *account) mayHideAReply() bool {
	e := a.Echoes.of(frame{role: confirmation})
	return e.Left < echoesFor || e.Missed || a.misnumbers() // After one miss, numbers may be given up during this reading.
}

// missedMarker reports whether the last reading ended for want of a marker's reply, which is the fault of no one point.
func (a *account) missedMarker() bool {
	return a.reading.state == silent && a.reading.last.subject != a.reading.subject
}

func (a *account) mayMark(kind int) bool {
	r := &a.reading
	// A refusal costs little, so an RTU that gives one is also asked on each new connection.
	m := a.Markers[kind]
	worth := m.worthTrying() || m.Answered && (a.silences > 0 || a.unsure || r.unchecked || a.declared.QueuesRefusals)
	if r.attempts[kind] == available && !worth {
		r.attempts[kind] = unserved
	}
	return r.attempts[kind] == available
}

func (a *account) markerGroup() subject {
	group := lastGroup
	for groupOf(group) == a.reading.subject || a.reading.spare && group > firstSpare+1 && a.Interrogations.Count(groupOf(group).is) > 0 {
		group--
	}
	return groupOf(group)
}

func (a *account) mark(kind int, s subject) step {
	r := &a.reading
	if !r.marking || r.last.subject == r.subject {
		r.marking, r.marksFrom, r.readsBefore = true, a.Interrogations.Next, a.Reads.Next
	}
	r.groupAsked = r.groupAsked || kind == groupMarker
	if r.marker = kind; a.declared.QueuesRefusals { // With no confirmation of its own, the marker could be ahead of any that follows.
		a.unconfirmed = ledger.Ledger[debt]{}
	}
	return a.request(s)
}

// markerEnded is for the end of an interrogation of something other than the reading's subject.
func (a *account) markerEnded(s subject, serial uint64, listed bool) {
	r := &a.reading
	if s.isMarkerGroup() {
		a.Unacknowledged = min(a.Unacknowledged+1, mostUnacknowledged)
		r.acknowledges = min(r.acknowledges, a.Unacknowledged-1)
	}
	if r.state != open || !r.marking || (s == wholeStation) != (r.marker == stationMarker) {
		return
	}
	if s == r.last.subject {
		a.Markers[r.marker], a.silences = marker{Served: true, Answered: true}, 0
		r.waiting, r.spare = false, !r.noSpare && r.marker == groupMarker
	}
	if !listed || serial < r.marksFrom {
		return
	}
	a.unsure, r.unchecked, r.spare, r.marked = false, false, false, r.last.subject != r.subject
	for a.Reads.Oldest() < r.readsBefore {
		a.Reads.Settle(func(debt) bool { return true })
	}
}

// markerMayHaveEnded stops the wait for one. The RTU is alive, and may have no more to say.
func (a *account) markerMayHaveEnded() {
	if r := &a.reading; r.waiting && r.last.subject != r.subject && r.marker == groupMarker {
		r.waiting = false
		r.markerMissed(ignored)
	}
}

// cutOff ends a reading whose connection is lost. Some RTUs close it when asked for a group that they lack.
func (a *account) cutOff() {
	r, m := &a.reading, &a.Markers[groupMarker]
	m.Cut, r.state = r.groupAsked && (!m.Served || r.last.subject != r.subject), none
}

func (r *reading) markerMissed(how attempt) {
	if r.spare {
		r.spare, r.noSpare = false, true
	} else {
		r.attempts[r.marker] = how
	}
}
