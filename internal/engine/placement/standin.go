package placement

import (
	"slices"
)

// MostLoad is the share of its cores past which a server is given no copy in place of an absent one's.
const MostLoad = 0.7

// wanted is a partition's home, with a stand-in for each server that is absent, or could not take it. So a loss moves only the copies that it took.
// An absent server that is back keeps what it still holds, and gets more only for another centre's sake, or if no other could.
// known has the servers that count as known to the field, whatever links they have just now.
func (t *Table) wanted(partition uint64, site Site, known func(server int) bool) []int {
	home, r, h := t.home(partition, site.Voters), t.Of(t.Era, partition), site.Healing
	unfit := func(server int) bool {
		return !r.Has(server) && (h.behind(server) || h.cuts(server, r.Servers()...) > 0 || !known(server) && slices.Contains(site.Unknown, server))
	}
	var present []int
	for _, server := range home {
		if !t.isAbsent(server) && !unfit(server) && (r.Has(server) || h.cuts(server, present...) == 0) {
			present = append(present, server)
		}
	}
	return t.filled(present, len(home), r, site, func(server int) int {
		return 2*oneIf(h.lost(server) && t.isAbsent(server) || h.away(server) && !r.Has(server)) + oneIf(unfit(server))
	})
}

// filled adds the best of the other voters to a list, until it has so many. It takes those with the least trouble first.
func (t *Table) filled(servers []int, count int, r *Replicas, site Site, trouble func(server int) int) []int {
	drawbacks := func(server int) []int {
		seated := r.Has(server)
		returns := t.isAbsent(server) && !seated
		return []int{
			trouble(server), site.Healing.cuts(server, servers...), oneIf(returns && !site.Healing.well(server)),
			oneIf(t.sharesCentre(server, servers, site.Voters)), oneIf(!seated), oneIf(t.isAbsent(server)),
			oneIf(!site.Serving(server)), oneIf(slices.Contains(site.Unknown, server)), oneIf(!t.hasRoom(server, site)), t.SeatsOn(server),
		}
	}
	for len(servers) < count {
		others := slices.DeleteFunc(slices.Clone(site.Voters), func(server int) bool { return slices.Contains(servers, server) })
		servers = append(servers, slices.MinFunc(others, func(a, b int) int { return slices.Compare(drawbacks(a), drawbacks(b)) }))
	}
	slices.Sort(servers)
	return servers
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (t *Table) isAbsent(server int) bool { return slices.Contains(t.Absent, server) }

// sharesCentre is false in a site with too few centres to keep a partition's copies apart.
func (t *Table) sharesCentre(server int, with, voters []int) bool {
	return len(t.byCentre(voters)) >= Copies &&
		slices.ContainsFunc(with, func(other int) bool { return other != server && t.centre(other) == t.centre(server) })
}

// SeatsOn counts the partitions that a server is meant to hold.
func (t *Table) SeatsOn(server int) (n int) {
	for i := range t.Partitions {
		n += oneIf(t.Partitions[i].Has(server))
	}
	return n
}

// hasRoom counts the site's node and the new one.
func (t *Table) hasRoom(server int, site Site) bool {
	return site.Healing == nil || site.Healing.NodeLoad(server)*float64(t.SeatsOn(server)+2) <= MostLoad
}

func (t *Table) isReceiving(server int) bool {
	return slices.ContainsFunc(t.Partitions, func(r Replicas) bool { return r.Newcomer() == server })
}

// leavesAbsent reports whether a partition is to move off an absent server.
func (t *Table) leavesAbsent(r *Replicas, wanted []int) bool {
	return slices.ContainsFunc(r.Seats, func(s Seat) bool { return t.isAbsent(s.Server) && !slices.Contains(wanted, s.Server) })
}
