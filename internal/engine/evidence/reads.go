package evidence

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// What a live sensor's recent reads prove about an instant.
//
// While its rate is trusted, any read bounds any instant. A rate that is not trusted bounds nothing, forwards or backwards.
// A read is then like a periodic sample: it counts only from when its station had it, for under a period, and only if it is
// as fresh as a sample must be. It still widens by the declared rate, since distrust must never narrow an interval.

// freshPeriods is how old a value may be when it is read, unless its source declares a heartbeat.
const freshPeriods = 3

// liveRead has its times in samples of the station's clock.
type liveRead struct {
	// value holds the truth at sample. The read itself was true at some time from from to left, when its frame left.
	value              interval.Interval
	sample, from, left int64
	// measured is the earliest that it was measured. That is later than from by its report's margin.
	measured int64
	// asked is when its device was, on the station's clock, which may have stood still for stood since.
	asked clock.Time
	stood time.Duration
	// through is the last sample for which it stands without a rate. It is before left if there is none.
	through int64
	// arrived is no earlier than left, on this server's clock.
	arrived clock.Time
	seq     uint32
}

// TrustsRate is false for a sensor that declares none, has broken it, or is suspected of that.
func (sensor *Sensor) TrustsRate() bool { return !math.IsInf(sensor.Step, 1) }

// noteRead comes before a read is recorded, which replaces the sensor's Latest.
func (s *Store) noteRead(index int32, read liveRead) {
	sensor, reads := &s.sensors[index], s.reads[index]
	if len(reads) > 0 {
		reads[len(reads)-1].value = sensor.Latest
	}
	for len(reads) > 1 && read.arrived.Sub(reads[1].arrived) > Memory {
		reads = reads[1:]
	}
	if read.through = read.left - 1; s.isFresh(index, time.Duration(read.left-read.from)*wire.LiveSample) {
		// A slow device delays its next read. A slow link does not, since the order for it may already be on its way.
		period := s.sampleGroups[sensor.SampleGroup].Period
		least := period/2 + sensor.Lag
		if read.through = read.left + int64(max(least, min(period, least+s.linkTrip(index)))/wire.LiveSample); s.WhenAsked(index) {
			read.through = read.standsThrough(period)
		}
	}
	s.reads[index] = append(reads, read)
}

func (s *Store) linkTrip(index int32) time.Duration {
	return s.stations[s.StationOf(index)].Process.RoundTrip
}

// isFresh reports whether a read that spans so long would have passed as a periodic sample.
func (s *Store) isFresh(index int32, span time.Duration) bool {
	sensor := &s.sensors[index]
	period := s.sampleGroups[sensor.SampleGroup].Period
	age := span - period - s.linkTrip(index) - Slack
	if s.WhenAsked(index) {
		return true // It stands for a period from its request, and its driver has judged its age.
	} else if f := s.fedOf(index); f != nil {
		return age <= f.Heartbeat+s.briefs[index].Latency
	}
	lag := s.Layout.lags[index]
	return age-4*sensor.Lag-lag.cached <= max(freshPeriods*period, period+lag.beat)
}

// live is At for a live sensor, with the earliest sample at which any read behind the interval can have been measured.
func (v *View) live(index int32) (have interval.Interval, seq uint32, from int64) {
	sensor, limits := &v.store.sensors[index], v.Limits(index)
	if sensor.latestSeq == 0 {
		return limits, 0, NoSample
	}
	widened := func(value interval.Interval, sample int64) interval.Interval {
		if v.store.WhenAsked(index) {
			return limits.Meet(value)
		}
		return widenedWithin(limits, value, sensor.declaredStep*float64(max(v.Last-sample, sample-v.First)))
	}
	reads := v.store.reads[index]
	if v.LatestOnly && len(reads) > 1 {
		reads = reads[len(reads)-1:]
	}
	if have, from = widened(sensor.Latest, sensor.LatestSample), sensor.ReadAt; sensor.TrustsRate() {
		if last := len(reads) - 1; last >= 0 && reads[last].from == from && reads[last].seq == sensor.latestSeq {
			from = reads[last].measured
		}
		// A read that came for this instant says more of it than those that have come since.
		for i := len(reads) - 2; i >= 0 && reads[i+1].sample > v.Last; i-- {
			if both := have.Meet(widened(reads[i].value, reads[i].sample)); both.Lo <= both.Hi && both != have {
				have, from = both, min(from, reads[i].measured)
			}
		}
		return have, sensor.latestSeq, from
	}
	latest := have
	have, from = interval.Interval{Lo: limits.Hi, Hi: limits.Lo}, NoSample
	for i, read := range slices.Backward(reads) {
		had := v.surelyHad(&read)
		if !had && v.Last < read.left-1 {
			continue
		}
		if read.through < max(v.Last, read.left) {
			break
		}
		value := latest
		if i < len(reads)-1 {
			value = widened(read.value, read.sample)
		}
		if have, seq, from = have.Hull(value), max(seq, read.seq), min(from, read.measured); had {
			return have, seq, from
		}
	}
	return limits, 0, NoSample
}

func (v *View) surelyHad(read *liveRead) bool { return v.at >= read.arrived || v.First > read.left }

// ReadCountsFrom is later than the view's instant if a sensor's latest read says nothing of that, but does of that later one.
func (v *View) ReadCountsFrom(index int32) clock.Time {
	if v.sampleGroup.Kind != wire.Live || v.store.sensors[index].TrustsRate() || len(v.store.reads[index]) == 0 {
		return -clock.Never
	}
	if read := &v.store.reads[index][len(v.store.reads[index])-1]; read.through >= read.left && !v.surelyHad(read) {
		return read.arrived
	}
	return -clock.Never
}
