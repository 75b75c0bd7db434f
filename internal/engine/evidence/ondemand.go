package evidence

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// An on-demand sensor's evidence is its latest read, which its rate widens for as long as nobody asks.
//
// A live value was true at some time in a span. Widening from the far end of that span is the same as widening
// from its middle, by half its length more. So that is what is kept, and it is then evidence like any other.
//
// A live value also moves while its station's clock stands still. The samples do not count that time, so a read is widened
// by whatever the upper bound on the station's clock has fallen behind this server's since the device was asked.

// recordLive keeps the read of a live sensor, whose frame left at a reading of the sampling clock, and arrived by a time.
func (s *Store) recordLive(arrived clock.Time, sensor draft, r *wire.Report, left clock.Time) {
	index, reading := sensor.index, r.Values[len(r.Values)-1]
	if r.Seq <= sensor.Seq {
		return
	}
	until := left.Add(wire.Tick).Sample(wire.LiveSample)
	from, whenAsked := min(r.Sample, until), s.WhenAsked(index)
	measured := from + int64(min(r.Margin, uint64(until-from)))
	asked := s.askedAt(index, r.Sample, r.Margin, left)
	if whenAsked {
		measured = from
	}
	middle := from + (until-from)/2
	if sensor.latestSeq != 0 {
		middle = max(middle, sensor.LatestSample) // The later read must replace the earlier, whatever its age.
	}
	declared := s.Inventory.Numbers(index).Limits
	var value interval.Interval
	if sensor.Seq, sensor.Heard, sensor.Bad = r.Seq, true, !declared.Contains(reading); sensor.Bad {
		value = sensor.stretchedTo(reading)
	} else if whenAsked {
		value = declared.Meet(sensor.around(reading))
	} else {
		value = widenedWithin(s.widestLimits(index), sensor.around(reading), sensor.declaredStep*float64(max(middle-from, until-middle)+1))
	}
	stood := s.stations[s.StationOf(index)].stoodSince(arrived, asked)
	if reads := s.reads[index]; whenAsked && len(reads) > 0 && reads[len(reads)-1].asked == asked {
		stood = reads[len(reads)-1].stood // It is the same read again, and the clock's record of stops is shorter than a period may be.
	}
	s.noteRead(index, liveRead{sample: middle, from: from, measured: measured, asked: asked, left: until, arrived: min(arrived, s.now), seq: r.Seq})
	s.record(sensor, middle, value, 2*r.Seq)
	sensor.ReadAt = from // Until now it has dated the anchor that a bad read drops.
	s.ageRead(index, stood)
}

// askedAt is the earliest that a device was asked for a read, whose report has a sample and a margin, and left at a reading of the sampling clock.
// That sample is when the value may have been measured. Only the time since the request is measured by a clock that can stand still.
func (s *Store) askedAt(index int32, sample int64, margin uint64, left clock.Time) clock.Time {
	sampleGroup := &s.sampleGroups[s.sensors[index].SampleGroup]
	if sampleGroup.Kind != wire.Live {
		return clock.StartOf(sample, sampleGroup.SampleLength)
	}
	if f := s.fedOf(index); f != nil && f.measured.Sample == sample {
		return f.measured.At
	}
	until := left.Add(wire.Tick).Sample(wire.LiveSample)
	from := min(sample, until)
	if from += int64(min(margin, uint64(until-from))); s.WhenAsked(index) {
		return clock.StartOf(from, wire.LiveSample)
	}
	return min(left, clock.StartOf(from+1, wire.LiveSample).Add(sampleGroup.Period+s.Layout.lags[index].cached))
}

// ageOfRead is how long before its frame left a live sensor's read may have been true. It is zero for other sensors.
func (s *Store) ageOfRead(index int32, r *wire.Report, left clock.Time) time.Duration {
	if s.Layout.RequestOf(index) == nil {
		return 0
	}
	return max(0, left.Sub(clock.StartOf(r.Sample, wire.LiveSample)))
}

// carriedOutwards widens a live sensor's read on the side where it has passed a limit, since its truth moves on until the next read.
// It allows for as long as a rate may stand in for a silent sensor. Whole periods keep a steady reading's limits steady.
func carriedOutwards(declared *inventory.Sensor, read interval.Interval, age time.Duration) interval.Interval {
	if declared.Kind() != wire.Live || declared.Read == inventory.WhenAsked {
		return read
	}
	span := age.Truncate(declared.Period) + 2*declared.Period + Overdue
	moved := widenedWithin(interval.Interval{Lo: -open, Hi: open}, read, declared.MaxRate*span.Seconds())
	if read.Lo < declared.Limits.Lo {
		read.Lo = moved.Lo
	}
	if read.Hi > declared.Limits.Hi {
		read.Hi = moved.Hi
	}
	return read
}

