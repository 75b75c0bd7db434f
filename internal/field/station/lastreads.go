package station

import (
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// LastRead is what a later start needs in order to see that a sensor has jumped meanwhile. The servers may have restarted too.
type LastRead struct {
	breach.Key
	Rate breach.Rate
	// The sensor was within Truth at some time since Since, which is on the sampling clock.
	Truth interval.Interval
	Since clock.Time
}

// LastReads has one for each sensor with a max_rate that has been read, by this start or an earlier one.
func (h *Host) LastReads(now clock.Time) (all []LastRead) {
	for key, t := range h.trails {
		if t.begun {
			t.listed = t.listed || t.readBy != ""
			since := clock.StartOf(t.last.sampleIn(wire.LiveSample), wire.LiveSample)
			all = append(all, LastRead{key, t.declared, t.last.truth, since.Add(-h.stoodSince(now, t.last.asked))})
		}
	}
	return all
}

// HasFirstReads reports whether some sensor has been read by this process, and LastReads has given no such read of it.
func (h *Host) HasFirstReads() bool {
	for _, t := range h.trails {
		if t.readBy != "" && !t.listed {
			return true
		}
	}
	return false
}

func recallTrails(reads []LastRead) trails {
	all := trails{}
	for _, r := range reads {
		last := read{truth: r.Truth, sample: r.Since.Sample(wire.LiveSample), length: wire.LiveSample, asked: r.Since}
		if t := all[r.Key]; t == nil || t.last.asked < r.Since {
			all[r.Key] = &trail{declared: r.Rate, last: last, floor: last, ceiling: last, begun: true}
		}
	}
	return all
}
