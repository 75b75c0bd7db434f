package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// A field process checks a sensor's rate only between its own readings. So the servers compare the first value from one process
// with the last evidence from another, over the longest time that can lie between them.
// That allows for the stops that a witness has shown or bounded. Where none spans the time, a jump counts as real.

// anchor is the last good evidence of a sensor with a rate, kept from when that is lost until its next value.
type anchor struct {
	interval.Interval
	// It held the truth no earlier than at, on this server's clock.
	at      clock.Time
	process uint64
	// stopSince says that its clock had stood still between then and the loss of that evidence.
	stopSince bool
}

// dropAnchor must come before a sensor's latest evidence is forgotten, or gives way to a bad reading.
func (s *Store) dropAnchor(index int32) {
	if a, found := s.latestAsAnchor(index); found {
		s.setAnchor(index, a)
	}
}

// anchorOf is the anchor that a sensor would have if its evidence were lost now.
func (s *Store) anchorOf(index int32) (a anchor, found bool) {
	if a, found = s.latestAsAnchor(index); !found && s.sensors[index].anchored {
		return s.anchors[index], true
	}
	return a, found
}

func (s *Store) latestAsAnchor(index int32) (a anchor, found bool) {
	sensor := &s.sensors[index]
	if sensor.latestSeq == 0 || !sensor.TrustsRate() || sensor.OutOfRange || sensor.Latest == sensor.Limits {
		return a, false
	}
	sample := sensor.LatestSample
	if s.sampleGroups[sensor.SampleGroup].Kind == wire.Live {
		sample = sensor.ReadAt
	}
	at, known := s.measuredNoEarlier(index, sample)
	leads, began := &s.stations[s.StationOf(index)].leads, clock.StartOf(sample, s.sampleGroups[sensor.SampleGroup].SampleLength)
	return anchor{sensor.Latest, at, leads.process, leads.stoodSince(began) > leadNoise}, known
}

// exportAnchor is nil if the sensor has none.
func (s *Store) exportAnchor(now clock.Time, index int32) *AnchorExtract {
	a, found := s.anchorOf(index)
	if !found {
		return nil
	}
	return &AnchorExtract{a.Lo, a.Hi, s.Inventory.Numbers(index).MaxRate, s.longestBetween(a.at, now), a.process, a.stopSince}
}

// importAnchor takes one that was exported no earlier than a time, unless the sensor has a later one.
func (s *Store) importAnchor(exported clock.Time, index int32, x *AnchorExtract) {
	if x == nil || x.MaxRate != s.Inventory.Numbers(index).MaxRate {
		return
	}
	at := clock.After(exported, -x.Age)
	if own, found := s.anchorOf(index); !found || own.at < at {
		s.setAnchor(index, anchor{interval.Interval{Lo: x.Low, Hi: x.High}, at, x.Process, x.StopSince})
	}
}

func (s *Store) longestBetween(from, to clock.Time) time.Duration {
	return min(clock.NoLater(from, to.Sub(from)+s.stops.Since(from)).Sub(from), clock.AnyLoss)
}

// makeAnchors may be called by several cores that are applying frames.
func (s *Store) makeAnchors() {
	s.anchoring.Do(func() { s.anchors = make([]anchor, len(s.sensors)) })
}

func (s *Store) setAnchor(index int32, a anchor) {
	s.makeAnchors()
	s.anchors[index], s.sensors[index].anchored = a, true
}

func (s *Store) measuredNoEarlier(index int32, sample int64) (at clock.Time, known bool) {
	view := s.View(s.sensors[index].SampleGroup, Instant{At: s.now})
	return view.Measured(index, sample).Add(-view.sampleGroup.Period), view.Known
}

// checkAnchor must come before a sensor's new value is taken.
func (s *Store) checkAnchor(index int32, v float64, sample int64) {
	sensor := &s.sensors[index]
	if !sensor.anchored || !s.declared(index).Contains(v) {
		return
	}
	a := &s.anchors[index]
	own := a.process == s.stations[s.StationOf(index)].Process.Key
	// A jump that is in doubt keeps its anchor only while all the time since can explain it.
	if sensor.anchored = own && sensor.awaitsVerdict(); own && !sensor.anchored {
		return
	}
	from, known := s.measuredNoEarlier(index, sample)
	between := s.longestBetween(min(from, a.at), s.now)
	if reach := sensor.declaredStep + s.Inventory.Numbers(index).MaxRate*between.Seconds(); known && between < clock.AnyLoss && apart(a.Widen(reach), sensor.around(v)) {
		if sensor.anchored = false; !own {
			s.breakRate(index)
		}
	}
}
