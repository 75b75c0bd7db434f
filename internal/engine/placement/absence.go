package placement

import (
	"slices"
	"time"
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

func (h *Healing) lost(server int) bool { return h.acts() && h.away(server) }

// The next four give what has been seen, also during a hold.

func (h *Healing) away(server int) bool { return h != nil && h.servers[server].away >= h.Lost }

func (h *Healing) well(server int) bool { return h != nil && h.servers[server].well >= h.Lost }

// behind reports whether the log no longer reaches a server, so that it would not learn of a new seat.
func (h *Healing) behind(server int) bool { return h != nil && h.logs[server].away >= h.Lost }

// cuts counts those of the others to which a server's link is down.
func (h *Healing) cuts(server int, others ...int) (n int) {
	for _, other := range others {
		n += oneIf(h != nil && h.links[linkOf(server, other)].away >= h.Lost)
	}
	return n
}

// absentIn marks nobody while the site is so small that every server holds every partition.
func (t *Table) absentIn(site Site) (absent []int) {
	for _, server := range site.Voters {
		is := slices.Contains(t.Absent, server)
		if h := site.Healing; h.acts() {
			s := h.servers[server]
			is = s.away >= h.Absent || is && s.well < h.Back
		}
		if is && len(site.Voters) > Copies {
			absent = append(absent, server)
		}
	}
	return absent
}

// markLost makes those of a partition's servers absent that have cost it a rebuild. Two that come and go together would otherwise get it back each time.
func (t *Table) markLost(r *Replicas, site Site) {
	lost := slices.DeleteFunc(r.Servers(), func(server int) bool {
		return !site.Healing.lost(server) || !slices.Contains(site.Voters, server) || len(site.Voters) <= Copies
	})
	t.Absent = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.Absent, lost))))
}

// Returning is how long an absent server must still be well. It is zero while the server is away.
func (h *Healing) Returning(server int) time.Duration {
	if well := h.servers[server].well; well > 0 {
		return max(time.Second, h.Back-well)
	}
	return 0
}
