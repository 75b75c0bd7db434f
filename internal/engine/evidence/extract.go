package evidence

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

//go:generate go tool msgp -file extract.go -o extract_gen.go -io=false -tests=false
//msgp:vartuple Lead Extract ProcessExtract SensorExtract ReadExtract Trace AnchorExtract LostStation
//msgp:replace clock.Time with:int64

// Extract is what a store knew of one station at some time. It holds no reading of the store's own clock.
type Extract struct {
	Name                     string
	Incarnation, Seq, Digest uint64
	Process                  ProcessExtract
	// OwedFor is zero unless the station owes a reply. QuietFor is the time since its last frame.
	OwedFor, QuietFor time.Duration

	// Sensors is empty unless the store had the evidence of all frames that it had seen.
	Sensors []SensorExtract
	Vouched clock.Time
	// The sampling clock was between Earliest and Latest, if Timed.
	Timed            bool
	Earliest, Latest clock.Time
	Leads            []Lead
	// Traces is for the sensors whose evidence does not show their anchors.
	Traces []Trace
	// The sampling clock last stood still before it read StoppedBy.
	StoppedBy *clock.Time
}

// Trace is what outlives a sensor's evidence.
type Trace struct {
	breach.Key
	// Low and High repeat the anchor's, without which programs of level 1 take none.
	Low, High float64
	SilentFor time.Duration
	// Partition is the one that it has moved to, if it has.
	Partition uint64
	Anchor    *AnchorExtract
	// These are unused, and hold the places of two fields of level 1.
	ForgottenLow, ForgottenHigh float64
}

// AnchorExtract is an anchor, which is at most Age old, and was dropped under that MaxRate.
type AnchorExtract struct {
	Low, High, MaxRate float64
	Age                time.Duration
	Process            uint64
	StopSince          bool
}

// Lead says that a station's sampling clock was at most so far Ahead of a server's, from when it read From.
type Lead struct {
	From  clock.Time
	Ahead time.Duration
}

// ProcessExtract is a Process. Its Key is zero if there is none.
type ProcessExtract struct {
	Key, Move            uint64
	Gateway              int
	SilentFor, RoundTrip time.Duration
}

// SensorExtract is a Sensor, apart from what the inventory gives.
type SensorExtract struct {
	Seq     uint32
	Promise wire.Promise
	Profile wire.Profile
	Reading float64
	ReadAt  int64
	// Lo and Hi are the evidence about sample Sample, if its Mark is not zero.
	Lo, Hi                 float64
	Sample                 int64
	Mark                   uint32
	Bad, RateBroken, Heard bool
	// Stretch is nil unless it was seen outside its limits. Side says where its latest value lay.
	Stretch *breach.Stretch
	Side    uint8
	Lag     time.Duration
	// SilentFor is zero unless the sensor is silent.
	SilentFor        time.Duration
	SilenceInherited bool
	Lateness         wire.Lateness
	RateDoubted      bool
	JumpExcused      bool
	// A fed sensor's samples from MeasuredSample on were measured no earlier than MeasuredAt, if Measured is set.
	Measured       bool
	MeasuredSample int64
	MeasuredAt     clock.Time
	// Read dates a live sensor's evidence.
	Read *ReadExtract
}

// ReadExtract is a liveRead.
type ReadExtract struct {
	Measured, Left, Through int64
	Asked                   clock.Time
	Stood                   time.Duration
}

// LostStation is one whose sensors were unreachable at some time.
type LostStation struct {
	Name      string
	SilentFor time.Duration
}

// Export returns one of the Cursors as of an instant by which this server's clock has been checked.
func (s *Store) Export(checked Instant, c *Cursor) Extract {
	at, furthest := checked.At, c.furthest()
	x := Extract{Name: c.Name, Incarnation: furthest.Incarnation, Seq: furthest.Seq, Digest: c.Digest}
	if p := furthest.Process; p != nil {
		x.Process = ProcessExtract{p.Key, p.Move, p.Gateway, at.Sub(p.HeardAt), p.RoundTrip - p.Gap}
	}
	if c.station >= 0 {
		x.OwedFor = max(0, at.Sub(s.stations[c.station].OwedSince))
	}
	if c.Synced && len(c.waiting) == 0 {
		s.extract(at, c.station, &x)
		x.Earliest, x.Latest, x.Timed = s.SamplingClock(c.station, checked)
		x.Leads, x.StoppedBy = c.leads.export(), new(c.leads.stoppedBy)
	}
	if c.station >= 0 {
		x.Traces = s.traces(at, c.station, clock.Never, func(sensor *Sensor) bool { return len(x.Sensors) == 0 || sensor.onlyTraced() })
	}
	return x
}

