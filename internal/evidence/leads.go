package evidence

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// A station whose clock has stood still takes its fed values for newer than they are, and goes on sampling them beyond their heartbeats.
// Only a second clock can tell. A value may be days old, and a stationClock remembers only seconds, and nothing across a long silence.

const (
	// maxLeads bounds what is kept of one station's clock.
	maxLeads = 32
	// A busy server's bound on a clock moves by up to leadNoise with no stop. Fed values are not dated more closely than that.
	leadNoise = 100 * time.Millisecond
)

// leads is how far at most one process's sampling clock has been ahead of this server's, oldest first. A lead that falls shows a stop.
type leads struct {
	process uint64
	all     []Lead
	// latest is that of the last frame. The clock last stood still before it read stoppedBy. Drift does not count for that, however it adds up.
	latest    Lead
	stoppedBy clock.Time
}

// note reports whether the lead has fallen. It ignores a change of up to leadNoise.
func (l *leads) note(process uint64, next Lead) (fallen bool) {
	if l.process != process || len(l.all) == 0 {
		*l = leads{process, []Lead{next}, next, -clock.Never}
		return false
	}
	mostDrift := clock.NoLater(l.latest.From, next.From.Sub(l.latest.From)).Sub(next.From)
	if fallen = l.latest.Ahead-next.Ahead > leadNoise+mostDrift; fallen {
		l.stoppedBy = next.From
	}
	last := l.all[len(l.all)-1]
	if l.latest = next; (next.Ahead - last.Ahead).Abs() <= leadNoise {
		return fallen
	}
	if l.all = append(l.all, next); len(l.all) > maxLeads {
		l.all[1].Ahead = max(l.all[0].Ahead, l.all[1].Ahead)
		l.all = l.all[1:]
	}
	return fallen || next.Ahead < last.Ahead
}

// stoodSince is how long the clock may have stood still since a reading. A station samples no value that came before the first lead.
func (l *leads) stoodSince(reading clock.Time) time.Duration {
	for i, lead := range slices.Backward(l.all) {
		if lead.From <= reading || i == 0 {
			return max(0, lead.Ahead-l.all[len(l.all)-1].Ahead)
		}
	}
	return 0
}

// adopt puts another server's leads in place of the latest here, which must be of the same moment as its own latest.
func (l *leads) adopt(theirs []Lead) {
	if len(theirs) == 0 || len(l.all) == 0 {
		return
	}
	shift := l.all[len(l.all)-1].Ahead - theirs[len(theirs)-1].Ahead
	l.all = slices.Clone(theirs)
	for i := range l.all {
		if l.all[i].Ahead += shift; i > 0 && l.all[i].Ahead < l.all[i-1].Ahead {
			l.stoppedBy = max(l.stoppedBy, l.all[i].From)
		}
	}
}

// noteLead takes the upper bound on a station's clock that a frame has left.
func (s *Store) noteLead(station int32, lead Lead) {
	state := &s.Stations[station]
	if state.Process == nil || !state.leads.note(state.Process.Key, lead) || !state.fed {
		return
	}
	s.revise(station)
	s.eachFed(station, func(sampleGroup *SampleGroup, index int32, _ *fed) {
		latest := s.Sensors[index].LatestSample
		for k := latest - sampleGroup.rowMask; k <= latest; k++ {
			if c := s.row(sampleGroup, k)[index-sampleGroup.First]; c.holds(k) && s.outlived(index, k) {
				s.record(index, k, c.Interval, c.mark)
			}
		}
		s.redraw(index)
	})
}

// outlived reports whether a sample may have been taken of a fed value that no longer stood. It then proves only the limits.
func (s *Store) outlived(index int32, k int64) bool {
	sensor := &s.Sensors[index]
	sampleGroup := &s.SampleGroups[sensor.SampleGroup]
	if !sensor.isFed || sampleGroup.Kind != wire.Periodic {
		return false
	}
	if s.feds[index].OwnClock {
		// The device went on to later samples while the station's clock stood still. It may have stood at the very reading that showed that, which the link rounds down.
		return clock.StartOf(k, sampleGroup.Period) < s.Stations[sampleGroup.Station].leads.stoppedBy.Add(wire.Tick)
	}
	measured := s.measuredFrom(sampleGroup, index, k)
	stood := s.Stations[sampleGroup.Station].leads.stoodSince(measured)
	return stood > 0 && clock.StartOf(k, sampleGroup.Period).Sub(measured)+stood > s.feds[index].Heartbeat
}
