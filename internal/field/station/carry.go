package station

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	// exchangeBytes is the TCP, IP and TLS of a frame and its acknowledgement, and contactBytes what one contact adds.
	exchangeBytes, contactBytes = 200, 35
	// Promises are tried again once rows have taken retryAfter times the credit that the trial can lose.
	retryAfter = 16
	// A link that takes slowLink to answer may be too thin for the contacts with which promises begin.
	slowLink = time.Second
	// gatherPushes is how long a push waits for the rest of its sample, if the station reads the devices itself.
	gatherPushes = 40 * time.Millisecond
)

// carrying chooses whether a station that reads its devices itself sends their promises, or every change of their readings.
// Such a station pays only for its uplink, so it compares the bytes of the two. Rows leave only with a vouch,
// so they too cost nothing while nobody asks.
type carrying struct {
	// local says that the station has readings at all.
	local, carries bool
	// overspent is by how much promises have lately been dearer than rows. While rows are sent, it is their bytes.
	overspent int
	// pricedAt is the last sample boundary for which rows were priced, by encoding them with sizer.
	pricedAt clock.Time
	sizer    wire.Codec
	// recent is the earliest time that a question which is waiting for this station can be about.
	recent clock.Time
}

// readings is the latest good readings of a sensor that the station reads itself.
type readings struct {
	// run is the promise that the latest, of sample readThrough, makes. It begins at the last change.
	run         wire.Promise
	readThrough int64
	// previous is the reading before the run, or NaN if there was none in that sample.
	previous float64
	// listed says that the run has been put in a row.
	listed bool
}

func (m *member) carried() bool { return m.promise.Number == wire.Carried }

// Reading takes a sample of a device that the station reads for nothing. Its signal or report must follow.
// asked is on the sampling clock, and the value may have been measured up to age before then.
func (h *Host) Reading(now clock.Time, station int, sensor uint16, sample int64, asked clock.Time, age time.Duration, value float64) {
	s, m, sampling := h.member(now, station, sensor)
	if m == nil {
		return
	}
	if sample != m.unansweredThrough {
		m.unansweredSince = clock.Never
	}
	m.timeRead(sample, asked, sampling, !math.IsNaN(value))
	if m.heartbeat == 0 && !math.IsNaN(value) {
		m.timeMeasurement(clock.StartOf(sample, m.period).Sub(asked)+age, sampling)
	} else if !math.IsNaN(value) {
		asked = asked.Add(-age) // A stop of the clock since it was measured could explain a jump.
		m.timeFedValue(sample, asked, sampling)
	}
	s.checkRate(m, value, read{sample: sample, asked: asked, age: age}, sample, sampling)
	h.excuseJump(now, s, &m.rate, sampling)
	switch follows := m.run.Live() && sample == m.readThrough+1; {
	case !m.limits.Contains(value):
		m.readings = readings{}
	case follows && value == m.run.Lo:
	case follows:
		m.readings = readings{run: wire.Reading{Value: value}.Promise(sample), previous: m.run.Lo}
	default:
		m.readings = readings{run: wire.Reading{Value: value}.Promise(sample), previous: math.NaN()}
	}
	s.local, m.readThrough = true, sample
	s.endRecalledExcursion(int(sensor), value, sampling)
	m.choosePromise(s.carries)
}

// choosePromise has the run stand in for the sensor's own promise, or cease to. A sensor that has never reported is
// not carried: nobody has needed it, and it would not report a bad reading.
func (m *member) choosePromise(carries bool) {
	if carries && m.run.Live() && m.seq > 0 {
		m.listed = m.listed && m.carried()
		m.promise, m.through, m.offer = m.run, m.readThrough, wire.Promise{}
	} else if m.carried() {
		m.promise, m.promiseChanged = wire.Promise{}, true
	}
}

// putInRow reports whether a row can say all that a report does, and if so sees to it that one will.
// A row reaches only one sample back from when it leaves, and it may wait for its vouch. On a slow link
// a question about an older one is over by now.
func (s *station) putInRow(m *member, r *wire.Report, slow bool) bool {
	news := m.bad || m.outOfRange != nil || m.rateBroken != r.RateBroken
	tooOld := m.probedFrom < r.Sample-1 || s.patience > m.period
	if !s.carries || !m.run.Live() || news || !r.Pushed && tooOld && !slow {
		return false
	}
	if m.seq == 0 {
		m.seq, m.promiseChanged = r.Seq, true
	}
	if m.choosePromise(true); !r.Pushed {
		m.listed, m.told = false, min(m.told, r.Sample-2)
		s.asked, s.recent = true, min(s.recent, clock.StartOf(max(m.probedFrom, r.Sample-1), m.period))
	}
	return true
}

// rows lists the runs that have begun since the last call, for the sensors that pass a test.
func (s *station) rows(test func(*member) bool) (rows []wire.Row) {
	add := func(sample int64, r wire.Reading) {
		i := slices.IndexFunc(rows, func(row wire.Row) bool { return row.Sample == sample })
		if i < 0 {
			i, rows = len(rows), append(rows, wire.Row{Sample: sample})
		}
		rows[i].Readings = append(rows[i].Readings, r)
	}
	for i := 0; i < len(s.members) && s.local; i++ {
		m := &s.members[i]
		if m.listed || !test(m) {
			continue
		}
		// Without the sample before, a question that came just as that one ended would have to probe every sensor.
		from := max(m.readThrough-1, m.told+1, min(s.beat, s.recent).Sample(m.period))
		if from < m.run.Start && !math.IsNaN(m.previous) {
			add(from, wire.Reading{Sensor: uint16(i), Value: m.previous})
		}
		add(min(max(from, m.run.Start), m.readThrough), wire.Reading{Sensor: uint16(i), Value: m.run.Lo})
		m.listed = true
	}
	slices.SortFunc(rows, func(a, b wire.Row) int { return cmp.Compare(a.Sample, b.Sample) })
	return rows
}

// weigh counts what a frame costs, and changes between promises and rows when the other looks cheaper.
func (s *station) weigh(f *wire.Frame, sampling clock.Time) {
	if !s.local {
		return
	}
	bytesOf := func(rows []wire.Row) int {
		return len(s.sizer.AppendUp(nil, &wire.Up{Frames: []wire.Frame{{Rows: rows}}}))
	}
	// Promises start with a contact or two for each sensor, which says nothing of what they will cost later.
	credit := 2*contactBytes*len(s.members) + 10*exchangeBytes
	if s.carries {
		s.overspent += bytesOf(f.Rows)
		if s.overspent < retryAfter*credit {
			return
		}
	} else {
		s.overspent += exchangeBytes + contactBytes*len(f.Reports) + contactBytes/2*len(f.Promises)
		asked := f.Vouch != nil || slices.ContainsFunc(f.Reports, func(r wire.Report) bool { return !r.Pushed })
		if boundary := s.latestBoundary(sampling); asked && boundary != s.pricedAt {
			rows := s.rows(func(m *member) bool { return m.run.Live() && m.seq > 0 })
			s.pricedAt, s.overspent = boundary, max(0, s.overspent-exchangeBytes-bytesOf(rows))
		}
		if s.overspent < credit {
			return
		}
	}
	s.carry(!s.carries)
}

func (s *station) carry(carries bool) {
	s.carries, s.overspent = carries, 0
	for i := range s.members {
		s.members[i].choosePromise(s.carries)
	}
}