// ageReads allows for time that has passed since a station's live sensors were read, and that its clock may not have counted.
func (s *Store) ageReads(station int32, by time.Duration) {
	state := &s.stations[station]
	for b := state.FirstSampleGroup; b < state.EndSampleGroup && state.OnDemand; b++ {
		for i := s.sampleGroups[b].First; i < s.sampleGroups[b].End && s.sampleGroups[b].Kind == wire.Live; i++ {
			s.ageRead(i, by)
		}
	}
}

func (s *Store) ageRead(index int32, by time.Duration) {
	switch sensor := &s.sensors[index]; {
	case sensor.latestSeq == 0 || by == 0:
	case s.WhenAsked(index):
		s.shortenReads(index, by)
	case sensor.Bad:
	case by >= clock.AnyLoss, !sensor.TrustsRate() && by > Slack:
		s.forgetSensor(index)
		s.revise(s.StationOf(index))
	default:
		limits, reach := s.widestLimits(index), sensor.declaredStep*float64(by)/float64(wire.LiveSample)
		for i := range s.reads[index] {
			s.reads[index][i].value = widenedWithin(limits, s.reads[index][i].value, reach)
		}
		s.write(index, func(sensor draft) {
			s.record(sensor, sensor.LatestSample, widenedWithin(limits, s.latestAside(index), reach), 2*sensor.latestSeq) // That withholds it again.
		})
	}
}

// WidthAfterRead is the most that an on-demand sensor's width will be at an instant, if it is read between two times.
func (s *Store) WidthAfterRead(index int32, instant, asked, answered clock.Time) float64 {
	sensor := &s.sensors[index]
	sampleGroup := &s.sampleGroups[sensor.SampleGroup]
	switch {
	case s.WhenAsked(index):
		return 2 * sensor.Deadband(sampleGroup) // Its round must move to where the read stands.
	case sampleGroup.Kind == wire.Live:
		if !sensor.TrustsRate() {
			instant = max(instant, answered) // Its round must move there.
		}
		return 2*sensor.Deadband(sampleGroup) + 2*sensor.declaredStep*float64(max(instant.Sub(asked)+sampleGroup.Period, answered.Sub(instant)))/float64(sampleGroup.SampleLength)
	case !sensor.TrustsRate():
		return 0
	default:
		return 2 * sensor.Step * math.Ceil(float64(max(0, instant.Sub(asked)))/float64(sampleGroup.SampleLength))
	}
}

// lostSince is for an on-demand station that has missed its heartbeat. Its link may have gone just after the last.
func (l *Link) lostSince() clock.Time { return l.SpokeAt.Add(wire.Heartbeat/4 - l.heldLonger) }

func (l *Link) heartbeatDue() clock.Time { return l.SpokeAt.Add(wire.Heartbeat + time.Second) }

// Lapse puts the sensors that are unreachable at their limits. No age does that for one that is read on demand, or whose period is long.
// It visits the on-demand sensors that are silent, unless they are read only when asked.
func (s *Store) Lapse(now clock.Time, silent func(sensor int32)) {
	if s.now = now; s.trouble.noneCanLapse {
		return
	}
	s.trouble.noneCanLapse = true
	for b := range s.sampleGroups {
		sampleGroup := &s.sampleGroups[b]
		onDemand := sampleGroup.Kind != wire.Periodic
		s.trouble.noneCanLapse = s.trouble.noneCanLapse && !onDemand && !sampleGroup.Troubled
		lost := onDemand && s.Lost(now, sampleGroup.Station)
		for i := sampleGroup.First; i < sampleGroup.End && (lost || sampleGroup.Troubled); i++ {
			sensor := &s.sensors[i]
			if sensor.latestSeq != 0 && (lost || now.Sub(sensor.SilentSince) >= Overdue) && (onDemand || s.restsOnOldSample(i)) {
				if s.forgetSensor(i); !onDemand && !s.probes[i].InFlight {
					s.probes[i].forget()
				}
				s.changed(sampleGroup.Station)
			}
			if onDemand && !lost && sensor.SilentSince != clock.Never && !s.WhenAsked(i) {
				silent(i)
			}
		}
	}
}

// restsOnOldSample is false for a sensor that has just returned, since its sample may come before the news that its silence has ended.
func (s *Store) restsOnOldSample(index int32) bool {
	view := s.View(s.sensors[index].SampleGroup, Instant{At: s.now})
	return view.knows(index) && s.now.Sub(view.TakenAt(s.sensors[index].LatestSample)) >= Overdue
}
