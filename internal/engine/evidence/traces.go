package evidence

import (
	"math"
	"slices"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// A sensor's anchor and its silence outlive its evidence: through restarts, edits, copies and moves. They travel as its trace.

func apart(a, b interval.Interval) bool { return a.Lo > b.Hi || a.Hi < b.Lo }

// Edition is a later inventory, as one store sees it.
type Edition struct {
	Site *inventory.Site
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

// Departing has the traces of the sensors that leave for other slices.
func (s *Store) Departing(now clock.Time, e *Edition) (departing []Trace) {
	for n := range int32(len(s.stations)) {
		if e.keeps(&s.stations[n]) {
			continue
		}
		lostSince := clock.Never
		if s.Lost(now, n) {
			_, lostSince = s.SilentAt(n)
		}
		for _, trace := range s.traces(now, n, lostSince, nil) {
			partition, index, listed := e.Site.Find(trace.ID)
			if trace.Partition = partition; listed && e.Site.Slices()[partition] != e.Slice && e.Site.Slices()[partition].At(index).Source == trace.Source {
				departing = append(departing, trace)
			}
		}
	}
	return departing
}

// traces has those of a station's sensors of which there is anything to tell. wanted may be nil.
// lostSince is Never unless they leave a lost station, whose silence they take along.
func (s *Store) traces(now clock.Time, station int32, lostSince clock.Time, wanted func(*Sensor) bool) (all []Trace) {
	for i := s.Inventory.Stations[station].First; i < s.Inventory.Stations[station].End; i++ {
		sensor := &s.sensors[i]
		if wanted != nil && !wanted(sensor) {
			continue
		}
		if since, a := min(lostSince, sensor.SilentSince), s.exportAnchor(now, i); a != nil || since < now {
			t := Trace{Key: breach.KeyOf(new(s.Inventory.At(i))), Low: math.Inf(-1), High: math.Inf(1), SilentFor: max(0, now.Sub(since)), Anchor: a}
			if a != nil {
				t.Low, t.High = a.Low, a.High
			}
			all = append(all, t)
		}
	}
	return all
}

// onlyTraced reports whether the sensor's evidence does not show its anchor.
func (sensor *Sensor) onlyTraced() bool { return sensor.Latest == sensor.Limits || sensor.OutOfRange }

// Recollect has the traces of one station that another replica may lack, although it has had all this generation's frames.
func (s *Store) Recollect(now clock.Time, partition uint64, station int32) []Trace {
	traces := s.traces(now, station, clock.Never, (*Sensor).onlyTraced)
	for i := range traces {
		traces[i].Partition = partition
	}
	return traces
}

// Adopt takes the traces that other stores gave a partition at some time.
func (s *Store) Adopt(at Moment, partition uint64, traces []Trace) {
	for i := range traces {
		trace := &traces[i]
		if trace.Partition != partition {
			continue
		}
		if index, found := trace.In(s.Inventory); found {
			if s.importAnchor(at.Earliest, index, trace.Anchor); !s.sensors[index].gaveValue {
				s.adoptSilence(at, index, trace)
			}
		}
	}
}

// ImportTraces must follow Import, which skips a station whose snapshot has come first. That snapshot tells nothing of a silent sensor's past.
func (s *Store) ImportTraces(at Moment, x *Extract) {
	traces := slices.Clone(x.Traces)
	for i := range traces {
		traces[i].SilentFor = 0
	}
	s.Adopt(at, wire.SitePartition, traces) // Those of a copy name no partition.
}

func (s *Store) adoptSilence(at Moment, index int32, trace *Trace) {
	if sensor := &s.sensors[index]; trace.SilentFor > 0 && (!sensor.Heard || sensor.SilentSince != clock.Never) {
		s.keepSilent(index, at.Latest.Add(-trace.SilentFor))
		s.changed(s.StationOf(index))
	}
}

// inheritTraces is for a station of another store, whose evidence was not copied.
func (s *Store) inheritTraces(from *Store, station int) {
	for i := from.Inventory.Stations[station].First; i < from.Inventory.Stations[station].End; i++ {
		was, index, found := &from.sensors[i], i, from.Layout.ID == s.Layout.ID
		if !found && (was.gaveValue || was.checked || was.anchored || was.latestSeq != 0) {
			index, found = breach.KeyOf(new(from.Inventory.At(i))).In(s.Inventory)
		}
		if !found {
			continue
		}
		sensor := &s.sensors[index]
		if sensor.gaveValue = was.gaveValue; was.checked && from.Inventory.Numbers(i).Limits == s.Inventory.Numbers(index).Limits {
			sensor.checked, sensor.checkedAt = true, was.checkedAt
		}
		if a, found := from.anchorOf(i); found && from.Inventory.Numbers(i).MaxRate == s.Inventory.Numbers(index).MaxRate {
			s.setAnchor(index, a)
		}
	}
}

// Inherit takes over what outlives a generation.
func (s *Store) Inherit(from *Store) {
	s.stops = from.stops
	for station := range from.stations {
		s.inheritTraces(from, station)
	}
	s.inheritBreaches(from)
}