func (s *Store) extract(at clock.Time, station int32, x *Extract) {
	own := &s.Inventory.Stations[station]
	x.Vouched, x.QuietFor, x.Sensors = s.stations[station].Vouched, max(0, at.Sub(s.stations[station].SpokeAt)), slices.Grow(x.Sensors[:0], int(own.End-own.First))
	for i := own.First; i < own.End; i++ {
		sensor := &s.sensors[i]
		one := SensorExtract{
			Seq: sensor.Seq, Promise: sensor.Promise, Profile: sensor.Profile, Lo: sensor.Latest.Lo, Hi: sensor.Latest.Hi, Sample: sensor.LatestSample,
			Reading: sensor.Reading, ReadAt: sensor.ReadAt,
			Side: uint8(sensor.side), Heard: sensor.Heard,
			Bad: sensor.Bad, Lag: sensor.Lag, SilentFor: max(0, at.Sub(sensor.SilentSince)),
			SilenceInherited: sensor.silenceInherited, Lateness: s.timingOf(i).lateness, RateDoubted: sensor.rateDoubted, JumpExcused: sensor.jumpExcused,
		}
		if sampleGroup := &s.sampleGroups[sensor.SampleGroup]; sensor.latestSeq != 0 {
			one.Mark = s.row(sampleGroup, sensor.LatestSample)[i-sampleGroup.First].mark
		}
		if b := s.breaches[i]; b != nil {
			one.Stretch, one.RateBroken = b.unended(), b.rateIsBroken()
		}
		if f := s.fedOf(i); f != nil {
			one.Measured, one.MeasuredSample, one.MeasuredAt = true, f.measured.Sample, f.measured.At
		}
		if s.Layout.RequestOf(i) != nil && len(s.reads[i]) > 0 {
			read := &s.reads[i][len(s.reads[i])-1]
			one.Read = &ReadExtract{read.measured, read.left, read.through, read.asked, read.stood}
		}
		x.Sensors = append(x.Sensors, one)
	}
}

// Import takes another server's extract, which is as of the given moment, unless this store has got further.
// The moment is dated from a message that this server sent at echo.
func (s *Store) Import(now, echo clock.Time, at Moment, x *Extract, to Listener) {
	s.now = now
	c := s.cursor(x.Name)
	if c.station >= 0 {
		s.relist(c.station)
	}
	if !c.Synced {
		s.restoreTraces(at, x.Traces)
	}
	if x.Process.Key == 0 {
		if c.Process == nil && c.station >= 0 {
			s.stations[c.station].OwedSince = at.Latest.Add(-x.OwedFor)
		}
		return
	}
	p := s.process(x.Process.Key)
	c.shared = true // A copy does not tell who spoke before.
	if p.HeardAt = max(p.HeardAt, at.Latest.Add(-x.Process.SilentFor)); x.Process.Move > p.Move {
		p.Gateway, p.Move, p.RoundTrip = x.Process.Gateway, x.Process.Move, x.Process.RoundTrip+p.Gap
		p.setGap(s.gaps[p.Gateway])
	}
	if order := c.compare(x.Incarnation, p.Key); order < 0 || order == 0 && (x.Seq < c.Seq || x.Seq == c.Seq && c.Synced) {
		return
	}
	s.unsync(now, c)
	c.moveTo(x.Incarnation, x.Seq, p)
	c.Digest = x.Digest
	if c.station >= 0 && c.Digest == s.stations[c.station].WantedDigest && len(x.Sensors) > 0 {
		s.restore(now, echo, at, c.station, x)
		state := &s.stations[c.station]
		if state.OwedSince, state.ReplyDue = clock.Never, clock.Never; x.OwedFor > 0 {
			state.OwedSince, state.ReplyDue = at.Latest.Add(-x.OwedFor), now.Add(time.Second-x.OwedFor)
		}
	} else if c.station >= 0 {
		s.stations[c.station].OwedSince = at.Latest.Add(-x.OwedFor)
	}
	s.restoreTraces(at, x.Traces)
	s.takeWaiting(now, c, to)
}

