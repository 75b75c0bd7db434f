package cluster

import (
	"maps"
	"slices"
)

// A cluster's generations count on from the Unix time, in microseconds, at which it began from empty disks.
// It never has as many as clusterSpan, so disks that are further apart than that are of different clusters.
const clusterSpan = 1_000_000

func ofLaterCluster(generation, than uint64) bool { return generation > than+clusterSpan }

// leastGeneration dates a new cluster.
func (m *Member) leastGeneration() uint64 {
	if m.stored.snapshot != nil {
		return 0
	}
	return uint64(max(0, m.config.WallClock().UnixMicro()))
}

// strangers lists the servers that have shown themselves to be of another cluster than this one's disk, while it has no leader.
func (m *Member) strangers() (servers []int) {
	own := m.stored.stamp()
	if m.hasLeader() || own.empty() {
		return nil
	}
	for _, server := range slices.Sorted(maps.Keys(m.seekers)) {
		log := m.seekers[server].Log
		if !log.empty() && ofLaterCluster(max(log.Generation, own.Generation), min(log.Generation, own.Generation)) {
			servers = append(servers, server)
		}
	}
	if m.declined != 0 && !slices.Contains(servers, m.declined) {
		servers = append(servers, m.declined)
	}
	return servers
}
