package evidence

import (
	"cmp"
	"math"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
)

// Where a sensor was last known to be outlives its evidence: through bad readings, restarts, edits, copies and moves.
// It proves nothing of the present. But new limits that leave it out are known to be false, as if the sensor had just read that.

// anywhere is the last of a sensor of which nothing has ever been known.
var anywhere = interval.Interval{Lo: math.Inf(-1), Hi: math.Inf(1)}

func apart(a, b interval.Interval) bool { return a.Lo > b.Hi || a.Hi < b.Lo }

// noteLast takes the evidence of a sensor's latest sample. A band does not overrule a reading that it holds.
func (sensor *Sensor) noteLast(value interval.Interval) {
	if value == sensor.Limits {
		return
	}
	if sensor.last, sensor.lastAdopted = sensor.last.Meet(value), false; sensor.last.Lo > sensor.last.Hi {
		sensor.last = value
	}
}

// Edition is a later inventory, as one store sees it.
type Edition struct {
	Site    *inventory.Site
	Version uint64
	// Slice is the part that will succeed this store's, and Layout is its. Both are nil if there is none.
	Slice  *inventory.Inventory
	Layout *Layout
}

// keeps reports whether an edition leaves a station's sensors as they are, and in the same slice.
func (e *Edition) keeps(station *Station) bool {
	if e.Slice == nil {
		return false
	}
	index, listed := e.Slice.Station(station.Name)
	return listed && e.Layout.digests[index] == station.WantedDigest
}

// Foresee returns the breaches of the sensors whose new limits leave out where they last were, and the traces of those that leave for other slices.
func (s *Store) Foresee(now clock.Time, e *Edition) (leftOut []breach.Breach, departing []Trace) {
	for n := range int32(len(s.Stations)) {
		if e.keeps(&s.Stations[n]) {
			continue
		}
		lostSince := clock.Never
		if s.Lost(now, n) {
			_, lostSince = s.SilentAt(n)
		}
		for _, trace := range s.traces(now, n, lostSince, nil) {
			partition, index, listed := e.Site.Find(trace.ID)
			if !listed {
				continue
			}
			slice := e.Site.Slices()[partition]
			row := slice.At(index)
			if row.Source != trace.Source {
				continue
			}
			if was, denied := trace.deniedBy(row.Limits); denied {
				if stretch := s.leftOut(&trace, was, &row, e.Version); stretch != nil {
					leftOut = append(leftOut, breach.Breach{Key: trace.Key, Stretch: stretch})
				}
			}
			if trace.Partition = partition; slice != e.Slice {
				departing = append(departing, trace)
			}
		}
	}
	return leftOut, departing
}

// leftOut is nil if the present limits leave the sensor out too, since that is a breach already.
func (s *Store) leftOut(trace *Trace, last interval.Interval, row *inventory.Sensor, version uint64) *breach.Stretch {
	index, present := trace.index, s.Inventory.Numbers(trace.index).Limits
	sensor, station := &s.Sensors[index], &s.Stations[s.StationOf(index)]
	was := present.Meet(last.Widen(sensor.deadband))
	if was.Lo > was.Hi || sensor.OutOfRange {
		return nil
	}
	if shown := sensor.Latest; sensor.latestSeq != 0 && apart(shown, row.Limits) {
		was = shown
	}
	was = present.Meet(carriedOutwards(row, was, trace.age())).Hull(was)
	at := beforeAnyFrame(row, version)
	if station.Name == row.Station && station.Process != nil {
		at = s.place(index)
	}
	at.Inventory = version
	return &breach.Stretch{Low: was.Lo, High: was.Hi, At: at}
}

// beforeAnyFrame is later for each version, or the log's stretch from an earlier edit would seem to keep this one's safe.
func beforeAnyFrame(row *inventory.Sensor, version uint64) breach.Place {
	return breach.Place{Station: row.Station, Inventory: version, Frame: version}
}

// traces has those of a station's sensors of which there is anything to tell. wanted may be nil.
// lostSince is Never unless they leave a lost station, whose silence they take along.
func (s *Store) traces(now clock.Time, station int32, lostSince clock.Time, wanted func(*Sensor) bool) (all []Trace) {
	for i := s.Inventory.Stations[station].First; i < s.Inventory.Stations[station].End; i++ {
		sensor, forgotten := &s.Sensors[i], s.forgottenOf(i)
		if since := min(lostSince, sensor.SilentSince); (sensor.last != anywhere || since < now || forgotten != nothingForgotten) && (wanted == nil || wanted(sensor)) {
			all = append(all, Trace{
				Key: breach.KeyOf(new(s.Inventory.At(i))), Low: sensor.last.Lo, High: sensor.last.Hi, ForgottenLow: forgotten.Lo, ForgottenHigh: forgotten.Hi,
				SilentFor: max(0, now.Sub(since)), Anchor: s.exportAnchor(now, i), index: i,
			})
		}
	}
	return all
}

