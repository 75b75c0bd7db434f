package evidence

import (
	"math"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// A query with an age may be answered about an instant from before it was sent. What has been heard since must not be
// contradicted, so it widens the instant's evidence and never replaces it:
//
//   - A sensor's interval holds each report since, and reaches each band since. If it has reported, it holds its newest interval too.
//   - A sensor that is in trouble, or whose station is silent, also has the interval that a fresh query would give it.
//   - A declared rate stands in for a sample only while it would for the present one.
//
// Such an instant must be within Memory. A sensor that was heard of then cannot have been overdue for longer than that.

// Use is what a view's intervals are for.
type Use uint8

const (
	// Fresh is for an instant since the query was sent.
	Fresh Use = iota
	// Earlier is for one that may be from before that.
	Earlier
	// AtStill is Earlier without the evidence that could expire before the instant does.
	AtStill
)

// For sets what At gives, to a reply that is made now.
func (v *View) For(use Use, now clock.Time) { v.use, v.now = use, now }

func (v *View) atForUse(sensor int32) (interval.Interval, Basis, uint32) {
	have, basis, seq := v.proven(sensor)
	byRate := basis == Missing && v.sampleGroup.Kind == wire.Periodic
	switch {
	case seq == 0:
	case v.use == AtStill && byRate:
		return v.Limits(sensor), Missing, 0
	default:
		if troubled := v.store.Lag(sensor) == Unhealthy || v.now >= v.silentAt(); troubled || byRate {
			present := v.store.View(v.store.sensors[sensor].SampleGroup, Instant{At: v.now})
			fresh, _, freshSeq := present.proven(sensor)
			if freshSeq == 0 || v.store.sensors[sensor].Bad {
				return have.Hull(v.Limits(sensor)), Missing, 0
			} else if troubled {
				have = have.Hull(fresh)
			}
		}
		have, seq = v.withLater(sensor, have, seq)
	}
	return have, basis, seq
}

func (v *View) silentAt() clock.Time {
	at, _ := v.store.SilentAt(v.sampleGroup.Station)
	return at
}

// withLater stretches a sensor's interval to all that has been heard of it since the view's instant.
func (v *View) withLater(sensor int32, have interval.Interval, seq uint32) (interval.Interval, uint32) {
	state, last := &v.store.sensors[sensor], v.Of(sensor).Last
	if v.sampleGroup.Kind == wire.Live {
		have = have.Hull(v.store.readsBetween(sensor, last, seq))
	} else {
		have = have.Hull(v.store.between(v.sampleGroup, sensor, last, state.LatestSample))
	}
	switch {
	case seq < state.latestSeq || state.ReadAt > last || state.latestRead && state.LatestSample > last:
		return have.Hull(state.Latest), max(seq, state.latestSeq)
	case state.LatestSample > last:
		return have.Hull(nearEnds(state.Latest)), seq
	}
	return have, seq
}

// nothing leaves a hull as it is.
var nothing = interval.Interval{Lo: math.Inf(1), Hi: math.Inf(-1)}

// nearEnds is a band turned inside out. A hull with that just reaches the band.
func nearEnds(band interval.Interval) interval.Interval {
	return interval.Interval{Lo: band.Hi, Hi: band.Lo}
}

// between is what a hull must take in to hold each report, and to reach each band, of the samples between two.
// A reply may have shown any of those.
func (s *Store) between(sampleGroup *SampleGroup, sensor int32, earlier, later int64) interval.Interval {
	all := nothing
	for k := max(earlier+1, later-sampleGroup.rowMask); k < later; k++ {
		if c := &s.row(sampleGroup, k)[sensor-sampleGroup.First]; c.holds(k) && Basis(c.mark&1) == Read {
			all = all.Hull(c.Interval)
		} else if c.holds(k) {
			all = all.Hull(nearEnds(c.Interval))
		}
	}
	return all
}

// readsBetween is between for a live sensor. It has the reads that follow a sample or a report, but for the latest.
func (s *Store) readsBetween(sensor int32, sample int64, seq uint32) interval.Interval {
	all, reads := nothing, s.reads[sensor]
	for i := len(reads) - 2; i >= 0 && (reads[i].sample > sample || reads[i].seq > seq); i-- {
		all = all.Hull(reads[i].value)
	}
	return all
}

// AllEarlier is At for some sensors of a view that is for Earlier. It also returns the oldest sample behind those intervals,
// and until when they stand unless the station's revision changes.
func (v *View) AllEarlier(have []interval.Interval, sensors []int32) (oldest int64, until clock.Time) {
	oldest, until = NoSample, v.silentAt()
	calm, byRate := v.now < until && !v.sampleGroup.Troubled, false
	for i, sensor := range sensors {
		var basis Basis
		var held bool
		if have[i], _, held = v.Held(sensor); held && calm && v.store.sketches[sensor].sample == v.Last {
			oldest = min(oldest, v.Last)
			continue
		}
		var sample int64
		if have[i], basis, sample = v.Dated(sensor); v.changesUnseen(sensor, basis, sample) {
			until = v.now
		}
		oldest, byRate = min(oldest, sample), byRate || basis == Missing && sample != NoSample
	}
	if byRate {
		until = min(until, v.ratesStand())
	}
	return oldest, until
}

// ratesStand is until when the declared rates surely stand in for the same samples as now.
func (v *View) ratesStand() clock.Time {
	present := v.store.View(v.store.sensors[v.sampleGroup.First].SampleGroup, Instant{At: v.now})
	if !present.Known || present.First != present.Last {
		return v.now
	}
	return present.Ends
}

// changesUnseen reports whether time, or another instant in the same sample, could give a sensor another interval.
func (v *View) changesUnseen(sensor int32, basis Basis, sample int64) bool {
	state := &v.store.sensors[sensor]
	// A device may yet be found to have had its turn later than the view allows for.
	restsOnLimits := sample == NoSample || basis == Missing
	if restsOnLimits && (state.narrowed || state.OutOfRange || v.sampleGroup.Timed() || v.sampleGroup.Kind != wire.Periodic) {
		return true
	}
	return sample != NoSample && state.isUnhealthy()
}

// VouchedUntil is the last instant, up to a given one, that a sample group's station has surely vouched for. It is -Never if there is none.
func (s *Store) VouchedUntil(sampleGroup int32, latest Instant) clock.Time {
	b := &s.sampleGroups[sampleGroup]
	vouched := s.stations[b.Station].Vouched
	_, reading, known := s.SamplingClock(b.Station, latest)
	if !known || b.Kind != wire.Periodic || vouched == -clock.Never {
		return -clock.Never
	}
	ends := clock.StartOf(vouched.Sample(b.Period)+1, b.Period)
	// The doubt about a clock is greater at an instant that is further from its last frame.
	before := clock.After(latest.At, ends.Sub(reading)-wire.Tick)
	return min(latest.At, clock.After(latest.At, before.Sub(latest.At)))
}
