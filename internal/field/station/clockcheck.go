package station

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// CheckClock reports whether a server has shown that this clock ran from one reading until after another, which is past.
// If none has but the station's own server still can, that is asked. Any acknowledgement will do, so it takes only an empty frame.
func (h *Host) CheckClock(now clock.Time, station int, from, to clock.Time) (ran, asked bool) {
	own := h.routeOf[station]
	for _, r := range h.routes {
		for i := range r.links {
			until, steady := r.links[i].stops.RanUntil(from)
			if steady && until > to {
				return true, false
			}
			asked = asked || steady && r == own && i == r.inUse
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