// onlyTraced reports whether the sensor's evidence does not show where it last was, or its anchor.
func (sensor *Sensor) onlyTraced() bool {
	return sensor.last != anywhere && (sensor.Latest == sensor.Limits || sensor.OutOfRange)
}

// Recollect has the traces of one station that another replica may lack, although it has had all this generation's frames.
func (s *Store) Recollect(now clock.Time, partition uint64, station int32) []Trace {
	traces := s.traces(now, station, clock.Never, (*Sensor).onlyTraced)
	for i := range traces {
		traces[i].Partition = partition
	}
	return traces
}

// Adopt takes the traces that other stores gave a partition at some time. What has been heard of a sensor here is newer.
func (s *Store) Adopt(at Moment, partition uint64, traces []Trace) {
	for i := range traces {
		trace := &traces[i]
		if trace.Partition != partition {
			continue
		}
		index, found := trace.In(s.Inventory)
		if !found || s.Sensors[index].last != anywhere && !s.Sensors[index].lastAdopted {
			continue
		}
		sensor := &s.Sensors[index]
		sensor.last, sensor.lastAdopted, sensor.forgotten = trace.last(), true, cmp.Or(trace.forgotten(), sensor.forgotten)
		s.importAnchor(at.Earliest, index, trace.Anchor)
		// Another edit may have narrowed the limits while the trace was on its way.
		if _, denied := trace.deniedBy(sensor.Limits); denied {
			s.recall(index, breach.Breach{Key: trace.Key, Stretch: trace.LeftOutBy(new(s.Inventory.At(index)), s.InventoryVersion, max(0, s.now.Sub(at.Latest)))})
		}
		s.adoptSilence(at, index, trace)
	}
	s.summarizeRestated()
}

func (s *Store) adoptSilence(at Moment, index int32, trace *Trace) {
	if sensor := &s.Sensors[index]; trace.SilentFor > 0 && (!sensor.Heard || sensor.SilentSince != clock.Never) {
		sensor.SilentSince, sensor.silenceInherited = min(sensor.SilentSince, at.Latest.Add(-trace.SilentFor)), true
		s.unsummarized = append(s.unsummarized, sensor.SampleGroup)
		s.changed(s.StationOf(index))
	}
}

// LeftOutBy is nil if a row's limits allow for the trace, which has been kept for a while. Any value from the row's station, under that version, ends the stretch.
func (t *Trace) LeftOutBy(row *inventory.Sensor, version uint64, keptFor time.Duration) *breach.Stretch {
	was, denied := t.deniedBy(row.Limits)
	if !denied {
		return nil
	}
	if t.forgotten() == nothingForgotten {
		was = carriedOutwards(row, was, t.age()+keptFor)
	}
	return &breach.Stretch{Low: was.Lo, High: was.Hi, At: beforeAnyFrame(row, version)}
}

// age is that of the last reading when the trace was made. Only a rate that is trusted has it dated.
func (t *Trace) age() time.Duration {
	if t.Anchor == nil {
		return 0
	}
	return t.Anchor.Age
}

func (t *Trace) last() interval.Interval { return interval.Interval{Lo: t.Low, Hi: t.High} }

// inheritLast is for a station of another store, whose evidence was not copied.
func (s *Store) inheritLast(from *Store, station int) {
	for i := from.Inventory.Stations[station].First; i < from.Inventory.Stations[station].End; i++ {
		was, index, found := &from.Sensors[i], i, from.Layout.ID == s.Layout.ID
		if !found && (was.last != anywhere || was.forgotten != nothingForgotten) {
			index, found = breach.KeyOf(new(from.Inventory.At(i))).In(s.Inventory)
		}
		if !found {
			continue
		}
		sensor := &s.Sensors[index]
		sensor.last, sensor.lastAdopted, sensor.forgotten = was.last, was.lastAdopted, was.forgotten
		if a, found := from.anchorOf(i); found && from.Inventory.Numbers(i).MaxRate == s.Inventory.Numbers(index).MaxRate {
			s.setAnchor(index, a)
		}
	}
}

// Inherit takes over what outlives a generation.
func (s *Store) Inherit(from *Store) {
	s.stops = from.stops
	for station := range from.Stations {
		s.inheritLast(from, station)
	}
	s.inheritBreaches(from)
}
