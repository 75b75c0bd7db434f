package evidence

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// A station whose clock has stood still takes its samples for newer than they are, and goes on sampling fed values beyond their heartbeats.
// Only a second clock can tell. A value may be days old, and a stationClock remembers only seconds, and nothing across a long silence.

const (
	// maxLeads bounds what is kept of one station's clock. Leads that differ by up to leadGrain are kept as one.
	maxLeads, leadGrain = 32, time.Millisecond
	// A busy server's bound on a clock moves by up to leadNoise with no stop. Such a fall adds to the age of samples, but voids none.
	leadNoise = 100 * time.Millisecond
)

// leads is how far at most one process's sampling clock has been ahead of this server's, oldest first. A lead that falls shows a stop.
// Where two are kept as one it has the higher lead, so no stop is ever forgotten, however short or old.
type leads struct {
	process uint64
	all     []Lead
	// latest is that of the last frame. The clock last stood still before it read stoppedBy.
	latest    Lead
	stoppedBy clock.Time
	// level is the lead that stops are measured from. It follows drift, but no rise that is only a doubt.
	level time.Duration
}

// note takes a frame's lead, and the least that this can be. It reports whether the lead has fallen far enough to void a sample.
func (l *leads) note(process uint64, next Lead, least time.Duration) (fallen bool) {
	if l.process != process || len(l.all) == 0 {
		*l = leads{process, []Lead{next}, next, -clock.Never, next.Ahead}
		return false
	}
	mostDrift := clock.NoLater(l.latest.From, next.From.Sub(l.latest.From)).Sub(next.From)
	if fallen = l.latest.Ahead-next.Ahead > leadNoise; l.level-mostDrift-next.Ahead > leadNoise {
		l.level, fallen = next.Ahead, true
		l.stoppedBy = next.From
	}
	l.latest, l.level = next, max(l.level-mostDrift, min(next.Ahead, max(l.level+mostDrift, least)))
	if last := &l.all[len(l.all)-1]; (next.Ahead - last.Ahead).Abs() <= leadGrain {
		last.Ahead = max(last.Ahead, next.Ahead)
	} else if l.all = append(l.all, next); len(l.all) > maxLeads {
		l.joinClosest()
	}
	return fallen
}

// joinClosest makes one of the two neighbours for which that adds the least share to any age.
func (l *leads) joinClosest() {
	closest, least := 0, math.Inf(1)
	for i := range len(l.all) - 2 {
		if share := float64((l.all[i].Ahead - l.all[i+1].Ahead).Abs()) / float64(l.latest.From.Sub(l.all[i+2].From).Abs()+Slack); share < least {
			closest, least = i, share
		}
	}
	l.all[closest].Ahead = max(l.all[closest].Ahead, l.all[closest+1].Ahead)
	l.all = slices.Delete(l.all, closest+1, closest+2)
}

// stoodSince is how long the clock may have stood still since a reading. A station samples no value that came before the first lead.
func (l *leads) stoodSince(reading clock.Time) time.Duration {
	for i, lead := range slices.Backward(l.all) {
		// It may have stood at the very reading that showed that, which the link rounds down.
		if lead.From.Add(wire.Tick) <= reading || i == 0 {
			return max(0, lead.Ahead-l.latest.Ahead)
		}
	}
	return 0
}

// stoodSinceFed is stoodSince for a fed value's date. One from just after a stop may be of a backlog, and its station need not know of that stop.
func (l *leads) stoodSinceFed(measured clock.Time) time.Duration {
	stood := l.stoodSince(measured)
	if before := l.stoodSince(measured.Add(-source.LongestCatchUp)); before > stood+leadNoise {
		return before
	}
	return stood
}

// export ends with the latest.
func (l *leads) export() []Lead {
	if len(l.all) == 0 {
		return nil
	}
	return append(slices.Clip(l.all), l.latest)
}

// adopt puts another server's leads in place of those here. The latest of both must be of the same moment.
func (l *leads) adopt(theirs []Lead, stoppedBy *clock.Time) {
	if len(theirs) == 0 || len(l.all) == 0 {
		return
	}
	shift := l.latest.Ahead - theirs[len(theirs)-1].Ahead
	l.all = slices.Clone(theirs)
	for i := range l.all {
		if l.all[i].Ahead += shift; stoppedBy == nil && i > 0 && l.all[i].Ahead < l.all[i-1].Ahead {
			l.stoppedBy = max(l.stoppedBy, l.all[i].From) // The last release keeps only the falls that are stops.
		}
	}
	if stoppedBy != nil {
		l.stoppedBy = max(l.stoppedBy, *stoppedBy)
	}
	for len(l.all) > maxLeads {
		l.joinClosest()
	}
}

// noteLead takes the bounds on a station's clock that a frame has left.
func (s *Store) noteLead(station int32, lead Lead, least time.Duration) {
	state := &s.stations[station]
	if state.Process != nil && state.leads.note(state.Process.Key, lead, least) {
		s.voidOutlived(station)
	}
}

// SharedStop takes a proven stop of this server's clock, before ClockLost. The stations that share that clock show it by no lead.
func (s *Store) SharedStop(now clock.Time, shares func(station int32) bool) {
	for i := range int32(len(s.stations)) {
		if state := &s.stations[i]; state.fed && state.sampling.Known() && shares(i) {
			_, most := state.sampling.Theirs(now)
			state.leads.stoppedBy = max(state.leads.stoppedBy, most)
			s.voidOutlived(i)
		}
	}
}

// voidOutlived must follow a stop, and the dating of samples that were kept through an edit.
func (s *Store) voidOutlived(station int32) {
	if !s.stations[station].fed {
		return
	}
	s.revise(station)
	s.eachFed(station, func(sampleGroup *SampleGroup, index int32, _ *fed) {
		latest := s.sensors[index].LatestSample
		for k := latest - sampleGroup.rowMask; k <= latest; k++ {
			if c := s.row(sampleGroup, k)[index-sampleGroup.First]; c.holds(k) && s.outlived(index, k) {
				s.write(index, func(sensor draft) { s.record(sensor, k, c.Interval, c.mark) })
			}
		}
	})
}

// outlived reports whether a sample may have been taken of a fed value that no longer stood. It then proves only the limits.
func (s *Store) outlived(index int32, k int64) bool {
	sensor := &s.sensors[index]
	sampleGroup := &s.sampleGroups[sensor.SampleGroup]
	if !sensor.isFed || sampleGroup.Kind != wire.Periodic {
		return false
	}
	if s.feds[index].OwnClock {
		// The device went on to later samples while the station's clock stood still. It may have stood at the very reading that showed that, which the link rounds down.
		return clock.StartOf(k, sampleGroup.Period) < s.stations[sampleGroup.Station].leads.stoppedBy.Add(wire.Tick)
	}
	measured := s.measuredFrom(sampleGroup, index, k)
	stood := s.stations[sampleGroup.Station].leads.stoodSinceFed(measured)
	return stood > leadNoise && clock.StartOf(k, sampleGroup.Period).Sub(measured)+stood > s.feds[index].Heartbeat
}

// stepOf allows for a stop that is too short to void a fed sample, but has put its value beyond its heartbeat.
func stepOf(spec wire.Spec, feeding source.Feeding) float64 {
	if feeding.IsFed() && !feeding.OwnClock {
		feeding.Heartbeat += leadNoise
	}
	return feeding.MaxStep(spec)
}
