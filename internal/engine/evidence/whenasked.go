package evidence

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A when-asked sensor is a live one without a rate. Its read is exact from when its station had it until a period after its request,
// and says nothing of any other time. The station makes no other request meanwhile, so at most one read stands at any instant.

// WhenAsked reports whether a sensor is read so.
func (s *Store) WhenAsked(sensor int32) bool {
	request := s.Layout.RequestOf(sensor)
	return request != nil && request.WhenAsked
}

// HasWhenAsked reports whether any of a station's sensors is.
func (s *Store) HasWhenAsked(station int32) bool {
	for at, sensor := s.Inventory.Stations[station], s.Inventory.Stations[station].First; sensor < at.End; sensor++ {
		if s.WhenAsked(sensor) {
			return true
		}
	}
	return false
}

// standsThrough is the last sample that lies wholly within a period of the request.
func (read *liveRead) standsThrough(period time.Duration) int64 {
	return read.asked.Add(period-read.stood).Sample(wire.LiveSample) - 1
}

// readStands reports whether some read stands at the view's instant.
func (v *View) readStands(index int32) bool {
	return v.Known && slices.ContainsFunc(v.store.reads[index], func(read liveRead) bool { return v.surelyHad(&read) && read.through >= v.Last })
}

// shortenReads allows for time that their station's clock may not have counted.
func (s *Store) shortenReads(index int32, by time.Duration) {
	for i := range s.reads[index] {
		read := &s.reads[index][i]
		read.stood = min(read.stood+by, clock.AnyLoss)
		read.through = min(read.through, read.standsThrough(s.sampleGroups[s.sensors[index].SampleGroup].Period))
	}
	s.revise(s.StationOf(index))
}

// Period is the period of a when-asked sensor's latest read, on this server's clock.
// The read may lapse from lapses on, and from free on the station would make another. Both are -Never if no read is known.
func (v *View) Period(index int32) (lapses, free clock.Time) {
	if !v.Known || !v.store.WhenAsked(index) || len(v.store.reads[index]) == 0 {
		return -clock.Never, -clock.Never
	}
	read := &v.store.reads[index][len(v.store.reads[index])-1]
	lapses = v.at.Add(clock.StartOf(read.through+1, wire.LiveSample).Sub(v.latest))
	return lapses, clock.NoLater(v.at, read.asked.Add(v.sampleGroup.Period+wire.LiveSample).Sub(v.earliest))
}

// Untimed reports whether a when-asked sensor's latest read is of no use because this server cannot tell when it was asked for.
func (s *Store) Untimed(index int32) bool {
	return s.WhenAsked(index) && len(s.reads[index]) > 0 && s.reads[index][len(s.reads[index])-1].stood == clock.AnyLoss
}
