package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A probe about a still asks for nothing later, since any later reading would widen that still for every question.

// freshFor is how long a fresh query keeps a sample group from being left to stills. Each change between the two costs many probes.
const freshFor = 15 * time.Second

// NoteFresh says that a fresh query has depended on a sample group's vouches.
func (s *Store) NoteFresh(now clock.Time, sampleGroup int32) {
	s.sampleGroups[sampleGroup].freshUntil = now.Add(max(freshFor, s.sampleGroups[sampleGroup].Period))
	s.sampleGroups[sampleGroup].wasFresh = true
}

// AskedFresh reports whether fresh queries keep bringing later evidence of a sample group.
func (b *SampleGroup) AskedFresh(now clock.Time) bool { return b.wasFresh && now < b.freshUntil }

// MayAskPast reports whether a probe of the view's sample alone could be of use: nothing later has been read or asked for.
func (v *View) MayAskPast(sensor int32) bool {
	state, last := &v.store.sensors[sensor], &v.store.probes[sensor]
	return v.Known && v.sampleGroup.Kind == wire.Periodic && !state.isFed && !state.Carried() && !state.isUnhealthy() &&
		state.ReadAt <= v.Last && (!last.Sent || last.Through <= v.Last)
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
