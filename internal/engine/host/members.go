package host

import (
	"slices"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/engine/replica"
)

// membersOf is the members as server self has applied them. A generation of evidence begins with each of the log's renewals.
func membersOf(self int, a cluster.Applied) replica.Members {
	m := replica.Members{
		Cluster:    a.Cluster,
		Group:      a.Group,
		Generation: a.Renewal.Epoch,
		Founders:   replica.List{Index: a.Renewal.Index, Servers: a.Renewal.Voters},
		Voters:     replica.List{Index: a.Index},
	}
	for _, s := range a.Servers {
		if s.Votes {
			m.Voters.Servers = append(m.Voters.Servers, s.Server)
		}
		if s.Start == (cluster.Start{}) {
			continue
		}
		// A renewal lies within one Raft group, so the index alone orders its starts.
		id := replica.Identity{Server: s.Server, Start: s.Start.Index + 1}
		if m.Starts = append(m.Starts, id); s.Server == self && s.Start == a.Self {
			m.Self, m.Founder = id, s.Start.Index <= a.Renewal.Index
		}
	}
	return m
}

// seatBits holds the revisions of a placement's table, of which a move takes two.
const seatBits = 24

// partitionMembers is the members of one partition, given the site's. A server that is seated there again has forgotten all,
// just as one that restarts has. So its identity rises with either.
func partitionMembers(site replica.Members, r *placement.Replicas) replica.Members {
	m := replica.Members{
		Cluster: site.Cluster, Group: node.EraOf(site), Generation: r.Generation,
		Founders: replica.List{Index: r.Founded}, Voters: replica.List{Index: r.Changed, Servers: r.Servers()},
	}
	for _, f := range r.Founders {
		m.Founders.Servers = append(m.Founders.Servers, f.Server)
	}
	for _, seat := range r.Seats {
		start := startOf(site, seat.Server)
		if start == 0 {
			continue
		}
		id := replica.Identity{Server: seat.Server, Start: start<<seatBits + seat.Since}
		if m.Starts = append(m.Starts, id); seat.Server == site.Self.Server {
			m.Self, m.Founder = id, seat.Since <= r.Founded && slices.Contains(r.Founders, placement.Founder{Server: seat.Server, Start: start})
		}
	}
	return m
}

func startOf(m replica.Members, server int) uint64 {
	if i := slices.IndexFunc(m.Starts, func(id replica.Identity) bool { return id.Server == server }); i >= 0 {
		return m.Starts[i].Start
	}
	return 0
}
