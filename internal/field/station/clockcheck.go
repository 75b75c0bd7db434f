package station

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// CheckClock reports whether a server on another machine has shown that this clock lost no more than is bearable between two past readings.
// If none has, the station's own server is asked, unless it cannot tell, or has already answered since the sensor's turn.
// Any acknowledgement will do, so that takes only an empty frame.
func (h *Host) CheckClock(now clock.Time, station int, from, to, turn clock.Time, bearable time.Duration) (ran, asked bool) {
	own := h.routeOf[station]
	for _, r := range h.routes {
		for i := range r.links {
			lost, until, ok := r.links[i].stops.Unseen.Since(from)
			if !ok || r.links[i].local {
				continue
			}
			if until > to && lost <= bearable {
				return true, false
			}
			asked = asked || r == own && i == r.inUse && until <= turn.Add(-2*wire.Tick)
		}
	}
	s, sampling := &h.stations[station], h.Driver.Sampling(station, now)
	willDo := func(f wire.Frame) bool { return !f.Routine() && f.Sampling > sampling.Add(to.Sub(now)) }
	if asked && !slices.ContainsFunc(s.unacked, willDo) {
		s.checkOwed, s.speakBy, h.due[station] = true, min(s.speakBy, sampling), now
	}
	return false, asked
}

// Comparisons counts the messages that this clock has been compared with. Only one of them can answer CheckClock.
func (h *Host) Comparisons() int { return h.comparisons }
