package host

import (
	"slices"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A server's load is measured over weighEvery, which is longer than a collection or a copy takes.
const weighEvery = 5 * time.Second

// healer belongs to the site's loop, apart from returning.
type healer struct {
	watch *placement.Watch
	// The server had used so much coreTime at weighedAt.
	coreTime  time.Duration
	weighedAt clock.Time
	returning atomic.Pointer[map[int]time.Duration]
}

// healing watches the servers, whether or not this one leads. It is nil unless the site is split, and at level 2.
func (h *Host) healing(now clock.Time, site placement.Site, table *placement.Table) *placement.Healing {
	n, watch := h.site.Node.Peers(), h.healer.watch
	if site.Partitions <= 1 || h.level.Load() < wire.Level2 || n == nil {
		return nil
	}
	watch.SetVoters(site.Voters)
	servers := slices.Clone(site.Voters)
	for i := range table.Partitions { // A removed server may still have seats.
		servers = append(servers, table.Partitions[i].Servers()...)
	}
	for _, server := range slices.Compact(slices.Sorted(slices.Values(servers))) {
		well, away := n.Health(now, server)
		watch.Note(now, server, well, away)
	}
	for i, server := range site.Voters {
		if s, told := n.Standing(now, server); told {
			watch.NoteLog(now, server, s.Placed, table.Revision)
		}
		for _, other := range site.Voters[:i] {
			well, cut := n.Link(now, server, other)
			watch.NoteLink(now, server, other, well, cut)
		}
	}
	h.weigh(now)
	healing := &placement.Healing{Patience: h.config.Patience, Watch: watch, NodeLoad: n.NodeLoad, UnixMs: h.config.UnixMs()}
	healing.Held = h.config.HeldUntilMs != nil && healing.UnixMs < h.config.HeldUntilMs()
	returning := map[int]time.Duration{}
	for _, server := range table.Absent {
		returning[server] = healing.Returning(server)
	}
	h.healer.returning.Store(&returning)
	return healing
}

// weigh tells the load of one node, so that the leader can allow for copies that have come since.
func (h *Host) weigh(now clock.Time) {
	if span := now.Sub(h.healer.weighedAt); span >= weighEvery && h.config.CoreTime != nil {
		used := h.config.CoreTime()
		h.site.Node.Peers().SetNodeLoad(float64(used-h.healer.coreTime) / float64(span) / float64(len(h.Runners())))
		h.healer.coreTime, h.healer.weighedAt = used, now
	}
}

// Returning is how long an absent server must still be well before it is given partitions. It is zero while the server is away.
func (h *Host) Returning(server int) time.Duration {
	if returning := h.healer.returning.Load(); returning != nil {
		return (*returning)[server]
	}
	return 0
}
