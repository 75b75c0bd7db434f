package host

import (
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/replica"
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
