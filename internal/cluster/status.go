package cluster

import (
	"cmp"
	"slices"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

// PhaseEmpty is that of a server that waits for its cluster, or for a permit to found one.
const PhaseEmpty = "empty"

const phaseOutranked = "outranked"

// Status is one server's view of the cluster.
type Status struct {
	Self   int  `json:"self"`
	Leader int  `json:"leader"`
	Ready  bool `json:"ready"`
	// Phase is PhaseEmpty, "recovering", "catching up", "follower", "leader", or one in which it is Withdrawn.
	Phase   string         `json:"phase"`
	Epoch   uint64         `json:"epoch"`
	Ballot  uint64         `json:"ballot"`
	Commit  uint64         `json:"commit"`
	Applied uint64         `json:"applied"`
	Members []MemberStatus `json:"members"`
	// Cluster is the identity on this server's disk, and is empty on an empty one.
	Cluster string `json:"cluster"`
	// Group is the one whose log is on that disk.
	Group uint64 `json:"-"`
	// ReachedEpoch is the highest that this server knows of, even while it has no group.
	ReachedEpoch uint64 `json:"-"`
	// Supersedes names the clusters whose backups were restored into this one.
	Supersedes []string `json:"-"`
	// MayBeUnnamed says that a backup which names no cluster may be this one's.
	MayBeUnnamed bool `json:"-"`
	// Conflict, unless empty, tells an operator of disks that only they can choose between.
	Conflict string `json:"-"`
	// Witness is for the field to keep. It is zero unless this server is ready.
	Witness lineage.Witness `json:"-"`
	// Witnesses are those that the field has shown. Skipped is for this start, and is zero unless the server is ready.
	Witnesses []lineage.Witness `json:"-"`
	Skipped   lineage.Skipped   `json:"-"`
	// DiskFault, unless empty, is why this server's log cannot be written.
	DiskFault string `json:"-"`
}

// Lineage names the clusters whose place this one has taken, and then this one.
func (s Status) Lineage() []string { return append(slices.Clone(s.Supersedes), s.Cluster) }

// Withdrawn reports whether the cluster goes on without this server, whose registry must then be used for nothing.
func (s Status) Withdrawn() bool {
	return s.Phase == "removed" || s.Phase == "superseded" || s.Phase == phaseOutranked
}

// Unwritable reports whether so many disks have failed that the servers in reach have no majority of working ones.
func (s Status) Unwritable() bool {
	voters, working, failed := 0, 0, false
	for _, m := range s.Members {
		if failed = failed || m.DiskFault != ""; m.Voter {
			if voters++; m.Reachable && m.DiskFault == "" {
				working++
			}
		}
	}
	return failed && !isMajority(working, voters)
}

// MemberStatus describes one server. Only the leader knows Reachable and Lag.
type MemberStatus struct {
	Server    int    `json:"server"`
	Address   string `json:"address"`
	Voter     bool   `json:"voter"`
	Reachable bool   `json:"reachable"`
	Lag       uint64 `json:"lag"` // committed entries that are not known to be on its disk
	// DiskFault, unless empty, is why its log cannot be written.
	DiskFault string `json:"-"`
}

// Ready reports whether this server has caught up, holds its vote, knows the leader and keeps up with it.
func (m *Member) Ready() bool { return m.announced != 0 && !m.lagging() }

// Status returns this server's view.
func (m *Member) Status() Status {
	status := Status{Self: m.config.Self, Leader: m.announced, Ready: m.Ready(), Phase: m.phase(), Witness: m.Witness()}
	status.Witnesses, status.Skipped = slices.Clone(m.witnesses), m.skipped()
	status.Cluster, status.Group, status.Conflict = m.stored.Identity(), m.ownSummary().Group, m.conflict()
	var h *lineage.History
	if s := m.seat; s != nil && s.applied > 0 {
		h = &s.history
	} else {
		h = &m.ownSummary().History
	}
	status.Supersedes, status.MayBeUnnamed = slices.Clone(h.Supersedes), h.MayBeUnnamed()
	if s := m.seat; s != nil {
		status.Epoch, status.Ballot, status.Applied = s.term, s.ballot, s.applied
		status.Commit = s.node.BasicStatus().GetCommit()
	}
	status.ReachedEpoch = max(status.Epoch, m.epochAtStart)
	r, addresses := m.currentMemberList(), m.addresses()
	var stored map[int]uint64
	if m.lead != nil {
		stored = m.storedByServer()
	}
	for _, server := range r.Servers() {
		p := r[server]
		member := MemberStatus{Server: server, Address: cmp.Or(addresses[server]...), Voter: p.Voter != 0 && p.Learner == 0}
		if m.lead != nil {
			member.Reachable = m.hears(p)
			member.Lag = status.Commit - min(status.Commit, stored[server])
		}
		status.Members = append(status.Members, member)
	}
	return status
}

func (m *Member) phase() string {
	switch {
	case m.stored.Barred == disk.Superseded || m.now < m.doubtedUntil:
		return "superseded"
	case m.leading():
		return "leader"
	case m.Ready():
		return "follower"
	case m.unlisted || m.stored.Barred == disk.Removed && m.seat == nil:
		return "removed"
	case m.outranked:
		return phaseOutranked
	case m.hasLeader():
		return "catching up"
	case m.awaitsPermit():
		return PhaseEmpty
	default:
		return "recovering"
	}
}
