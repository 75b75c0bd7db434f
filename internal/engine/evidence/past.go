package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A probe about a still asks for nothing later, since any later reading would widen that still for every question.

// MayAskPast reports whether a probe of the view's sample alone could be of use: nothing later has been read or asked for.
func (v *View) MayAskPast(sensor int32) bool {
	state, last := &v.store.sensors[sensor], &v.store.probes[sensor]
	return v.Known && v.sampleGroup.Kind == wire.Periodic && !state.isFed && !state.Carried() && !state.isUnhealthy() &&
		state.ReadAt <= v.Last && (!last.Sent || last.Through <= v.Last)
}

// SinceNewestReport is when the sample of a periodic sensor's newest report has surely begun, or -Never unless that is after the view's.
func (v *View) SinceNewestReport(sensor int32) clock.Time {
	if state := &v.store.sensors[sensor]; state.Seq != 0 {
		return v.sinceLater(state.ReadAt)
	}
	return -clock.Never
}

// SinceLatest is the same for its newest evidence of any kind.
func (v *View) SinceLatest(sensor int32) clock.Time {
	if state := &v.store.sensors[sensor]; state.latestSeq != 0 {
		return v.sinceLater(state.LatestSample)
	}
	return -clock.Never
}

func (v *View) sinceLater(sample int64) clock.Time {
	ahead := sample - v.Last
	if !v.Known || v.sampleGroup.Kind != wire.Periodic || ahead <= 0 || ahead > v.sampleGroup.rowMask {
		return -clock.Never
	}
	return clock.NoLater(v.Settled, time.Duration(ahead)*v.sampleGroup.Period).Add(v.Doubt + wire.Tick)
}

// renumberLater is for a report that ends before the sensor's latest evidence. That stays true, and is now no older than the report.
func (s *Store) renumberLater(sensor draft, r *wire.Report) {
	if sensor.latestSeq == 0 || sensor.LatestSample <= r.Sample {
		return
	}
	sampleGroup := &s.sampleGroups[sensor.SampleGroup]
	for k := max(r.Sample+1, sensor.LatestSample-sampleGroup.rowMask); k <= sensor.LatestSample; k++ {
		if c := &s.row(sampleGroup, k)[sensor.index-sampleGroup.First]; c.holds(k) {
			c.mark = 2*r.Seq | c.mark&1
		}
	}
	sensor.latestSeq = r.Seq
}
