package station

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// A linked sensor takes its own samples, by its own clock, and may speak only when it is asked.
// So its driver says when its samples were taken and when it is overdue, and must know which samples the vouches need.

// linkedNoise is how far drift and scheduling often put a sample beyond a round trip.
const linkedNoise = 30 * time.Millisecond

// linking is zero unless the sensor is linked.
type linking struct {
	linked bool
	// dueAt is when it should next be heard, or should have been.
	dueAt clock.Time
}

// Sampled says when a linked sensor's latest samples were taken. Each span is an upper bound.
type Sampled struct {
	Sample int64
	// Late is how long into its period that one was taken, and Earlier the same for any recent one.
	Late, Earlier time.Duration
	// Early is how long before its period any recent one was measured.
	Early time.Duration
	// First says that the device may have taken other samples before these, of which nothing is known.
	First bool
}

// Sampled must come before the signal or report of that sample. Samples must not go backwards.
func (h *Host) Sampled(now clock.Time, station int, sensor uint16, news Sampled) {
	s, m, sampling := h.member(now, station, sensor)
	s.linked = true
	taken := clock.StartOf(news.Sample, m.period).Add(news.Late)
	if m.reads > 0 {
		taken = max(taken, m.lateness.Since.Add(-time.Millisecond))
	}
	late := news.Late
	if news.Sample > m.lastRead+1 {
		// Earlier may speak of samples that were told long ago. The last that was told bounds those since, too.
		late = max(late, min(news.Earlier, taken.Sub(clock.StartOf(m.lastRead+1, m.period))))
	}
	// The next sample will be about a round trip late, whatever has held this one up.
	usual := m.withRoom(max(9*m.lag/4, min(news.Late, 2*m.lag+linkedNoise)))
	if news.First || m.reads == 0 {
		m.boundFrom(taken, usual, 0)
		m.reads, m.lateness.From = 1, m.lateness.Since
	} else if news.Sample > m.lastRead && (late >= m.lateness.Late || m.lateness.Late > 2*usual+linkedNoise) {
		m.boundFrom(taken, usual, m.withRoom(late))
	}
	m.lastRead, m.heard = news.Sample, max(m.heard, news.Sample)
	m.timeMeasurement(news.Early, sampling)
	s.inheritJump(&m.rate, sampling)
	s.endDoubt(&m.rate, sampling)
}

// Within says that a linked sensor's sample lay in an interval inside its limits. It was measured between two times on the sampling clock.
type Within struct {
	interval.Interval
	Sample        int64
	From, TakenBy clock.Time
}

// Within checks a sample against the sensor's rate. It must come before anything else is said of that sample.
func (h *Host) Within(now clock.Time, station int, sensor uint16, news Within) {
	s, m, sampling := h.member(now, station, sensor)
	// A new member may take a sample again, and get another value.
	if t := m.rate.trail; t == nil || m.rate.broken || t.begun && (news.Sample < t.last.sample || news.Sample == t.last.sample && t.readBy == s.name) {
		return
	}
	overdue := max(0, news.TakenBy.Sub(clock.StartOf(news.Sample+1, m.period)))
	s.compare(&m.rate, read{truth: news.Interval, sample: news.Sample, length: m.period, asked: news.From, overdue: overdue}, news.Sample, sampling)
	h.excuseJump(now, s, &m.rate, sampling)
}

// Compares reports whether a linked sensor's next sample would be checked against an earlier one.
func (h *Host) Compares(station int, sensor uint16) bool {
	r := &h.stations[station].members[sensor].rate
	return r.trail != nil && r.trail.begun && !r.broken
}

// BreakRate takes a jump that a device has timed by its own clock.
func (h *Host) BreakRate(now clock.Time, station int, sensor uint16) {
	s, m, sampling := h.member(now, station, sensor)
	s.breakRate(&m.rate, sampling)
}

// BreakIsKept reports whether the servers have acknowledged what BreakRate was told.
func (h *Host) BreakIsKept(station int, sensor uint16) bool {
	s := &h.stations[station]
	return s.acked >= s.members[sensor].rate.frame
}

// Trip takes the time that a round trip to a linked sensor has taken.
func (h *Host) Trip(now clock.Time, station int, sensor uint16, took time.Duration) {
	_, m, _ := h.member(now, station, sensor)
	m.noteLag(max(took/2, time.Millisecond)) // Servers take a lag of zero for a sensor never heard.
}

// Expect says when a linked sensor should next be heard, on the sampling clock. It is silent from soon after that.
func (h *Host) Expect(now clock.Time, station int, sensor uint16, at clock.Time) {
	s, m, sampling := h.member(now, station, sensor)
	m.dueAt = at
	s.heardFrom(m, sampling)
}

// Withdraw ends a linked sensor's promise, since no more signals will be asked for.
func (h *Host) Withdraw(now clock.Time, station int, sensor uint16) {
	s, m, sampling := h.member(now, station, sensor)
	m.promiseChanged = m.promiseChanged || m.promise.Live()
	m.promise, m.offer = wire.Promise{}, wire.Promise{}
	s.heardFrom(m, sampling)
}

// Vouches is the samples that a station vouches for: those that were current at Beat, and at each later multiple of Every before Until.
type Vouches struct {
	Beat, Until clock.Time
	Every       time.Duration
}

// Vouches may change with each Receive and Tick.
func (h *Host) Vouches(station int) Vouches {
	s := &h.stations[station]
	return Vouches{s.beat, s.until, s.every}
}

// Stops counts the times that a server has proved this machine's clock to have stood still.
func (h *Host) Stops() int { return h.stops }