func (s *Store) restoreTraces(at Moment, traces []Trace) {
	for i := range traces {
		if index, found := traces[i].In(s.Inventory); found {
			s.adoptSilence(at, index, &traces[i])
			s.importAnchor(at.Earliest, index, traces[i].Anchor)
		}
	}
}

// restore is for a station that stands at its limits.
func (s *Store) restore(now, echo clock.Time, at Moment, station int32, x *Extract) {
	state, first := &s.stations[station], s.Inventory.Stations[station].First
	state.beforeEdit = nil
	state.Synced, state.Vouched, state.SpokeAt = true, x.Vouched, at.Latest.Add(-x.QuietFor)
	if x.Timed {
		if s.observe(now, station, dating{left: Moment{clock.After(at.Earliest, x.Earliest.Sub(x.Latest)), at.Latest}, echo: echo}, x.Earliest) {
			s.RelatedAt = now
		}
		state.leads.adopt(x.Leads, x.StoppedBy)
	}
	for i := range x.Sensors {
		s.write(first+int32(i), func(sensor draft) { s.restoreSensor(at, sensor, &x.Sensors[i]) })
		if from := &x.Sensors[i]; state.OnDemand && x.Timed && from.Mark != 0 {
			s.restoreRead(at, x.Latest, first+int32(i), from)
		}
	}
	s.joinTimings(station)
	s.changed(station)
}

func (s *Store) restoreSensor(at Moment, sensor draft, from *SensorExtract) {
	index := sensor.index
	sensor.Seq, sensor.Promise, sensor.Profile, sensor.Heard = from.Seq, from.Promise, from.Profile, from.Heard
	s.restoreBreaches(index, from)
	s.doubtRate(index, from.RateDoubted, from.JumpExcused)
	sensor.Latest, sensor.Reading, sensor.ReadAt = sensor.Limits, from.Reading, from.ReadAt
	sensor.gaveValue = sensor.gaveValue || from.Profile.Known()
	sensor.learn(at.Latest, wire.Health{Lag: from.Lag, SilentFor: from.SilentFor, Bad: from.Bad})
	sensor.silenceInherited = from.SilenceInherited
	s.setTiming(index, from.Lateness, s.timingOf(index).unreadUntil)
	if f := s.fedOf(index); f != nil && from.Measured {
		f.measured = wire.Measured{Sample: from.MeasuredSample, At: from.MeasuredAt}
	}
	switch {
	case from.Mark == 0:
	case sensor.OutOfRange && from.Bad: // The other server may have had another revision of the ledger.
		s.record(sensor, from.Sample, sensor.Limits, from.Mark)
	case !sensor.OutOfRange:
		s.record(sensor, from.Sample, interval.Interval{Lo: from.Lo, Hi: from.Hi}, from.Mark)
	}
}

// restoreRead takes the dates of a sensor's latest read, from when its station's clock read no more than sampling.
func (s *Store) restoreRead(at Moment, sampling clock.Time, index int32, from *SensorExtract) {
	sensor := &s.sensors[index]
	sampleGroup := &s.sampleGroups[sensor.SampleGroup]
	if sampleGroup.Kind == wire.Periodic {
		return
	}
	asked := clock.StartOf(from.ReadAt, sampleGroup.SampleLength)
	if r := from.Read; r != nil && sampleGroup.Kind == wire.Live && sensor.latestSeq != 0 {
		asked, s.reads[index] = r.Asked, []liveRead{{
			sample: from.Sample, from: from.ReadAt, measured: r.Measured, left: r.Left, through: r.Through,
			asked: r.Asked, stood: r.Stood, arrived: min(at.Latest, s.now), seq: sensor.latestSeq,
		}}
	}
	s.noteCheck(index, asked, sampling, at.Earliest)
}
