package custody

import (
	"log/slog"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A lease lapses by its holder's own clock, which may have stood still. So a start that lost a station by silence may yet wake and ask,
// and no device can be made to refuse it. Until it is known to have let go, whoever reads the station is wary of its replies.

const (
	// maxSleepers bounds a tenure's list. The oldest goes first.
	maxSleepers = 8
	// A sleeper's last requests may still be in a serial server's queue when it lets go.
	lastRepliesWithin = 10 * time.Second
)

// sleepersAfter gives those of a tenure, once a claimant has it.
func (t *Tenure) sleepersAfter(c Claimant, hasLapsed bool) []Sleeper {
	all := slices.DeleteFunc(slices.Clone(t.Sleepers), func(s Sleeper) bool { return s.Claimant == c })
	if hasLapsed {
		all = append(all[max(0, len(all)+1-maxSleepers):], Sleeper{t.Holder, t.Serial})
	}
	return all
}

// forgetSleepers is for each that has since let go of the station, or whose machine has started it again.
func (k *Keeper) forgetSleepers(now clock.Time, v *View, w *Work) {
	for _, t := range v.Ledger {
		isGone := func(s Sleeper) (gone bool) {
			for _, l := range k.links {
				c := l.claims[t.Station]
				gone = gone || l.Claimant == s.Claimant && c != nil && c.Serial > s.Serial && len(c.Devices) == 0 || k.succeeds(now, l, s.Claimant, w)
			}
			return gone
		}
		if left := slices.DeleteFunc(slices.Clone(t.Sleepers), isGone); len(left) < len(t.Sleepers) {
			t.Sleepers = left
			w.put(t)
		}
	}
}

// IsWary reports whether a start that has lost the station may still send requests to its devices.
func (h *Holder) IsWary(station string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.stations[station]
	return s != nil && (s.isWary || time.Since(s.wasWaryAt) < lastRepliesWithin)
}

func (s *holding) setWary(g *Grant) {
	if g.Wary && !s.isWary {
		slog.Warn("changed values are read again, since the process that had this station may only be paused. If it is gone, say so with `bracket process stopped`", "station", g.Station)
	} else if s.isWary && !g.Wary {
		s.wasWaryAt = time.Now()
	}
	s.isWary = g.Wary
}
