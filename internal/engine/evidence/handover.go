package evidence

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

// Extract is what a store knows of one station from some time on. It holds no reading of the store's own clock.
type Extract struct {
	Incarnation uint64
	Vouched     clock.Time
	// The sampling clock was between Earliest and Latest at that time.
	Earliest, Latest clock.Time
	Sensors          []SensorExtract
}

// SensorExtract is a Sensor, apart from what the inventory gives.
type SensorExtract struct {
	Seq     uint32
	Promise wire.Promise
	Profile wire.Profile
	// Value is the evidence about sample Sample, if its Mark is not zero.
	Value                  interval.Interval
	Sample                 int64
	Mark                   uint32
	Step                   float64
	Limits                 interval.Interval
	Bad, OutOfRange, Heard bool
	Lag                    time.Duration
	// SilentFor is zero unless the sensor is silent.
	SilentFor time.Duration
}

// Extract is for a station that has sent a snapshot.
func (s *Store) Extract(now clock.Time, station int32) Extract {
	state, own := &s.Stations[station], &s.Inventory.Stations[station]
	x := Extract{Incarnation: state.Incarnation, Vouched: state.Vouched, Sensors: make([]SensorExtract, own.End-own.First)}
	x.Earliest, x.Latest = state.sampling.Theirs(now)
	for i := range x.Sensors {
		index := own.First + int32(i)
		sensor := &s.Sensors[index]
		x.Sensors[i] = SensorExtract{
			Seq: sensor.Seq, Promise: sensor.Promise, Profile: sensor.Profile, Value: sensor.Latest, Sample: sensor.LatestSample,
			Limits: sensor.Limits, OutOfRange: sensor.OutOfRange, Heard: sensor.Heard,
			Step: sensor.Step, Bad: sensor.Bad, Lag: sensor.Lag, SilentFor: max(0, now.Sub(sensor.SilentSince)),
		}
		if bank := &s.Banks[sensor.Bank]; sensor.latestSeq != 0 {
			x.Sensors[i].Mark = s.row(bank, sensor.LatestSample)[index-bank.First].mark
		}
	}
	return x
}

// Inherit takes an extract about the same sensors, for a station of which nothing is known yet.
// It was made after notBefore and before arrived.
func (s *Store) Inherit(notBefore, arrived clock.Time, station int32, x *Extract) {
	state, first := &s.Stations[station], s.Inventory.Stations[station].First
	state.Incarnation, state.Vouched = x.Incarnation, x.Vouched
	state.sampling.Observe(notBefore.Add(x.Earliest.Sub(x.Latest)), 0, x.Earliest, arrived)
	for i := range x.Sensors {
		from, sensor := &x.Sensors[i], &s.Sensors[first+int32(i)]
		sensor.Seq, sensor.Promise, sensor.Profile, sensor.Step = from.Seq, from.Promise, from.Profile, from.Step
		if sensor.Heard = from.Heard; from.OutOfRange {
			sensor.Limits, sensor.Latest, sensor.OutOfRange = from.Limits, from.Limits, true
		}
		sensor.learn(arrived, wire.Health{Lag: from.Lag, SilentFor: from.SilentFor, Bad: from.Bad})
		if from.Mark != 0 {
			s.record(first+int32(i), from.Sample, from.Value, from.Mark)
		}
		s.redraw(first + int32(i))
	}
	for b := state.FirstBank; b < state.EndBank; b++ {
		s.summarize(&s.Banks[b])
	}
	s.upset(station)
}
