package evidence

import (
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// timing is when a real sensor's samples are its latest, or when any of a sample group's are. It is zero for simulated ones.
type timing struct {
	lateness wire.Lateness
	// Unless unreadUntil is zero, the sample of its period had not been asked for before it.
	unreadUntil clock.Time
}

// Timed reports whether the sample group's station reads real devices, each some way into its period.
func (b *SampleGroup) Timed() bool {
	return b.timing != timing{lateness: wire.Lateness{Early: b.timing.lateness.Early}}
}

// join makes a sample group's timing allow for a member's.
func (t *timing) join(member *timing) {
	l, m := &t.lateness, &member.lateness
	l.Late, l.Before, l.From, l.Since = max(l.Late, m.Late), max(l.Before, m.Before), max(l.From, m.From), max(l.Since, m.Since)
	l.Early, t.unreadUntil = max(l.Early, m.Early), max(t.unreadUntil, member.unreadUntil)
}

var untimed timing

// timingOf must not be written through.
func (s *Store) timingOf(sensor int32) *timing {
	if s.timings == nil {
		return &untimed
	}
	return &s.timings[sensor]
}

func (s *Store) setTiming(sensor int32, lateness wire.Lateness, unreadUntil clock.Time) {
	if t := (timing{lateness, unreadUntil}); t != *s.timingOf(sensor) {
		if s.timings == nil {
			s.timings = make([]timing, len(s.sensors))
		}
		s.timings[sensor] = t
	}
}

// takeTimings must come with the rest of the frame, whose evidence they date.
func (s *Store) takeTimings(station int32, f *wire.Frame) {
	if len(f.Timings)+len(f.Unread) == 0 {
		return
	}
	first := s.Inventory.Stations[station].First
	for _, t := range f.Timings {
		sensor := first + int32(t.Sensor)
		s.setTiming(sensor, t.Lateness, s.timingOf(sensor).unreadUntil)
	}
	for _, u := range f.Unread {
		sensor := first + int32(u.Sensor)
		s.setTiming(sensor, s.timingOf(sensor).lateness, u.Until)
	}
	s.joinTimings(station)
	s.revise(station)
}

func (s *Store) joinTimings(station int32) {
	for b := s.stations[station].FirstSampleGroup; b < s.stations[station].EndSampleGroup; b++ {
		sampleGroup := &s.sampleGroups[b]
		sampleGroup.timing = timing{}
		for i := sampleGroup.First; i < sampleGroup.End; i++ {
			sampleGroup.timing.join(s.timingOf(i))
		}
	}
}

// date widens a view to the samples that a timing allows.
func (v *View) date(t *timing) {
	length := v.sampleGroup.SampleLength
	oldest, known := t.lateness.Oldest(v.earliest)
	if v.First = min(oldest.Sample(length), v.Last); !known {
		v.First = min(v.First, v.Last-v.sampleGroup.rowMask-1)
	}
	start := clock.StartOf(v.Last, length)
	v.Settled = v.Began.Add(t.lateness.Settles(start).Sub(start))
}

// BeforeFirstRead reports whether a sensor's station may have first read it only after a view's instant. No probe can then tell of that instant.
func (s *Store) BeforeFirstRead(v *View, sensor int32) bool {
	_, known := s.timingOf(sensor).lateness.Oldest(v.earliest)
	return !known
}

// unread reports whether a timing shows that the sample of the view's period had not been asked for.
func (v *View) unread(t *timing) bool {
	return t.unreadUntil != 0 && v.latest < t.unreadUntil && t.unreadUntil.Sample(v.sampleGroup.SampleLength) == v.latest.Sample(v.sampleGroup.SampleLength)
}

// dateSampleGroup allows for every member of a timed sample group.
func (v *View) dateSampleGroup() {
	t := &v.sampleGroup.timing
	if v.date(t); v.unread(t) {
		v.First, v.Settled = min(v.First, v.Last-1), max(v.Settled, v.Began.Add(t.unreadUntil.Sub(clock.StartOf(v.Last, v.sampleGroup.SampleLength))))
	}
	if v.First != v.Last {
		v.row = nil
	}
}

// Of narrows a sample group's view to the samples that may be the latest of one sensor.
func (v *View) Of(sensor int32) View {
	own := *v
	if v.row != nil || !v.Known || !v.sampleGroup.Timed() {
		return own
	}
	t, length := v.store.timingOf(sensor), v.sampleGroup.SampleLength
	if v.unread(t) && v.Last == v.latest.Sample(length) {
		own.Last, own.Began = v.Last-1, v.Began.Add(-length)
	}
	own.date(t)
	return own
}

// InHand reports whether the sample group's station should have read all its devices for the view's sample by the instant.
func (v *View) InHand() bool {
	return v.Known && v.First == v.Last && v.sampleGroup.Kind == wire.Periodic && v.sampleGroup.Timed()
}

// Fed reports whether the sensor's values are pushed to its station.
func (sensor *Sensor) Fed() bool { return sensor.isFed }

// unreadSamples is 1 if the sensor was lately found not to have been asked for sample k, so that a probe for that gets the one before.
func (s *Store) unreadSamples(sensor int32, k int64) int64 {
	state := &s.sensors[sensor]
	until := s.timingOf(sensor).unreadUntil
	return int64(bit(until != 0 && until.Sample(s.sampleGroups[state.SampleGroup].SampleLength) == k))
}

// samplesShort is 1 if a report of the sample before k may be all that a probe for k gets. A device that is waiting for its turn
// replies with that one, and its frame cannot say so if the device has been read by the time that it leaves.
func (s *Store) samplesShort(sensor int32, r *wire.Report, k int64) int64 {
	if !r.Pushed && s.sampleGroups[s.sensors[sensor].SampleGroup].Timed() {
		return 1
	}
	return s.unreadSamples(sensor, k)
}

// Begun is the newest sample whose period had surely begun.
func (v *View) Begun() int64 { return v.earliest.Sample(v.sampleGroup.SampleLength) }
