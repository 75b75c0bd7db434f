package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// View is one sample group at one instant of this server's clock. It is good until the next Take.
type View struct {
	// The sample current at the instant is one of First to Last. They differ when a boundary lies within the clocks' doubt,
	// or a real device may not have been read yet.
	First, Last int64
	// Began is about when sample Last began, and Ends is the soonest that it may end, on this server's clock.
	Began, Ends clock.Time
	// Settled is about when sample Last has replaced those before. It is later than Began for real devices.
	Settled clock.Time
	Doubt   time.Duration
	// Known is false until the station's clock has been related to this server's. The other fields are then zero.
	Known bool
	// LatestOnly may be set to leave out all but a live sensor's latest read.
	LatestOnly bool

	use Use
	// now matters only for Earlier.
	at, now     clock.Time
	store       *Store
	sampleGroup *SampleGroup
	// The sampling clock read from earliest to latest.
	earliest, latest clock.Time
	// row is the cells of sample Last, or nil unless that is the only sample that may be current. Live sensors have none.
	row []cell
}

// Instant is a time on this server's clock, which may have lost up to Hidden before then without that showing.
type Instant = clock.Instant

// SamplingClock bounds a station's sampling clock at an instant, if that has been related to this server's.
func (s *Store) SamplingClock(station int32, instant Instant) (earliest, latest clock.Time, known bool) {
	state := &s.stations[station]
	earliest, latest = state.bounds(instant.At)
	return earliest, latest.Add(instant.Hidden), state.sampling.Known()
}

// View returns a sample group as it was at an instant.
func (s *Store) View(sampleGroup int32, at Instant) View {
	b, instant := &s.sampleGroups[sampleGroup], at.At
	earliest, latest, known := s.SamplingClock(b.Station, at)
	if !known {
		return View{at: instant, store: s, sampleGroup: b}
	}
	last := latest.Sample(b.SampleLength)
	began := clock.StartOf(last, b.SampleLength)
	first, row := last, s.row(b, last)
	if earliest < began || b.Kind == wire.Live {
		first, row = earliest.Sample(b.SampleLength), nil
	}
	v := View{
		First: first, Last: last, Doubt: latest.Sub(earliest), Known: true,
		Began: instant.Add(began.Sub(earliest)), Ends: instant.Add(clock.Soonest(latest, began.Add(b.SampleLength))),
		at: instant, store: s, sampleGroup: b, row: row, earliest: earliest, latest: latest,
	}
	if v.Settled = v.Began; b.Timed() {
		v.dateSampleGroup()
	}
	return v
}

// Clock is the bounds on the station's sampling clock from which the view was made.
func (v *View) Clock() (earliest, latest clock.Time) { return v.earliest, v.latest }

// Basis is what an interval rests on. Where several samples may apply, it is the weakest of theirs.
type Basis uint8

// From strongest to weakest.
const (
	// Read means that the sensor reported the sample itself.
	Read Basis = iota
	Vouched
	// Missing means that nothing has been heard of the sample, so only the declared rate or the limits bound it.
	Missing
)

// At returns an interval that holds the sensor's value at the view's instant,
// and the Seq of the newest report that it rests on, which is zero for none.
func (v *View) At(sensor int32) (interval.Interval, Basis, uint32) {
	if v.use != Fresh {
		return v.atForUse(sensor)
	}
	return v.proven(sensor)
}

func (v *View) proven(sensor int32) (interval.Interval, Basis, uint32) {
	if v.row == nil {
		return v.hull(sensor)
	}
	if c := &v.row[sensor-v.sampleGroup.First]; c.holds(v.Last) {
		return c.Interval, Basis(c.mark & 1), c.mark >> 1
	}
	widened, seq := v.store.sensors[sensor].widened(v.Last, v.sampleGroup, v.Limits(sensor))
	return widened, Missing, seq
}

// Held is the commonest case of At, small enough to be inlined. If it reports false, only At can tell.
func (v *View) Held(sensor int32) (interval.Interval, Basis, bool) {
	if v.row == nil {
		return interval.Interval{}, Missing, false
	}
	c := &v.row[sensor-v.sampleGroup.First]
	return c.Interval, Basis(c.mark & 1), c.holds(v.Last)
}

// HeldOf has a bit for each of up to 32 sensors that Held can tell about.
func (v *View) HeldOf(sensors []int32) (held uint32) {
	for i := 0; i < len(sensors) && v.row != nil; i++ {
		held |= bit(v.row[sensors[i]-v.sampleGroup.First].holds(v.Last)) << (i & 31)
	}
	return held
}

// Row is where a sample group keeps one sample. It is small, so that a reader can keep one for every sample group.
type Row struct {
	Sample int64
	// A sensor's cell is at its index plus offset. trusted is the sample group's.
	offset, trusted int32
}

// Row is that of sample Last. The view must be known.
func (v *View) Row() Row {
	b := v.sampleGroup
	return Row{v.Last, int32(b.firstCell+int(v.Last&b.rowMask)*b.rowGap) - b.First, int32(b.trusted)}
}

// Held is View.Held for an instant at which only the row's sample can be current.
func (s *Store) Held(row Row, sensor int32) (interval.Interval, Basis, bool) {
	c := &s.cells[row.offset+sensor]
	return c.Interval, Basis(c.mark & 1), c.holds(row.Sample)
}

func (v *View) hull(sensor int32) (hull interval.Interval, weakest Basis, newest uint32) {
	if v.Known && v.sampleGroup.Kind == wire.Live {
		have, seq, _ := v.live(sensor)
		return have, Missing, seq
	}
	state, limits, own := &v.store.sensors[sensor], v.Limits(sensor), v.Of(sensor)
	if !v.Known || own.Last-own.First > v.sampleGroup.rowMask {
		return limits, Missing, 0
	}
	hull = interval.Interval{Lo: limits.Hi, Hi: limits.Lo}
	for k := own.First; k <= own.Last; k++ {
		c := v.store.row(v.sampleGroup, k)[sensor-v.sampleGroup.First]
		basis, seq := Basis(c.mark&1), c.mark>>1
		if !c.holds(k) {
			basis = Missing
			if c.Interval, seq = state.widened(k, v.sampleGroup, limits); seq == 0 {
				return limits, Missing, 0
			}
		}
		hull, weakest, newest = hull.Hull(c.Interval), max(weakest, basis), max(newest, seq)
	}
	return hull, weakest, newest
}
