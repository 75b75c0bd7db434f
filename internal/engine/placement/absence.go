package placement

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Patience is how long healing waits. Only the cost of needless moves rests on it, and never the truth of a reply.
type Patience struct {
	// A partition is rebuilt once most of its servers have been away for Lost.
	Lost time.Duration
	// A server is absent once it has been away for Absent, and until it has been well for Back.
	Absent, Back time.Duration
}

// UsualPatience lets a server restart, or its machine boot, before its partitions move.
var UsualPatience = Patience{Lost: 10 * time.Second, Absent: time.Minute, Back: 10 * time.Minute}

const (
	// No more than longestGap counts between two looks, so that a pause of this server is not held against another.
	longestGap = 250 * time.Millisecond
	// A server that is away for less than hiccup still counts as having been well.
	hiccup = time.Second
)

// Watch times how long each server has been away, or well. Every server keeps one, so that a new leader need not start again.
type Watch struct{ spells map[int]spell }

type spell struct {
	at         clock.Time
	away, well time.Duration
}

// Note takes what a majority says of a server now. If it agrees on neither, the time counts for nothing.
func (w *Watch) Note(now clock.Time, server int, well, away bool) {
	if w.spells == nil {
		w.spells = map[int]spell{}
	}
	s, known := w.spells[server]
	switch gap := min(now.Sub(s.at), longestGap); {
	case !known:
	case away:
		if s.away += gap; s.away >= hiccup {
			s.well = 0
		}
	case well:
		s.away, s.well = 0, s.well+gap
	}
	s.at = now
	w.spells[server] = s
}

// Healing is what the leader knows for that.
type Healing struct {
	Patience
	*Watch
	// Held says that an operator wants no healing to begin.
	Held bool
	// NodeLoad is the share of a server's cores that one of its nodes takes, on average.
	NodeLoad func(server int) float64
	UnixMs   int64
}

func (h *Healing) acts() bool { return h != nil && !h.Held }

func (h *Healing) lost(server int) bool { return h.acts() && h.spells[server].away >= h.Lost }

// absentIn marks nobody while the site is so small that every server holds every partition.
func (t *Table) absentIn(site Site) (absent []int) {
	for _, server := range site.Voters {
		is := slices.Contains(t.Absent, server)
		if h := site.Healing; h.acts() {
			s := h.spells[server]
			is = s.away >= h.Absent || is && s.well < h.Back
		}
		if is && len(site.Voters) > Copies {
			absent = append(absent, server)
		}
	}
	return absent
}

// Returning is how long an absent server must still be well. It is zero while the server is away.
func (h *Healing) Returning(server int) time.Duration {
	if well := h.spells[server].well; well > 0 {
		return max(time.Second, h.Back-well)
	}
	return 0
}
