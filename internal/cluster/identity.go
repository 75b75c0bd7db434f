package cluster

import (
	"fmt"
	"maps"
	"slices"

	"halden.example/bracket/internal/clock"
)

// A cluster draws a random identity when it is founded on empty disks, and every snapshot carries it.
// Nothing on two clusters' disks says which one is wanted: a restore after a total loss looks just like a start
// on unmounted volumes. So a server neither joins nor founds with a stranger, a server whose disk is of another cluster.
// It counts as missing, and only an operator replaces its disk.

// diskMemory is how long a message shows that its sender's disk is there. It spans several of a leader's calls.
const diskMemory = 3 * seekMemory

// otherDisks is what a server has heard of other servers' disks.
type otherDisks struct {
	strangers map[int]clock.Time // when each was last heard
	// claimant is the last server with a log that sought or welcomed this one.
	claimant  int
	claimedAt clock.Time
}

func (m *Member) drawIdentity() string { return fmt.Sprintf("%016x", m.random.Uint64()) }

// identity is empty on an empty disk.
func (s *Stored) identity() string {
	if s.snapshot == nil {
		return ""
	}
	return s.snapshot.Cluster
}

// foreign reports whether this disk and one with that identity are of two clusters.
func (m *Member) foreign(identity string) bool {
	own := m.stored.identity()
	return own != "" && identity != "" && identity != own
}

// meet notes the identity that a server has shown, and reports whether it is a stranger.
func (m *Member) meet(server int, identity string) bool {
	if m.foreign(identity) {
		m.strangers[server] = m.now
		delete(m.seekers, server)
		return true
	}
	delete(m.strangers, server)
	if identity != "" {
		m.claimant, m.claimedAt = server, m.now
	}
	return false
}

// mayBelongElsewhere keeps an empty server out of a new cluster. It may belong to one that has grown
// since its list of servers was made, and whose other servers will then call it.
func (m *Member) mayBelongElsewhere() bool {
	return m.stored.snapshot == nil && (m.now < clock.Time(m.config.ListenFirst) || m.claimant != 0 && m.now.Sub(m.claimedAt) < diskMemory)
}

// mayFoundWith takes the identity on a founder's disk.
func (m *Member) mayFoundWith(identity string) bool {
	if identity == "" {
		return m.stored.snapshot == nil && !m.mayBelongElsewhere()
	}
	return !m.foreign(identity)
}

// conflict tells an operator of disks that only they can choose between, or returns "".
func (m *Member) conflict() string {
	strangers := slices.DeleteFunc(slices.Sorted(maps.Keys(m.strangers)), func(server int) bool {
		return m.now.Sub(m.strangers[server]) > diskMemory
	})
	if len(strangers) > 0 {
		return fmt.Sprintf("server %d has a disk of cluster %s, and servers %v have disks of another. No disk is overwritten. "+
			"Stop the servers of the cluster that is not wanted, and start them on their real --data folders, or on empty ones",
			m.config.Self, m.stored.identity(), strangers)
	}
	if m.mayBelongElsewhere() && m.now.Sub(m.leaderAt) > 2*waitForMissing {
		return fmt.Sprintf("server %d is empty, and founds no cluster while server %d has a log. Start the rest of that cluster, "+
			"or else save it with `bracket backup --allow-stale`, empty every --data folder and restore", m.config.Self, m.claimant)
	}
	return ""
}
