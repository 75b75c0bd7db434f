package station

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	// A bound on lateness is raised by two reads that break it within steadyReads, and lowered after so many well inside it.
	steadyReads = 8
	// leastLateness is room for the scheduling of a quick line, so that its bound is seldom told again.
	leastLateness = 2 * time.Millisecond
	// A fed sensor's sample that is later than fedLateness has waited for a value, which says nothing of the next.
	fedLateness = 100 * time.Millisecond
	// latenessMemory is how far back a bound speaks. It is well beyond any instant that a server asks about.
	latenessMemory = 10 * time.Second
)

// timing is when the station reads a periodic device. Its times are on the sampling clock.
//
// The invariant: lateness covers every sample that has been taken in, and no frame speaks of one without it.
type timing struct {
	lateness        wire.Lateness
	latenessChanged bool
	// past is the bounds within latenessMemory that no later one exceeds, oldest first.
	past []pastBound
	// reads counts the samples. That was brokenAt when one last broke the bound, with a lateness of brokenBy.
	// worst is the most in this run of steadyReads.
	reads, brokenAt int
	brokenBy, worst time.Duration
	// The latest sample, lastRead, was asked for at lastAsked.
	lastRead  int64
	lastAsked clock.Time
	// The device had not been asked again before idleUntil. queued says that it has not been yet.
	idleUntil clock.Time
	queued    bool
	// earliest is the most that a sample was early, of those since earliestSince.
	earliest      time.Duration
	earliestSince clock.Time
	// heartbeat is zero unless the sensor is fed. measured then dates its samples where lateness is far off, if dated is set.
	heartbeat              time.Duration
	measured               wire.Measured
	dated, measuredChanged bool
}

// pastBound is a bound that was needed until a time.
type pastBound struct {
	late  time.Duration
	until clock.Time
}

// timeRead takes in that sample k, asked for at one time, has come at another.
func (m *member) timeRead(k int64, asked, answered clock.Time, hasValue bool) {
	switch m.reads++; {
	case m.reads == 1:
		m.boundFrom(answered, leastLateness, 0)
		m.lateness.From = m.lateness.Since // The latest until now was another process's, of any age.
	case hasValue: // A failure puts the sensor at its limits, which hold the sample before too.
		// The last sample stayed the latest through any periods that had no read.
		m.bound(answered.Sub(clock.StartOf(m.lastRead+1, m.period)), answered)
	}
	m.lastRead, m.lastAsked, m.idleUntil, m.queued = k, asked, asked, false
}

// timeMeasurement takes in how long before its period a sample was measured. The bound rises at once, and falls only
// once latenessMemory has passed well inside it.
func (m *member) timeMeasurement(early time.Duration, now clock.Time) {
	if early = max(0, early); early > m.lateness.Early {
		m.lateness.Early, m.latenessChanged = m.withRoom(early), true
	}
	if m.earliest = max(m.earliest, early); now.Sub(m.earliestSince) > latenessMemory {
		if enough := m.withRoom(m.earliest); 2*enough < m.lateness.Early {
			m.lateness.Early, m.latenessChanged = enough, true
		}
		m.earliest, m.earliestSince = early, now
	}
}

// timeFedValue is timeMeasurement for a fed sensor, whose samples are never measured earlier than the ones before.
// A value grows older until the next comes. So beyond a few periods the bound doubles when it must rise, and is seldom told. It falls after a heartbeat.
func (m *member) timeFedValue(k int64, measured, now clock.Time) {
	start := clock.StartOf(k, m.period)
	early := max(0, start.Sub(measured))
	if early > m.lateness.Early {
		m.lateness.Early, m.latenessChanged = m.withRoom(max(early, min(2*early-3*m.period, m.heartbeat))), true
	}
	if m.earliest = max(m.earliest, early); now.Sub(m.earliestSince) > m.heartbeat {
		m.timeMeasurement(early, now)
	}
	known := start.Add(-m.lateness.Early)
	if m.dated {
		known = max(known, m.measured.At)
	}
	if measured.Sub(known) > min(m.period/4, time.Second) {
		m.measured, m.dated, m.measuredChanged = wire.Measured{Sample: k, At: wire.WholeMillisecond(measured)}, true, true
	}
}

