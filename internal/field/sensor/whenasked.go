package sensor

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// WhenAsked keeps a sensor's requests a period apart, and has its latest reading until the next is allowed.
// All times are on its station's sampling clock.
type WhenAsked struct {
	period    time.Duration
	seq       uint32
	requested clock.Time
	// If that request was answered, its reading was at most age old then.
	answered bool
	reading  float64
	age      time.Duration
}

// NewWhenAsked returns a sensor that has not been read.
func NewWhenAsked(spec wire.Spec) *WhenAsked {
	return &WhenAsked{period: spec.Period, requested: -clock.Never}
}

// Serve says how to answer a probe of the sensors that one request reads. Their latest readings do if they stand,
// since the probe has then crossed their reports, or comes from a server that lacks those. For the others a request is due from free on.
// That is at once for one that an edit has added.
func Serve(probe *wire.Command, request []*WhenAsked) (standing []int, free clock.Time) {
	free = clock.Never
	for i, s := range request {
		if s.answered && probe.Through < s.ends().Sample(wire.LiveSample) {
			standing = append(standing, i)
		} else {
			free = min(free, s.ends())
		}
	}
	return standing, free
}

func (s *WhenAsked) ends() clock.Time { return s.requested.Add(s.period) }

// Keeps reports whether the sensor takes no part in a request that is made for its neighbours, since its own reading still stands.
func (s *WhenAsked) Keeps(at clock.Time) bool { return s.answered && at < s.ends() }

// Requested notes a request, whether or not it is answered.
func (s *WhenAsked) Requested(at clock.Time) { s.requested, s.answered = at, false }

// Answered takes the reply to that request. NaN is a bad reading.
func (s *WhenAsked) Answered(reading float64, age time.Duration) {
	s.answered, s.reading, s.age = true, reading, age
}

// Report tells of the latest reading.
func (s *WhenAsked) Report(index uint16) *wire.Report {
	s.seq++
	measured := s.requested.Add(-s.age).Sample(wire.LiveSample)
	return &wire.Report{
		Sensor: index, Seq: s.seq, Sample: measured, Margin: uint64(s.requested.Sample(wire.LiveSample) - measured), Values: []float64{s.reading},
	}
}
