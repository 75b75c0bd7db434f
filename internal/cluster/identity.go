package cluster

import (
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

// A cluster draws a random identity when it is founded on empty disks, and every snapshot carries it.

func (m *Member) drawIdentity() string { return fmt.Sprintf("%016x", m.random.Uint64()) }

// Origin is what a backup says of where it was made.
type Origin struct {
	Clusters []string
	Group    uint64 // zero if it is not told
	// Epoch is the highest that its server knew of, or zero.
	Epoch uint64
}

// Restore is Propose for the change that restores a backup.
// Its clusters are superseded if and only if the change is made, and their servers stop when they hear of that.
func (m *Member) Restore(data []byte, from Origin, done func(error)) {
	others := slices.DeleteFunc(slices.Clone(from.Clusters), func(cluster string) bool { return m.ownSummary().IsNamed(cluster) })
	if len(others) > 0 && from.Group != 0 {
		m.remark(disk.Remark{SavedBy: from.Group})
	}
	m.enqueue(&proposal{kind: disk.EntryRestored, data: data, supersedes: strings.Join(others, " "), done: done})
}

func (m *Member) bar(why disk.Bar) {
	if m.stored.Barred != why {
		m.write(disk.Write{Barred: why})
	}
}

// mayBelongElsewhere keeps an empty server out of a new cluster. It may belong to one that has grown
// since its list of servers was made, and whose other servers will then call it.
func (m *Member) mayBelongElsewhere() bool {
	return m.stored.Snapshot == nil && (m.now < m.listenUntil || m.view().Claimant() != 0)
}

// PermitFounding says whether an operator wants a new cluster. Empty disks look the same on a site's first day and after a total loss.
func (m *Member) PermitFounding(permitted bool) { m.mayFoundAnew, m.summary = permitted, nil }

// OnlyRejoin keeps this server out of every founding until it has had a leader. why is for an operator. Call it before Run.
func (s *Server) OnlyRejoin(why string) { s.member.onlyRejoins = why }

// awaitsPermit reports whether this server is empty, has heard of no cluster, and knows of no server that may found one.
func (m *Member) awaitsPermit() bool {
	return m.stored.Snapshot == nil && !m.mayFoundAnew && m.free() && !m.mayBelongElsewhere() && !m.hearsFounder()
}

// hearsFounder reports whether another server that has no leader may found.
func (m *Member) hearsFounder() bool {
	return m.heard.First(func(w *lineage.Word) bool {
		return w.Seeks() && w.Seek.Disk.Voter && (m.stored.Snapshot == nil || !w.Seek.Disk.Log.Empty())
	}) != 0
}

// mayFoundWith takes the identity on a founder's disk.
func (m *Member) mayFoundWith(identity string) bool {
	if identity == "" {
		return m.stored.Snapshot == nil && !m.mayBelongElsewhere()
	}
	return !m.ownSummary().Foreign(identity)
}
