package cluster

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A server whose disk is full or hangs still votes and answers heartbeats, and acknowledges nothing.
// Raft then stops feeding it, and may keep a leader in place that can commit nothing. Neither ends by itself.

const (
	// lagLimit is shorter than a change waits to be confirmed, so a server that is named as lacking it knows that too.
	lagLimit = time.Second
	// stallLimit leaves a slow disk time to store a snapshot.
	stallLimit = 10 * time.Second
	// refoundingMemory outlasts the longest wait that refoundings lead to.
	refoundingMemory = 10 * time.Minute
)

// refoundings counts the groups in a row that this server has seen led and then replaced.
// Disks that are only slow look stalled, and a founding gives them more to write. So each doubles the wait.
type refoundings struct {
	count  int
	lastAt clock.Time
}

func (r refoundings) recent(now clock.Time) int {
	if now.Sub(r.lastAt) > refoundingMemory {
		return 0
	}
	return r.count
}

func (m *Member) noteFounding() {
	if r := m.refoundings; m.leaderAt > r.lastAt {
		m.refoundings = refoundings{min(r.recent(m.now)+1, maxDoublings), m.now}
	}
}

// milestone is a commit index or an epoch, and when it was reached or heard of.
type milestone struct {
	index uint64
	at    clock.Time
}

// hearCommit takes the leader's commit index. The one that Raft sends stops at what the follower has acknowledged.
func (m *Member) hearCommit(index uint64) {
	s := m.seat
	if s.heardCommit = max(s.heardCommit, index); s.applied >= s.owed.index {
		s.owed = milestone{index, m.now}
	}
}

func (m *Member) lagging() bool {
	s := m.seat
	return s != nil && s.applied < s.owed.index && m.now.Sub(s.owed.at) > lagLimit
}

// stallPatience allows for a disk that showed at the founding how slow it is. A snapshot and a commit take several times the syncs of a promise.
func (m *Member) stallPatience() time.Duration {
	const promises = 8
	return min((stallLimit+promises*m.seat.promiseTook)<<m.refoundings.recent(m.now), stallLimit<<maxDoublings)
}

// leaveIfStalled makes way for a founding. A server that has restarted gets its vote back only by a commit, so a majority
// of disks can work while no majority of seats does.
func (m *Member) leaveIfStalled() {
	s, l := m.seat, m.lead
	if l == nil {
		return
	}
	last := must(s.log.LastIndex())
	if s.applied == last || s.applied != l.moved.index || m.sendingSnapshot() {
		l.moved = milestone{s.applied, m.now}
	}
	if m.now.Sub(l.moved.at) < m.stallPatience() {
		return
	}
	stored, voters := m.storedByServer(), s.memberList.Voters()
	working := slices.DeleteFunc(slices.Clone(voters), func(server int) bool {
		w := m.heard.Of(server, false)
		mayFound := m.now.Sub(w.SoughtAt) < seekMemory && w.Seek.Free && s.memberList.Sound(server, &w.Seek.Disk)
		return !mayFound && (stored[server] < last || !m.hears(s.memberList[server]))
	})
	if isMajority(len(working), len(voters)) {
		m.leaveSeat()
	}
}