func (m *member) bound(late time.Duration, now clock.Time) {
	if m.worst = max(m.worst, min(late, m.period)); late >= m.lateness.Late {
		// One late read says nothing of the next, and nor does one that comes after a gap.
		usual := m.lateness.Late
		if again := min(late, m.brokenBy); m.reads-m.brokenAt <= steadyReads && again < m.period && (m.heartbeat == 0 || again < fedLateness) {
			usual = max(usual, m.withRoom(again))
		}
		m.boundFrom(now, usual, m.withRoom(late))
		m.brokenAt, m.brokenBy = m.reads, late
	}
	if m.reads%steadyReads == 0 {
		// Near a whole period, a bound leaves no time in which the sample is certain. It then falls without having to halve.
		if enough, nearly := m.withRoom(m.worst), m.period-m.period/10; 2*enough < m.lateness.Late || enough < nearly && m.lateness.Late >= nearly {
			m.boundFrom(now, enough, 0)
		}
		m.worst = 0
	}
}

// boundFrom starts a bound just after a read. Earlier times keep the old ones, and need at least before.
func (m *member) boundFrom(now clock.Time, late, before time.Duration) {
	since, before := wire.WholeMillisecond(now).Add(time.Millisecond), max(before, late, m.lateness.Late)
	m.past = slices.DeleteFunc(m.past, func(b pastBound) bool { return b.late <= before || since.Sub(b.until) > latenessMemory })
	m.past = append(m.past, pastBound{before, since})
	from := max(m.lateness.From, since.Add(-latenessMemory))
	m.lateness, m.latenessChanged = wire.Lateness{Late: late, Before: m.past[0].late, From: from, Since: since, Early: m.lateness.Early}, true
}

func (m *member) withRoom(late time.Duration) time.Duration {
	return (late + min(late/4, m.period/10) + leastLateness).Truncate(time.Millisecond)
}

// noteTurn must be given the device's last turn as it was found after the clock was read.
func (m *member) noteTurn(turn, sampling clock.Time) {
	if m.queued, m.idleUntil = turn <= m.lastAsked, turn; m.queued {
		m.idleUntil = sampling
	}
}

// awaitsRead reports whether the device's latest sample is that of the last period.
// One that has missed a whole period counts as silent, however good its excuse.
func (m *member) awaitsRead(sampling clock.Time) bool {
	return m.reads > 0 && !m.linked && m.lastRead == sampling.Sample(m.period)-1
}

// standsUntilRead reports whether the last period's sample may speak for this one, until the device is asked again.
// A fed one may not, since its heartbeat can end before a late turn. Only that turn's sample shows whether it still stood.
func (m *member) standsUntilRead(sampling clock.Time) bool {
	return m.heartbeat == 0 && m.awaitsRead(sampling)
}

// noteTurns must come before anything is said of a station's real devices.
func (h *Host) noteTurns(index int, sampling clock.Time) {
	s := &h.stations[index]
	for i := 0; i < len(s.members) && s.local; i++ {
		if m := &s.members[i]; m.awaitsRead(sampling) {
			m.noteTurn(h.Driver.LastTurn(index, uint16(i)), sampling)
		}
	}
}

// tellTimings adds the bounds that the server lacks. A sensor that has never reported has no evidence to date.
func (s *station) tellTimings(frame *wire.Frame) {
	for i := 0; i < len(s.members) && (s.local || s.onDemand || s.linked); i++ {
		if m := &s.members[i]; m.seq > 0 && m.latenessChanged {
			frame.Timings, m.latenessChanged = append(frame.Timings, wire.Timing{Sensor: uint16(i), Lateness: m.lateness}), false
		}
		if m := &s.members[i]; m.seq > 0 && m.measuredChanged {
			m.measured.Sensor = uint16(i)
			frame.Measured, m.measuredChanged = append(frame.Measured, m.measured), false
		}
	}
}

// tellUnread adds the devices whose last samples have stayed their latest into this period.
func (s *station) tellUnread(frame *wire.Frame, sampling clock.Time) {
	for i := 0; i < len(s.members) && s.local; i++ {
		m := &s.members[i]
		if until := wire.WholeMillisecond(min(m.idleUntil, sampling)); m.seq > 0 && m.standsUntilRead(sampling) && until > clock.StartOf(m.lastRead+1, m.period) {
			frame.Unread = append(frame.Unread, wire.Unread{Sensor: uint16(i), Until: until})
		}
	}
}
