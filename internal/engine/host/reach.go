package host

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
)

// A silence, or a lag of the log, that has lasted for missAfter is no mere delay.
const missAfter = time.Second

// unknownToField lists the servers that have fewer field links than three others do, or none while another has some.
// The bar is not the best server's, so that one process with a short list, or a link that is slow to close, holds up no move.
func unknownToField(now clock.Time, peers *replica.Replica, voters []int) (unknown []int) {
	var servers []int
	var links []uint64
	for _, server := range voters {
		if s, told := peers.Standing(now, server); told {
			servers, links = append(servers, server), append(links, s.FieldLinks)
		}
	}
	ranked := slices.Sorted(slices.Values(links))
	for i, server := range servers {
		if links[i] < max(ranked[max(0, len(ranked)-placement.Copies)], min(1, slices.Max(ranked))) {
			unknown = append(unknown, server)
		}
	}
	return unknown
}

// noteMissed tells the front which partitions may be working out of this server's reach: another hears a server of theirs
// that this one does not, or has a later placement.
func (h *Host) noteMissed(now clock.Time, peers *replica.Replica, site placement.Site, table *placement.Table) {
	var unheard []int
	behind := false
	for _, server := range site.Voters {
		hears := func(other int) bool {
			well, _ := peers.Link(now, other, server)
			return well
		}
		if peers.Silence(now, server) > missAfter && slices.ContainsFunc(site.Voters, hears) {
			unheard = append(unheard, server)
		}
		s, _ := peers.Standing(now, server)
		behind = behind || s.Placed > table.Revision
	}
	if !behind {
		h.inStepAt = now
	}
	var missed []uint64
	for partition := uint64(1); partition < uint64(site.Partitions); partition++ {
		if now.Sub(h.inStepAt) > missAfter || slices.ContainsFunc(unheard, table.Of(site.Era, partition).Has) {
			missed = append(missed, partition)
		}
	}
	if h.front != nil {
		h.front.missed = missed
	}
}

// FarthestTrip is the longest round trip to a server that is being heard. It is zero unless the site is split.
func (h *Host) FarthestTrip() (longest time.Duration) {
	if site := h.front.site.Load(); site != nil {
		for _, p := range site.Peers {
			if site.At.Sub(p.Arrived) < missAfter && p.Trip < missAfter {
				longest = max(longest, p.Trip)
			}
		}
	}
	return longest
}
