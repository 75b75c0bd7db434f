package cluster

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
)

const (
	seekMemory, diskMemory = lineage.SeekMemory, lineage.DiskMemory
	// patience is how long a seat without a leader hopes for one before it would join another group.
	patience = 2 * ElectionTimeout
	// longestListen covers a leader's call over the longest link on which a server can serve.
	longestListen = 3 * time.Second
)

// search is the state of a server that is looking for a leader.
type search struct {
	leaderAt  clock.Time // when a leader was last heard, or the start
	freeAt    clock.Time
	seekAt    clock.Time
	known     disk.MemberList // loggedMemberList, kept while the log stands still
	summary   *lineage.Summary
	heard     lineage.Heard
	met       map[int]string // addresses that servers gave for themselves, newer than any member list here
	founding  *founding
	unlisted  bool // the leader says that this server is not in the cluster
	outranked bool // it has heard of a better log, and has not caught up since
	// Until doubtedUntil this server neither serves nor founds, since a stranger says that its cluster has been replaced.
	doubtedUntil clock.Time
	// mayFoundAnew says that this server may found on an empty disk, which makes a new cluster.
	mayFoundAnew bool
	// onlyRejoins, unless empty, is why it has no part in a founding.
	onlyRejoins string
	// gatheredAt is since when enough servers to found a group have been without a leader, or Never.
	gatheredAt clock.Time
	// listenUntil is when a server that has just started may begin to found.
	listenUntil clock.Time
	// failures counts its foundings in a row that have run out of time.
	failures    int
	refoundings refoundings
}

// KeepListening says that a caller is about to be heard. Over a long link, connecting takes more than Config.ListenFirst.
func (m *Member) KeepListening() {
	if m.now < m.listenUntil {
		m.listenUntil = max(m.listenUntil, min(m.now.Add(seekMemory+2*heartbeatInterval), clock.Time(longestListen)))
	}
}

// lastSeek is zero if none of that server's is remembered.
func (m *Member) lastSeek(server int) *lineage.Seek { return &m.heard.Of(server, false).Seek }

func (m *Member) hasLeader() bool { return m.seat != nil && m.seat.leader != raft.None }

func (m *Member) free() bool {
	return m.now >= m.freeAt && m.founding == nil && !m.hasLeader() && m.stored.Barred == "" && m.now >= m.doubtedUntil && m.onlyRejoins == ""
}

func (m *Member) knownMemberList() disk.MemberList {
	if m.known == nil {
		m.known = m.loggedMemberList()
	}
	return m.known
}

// currentMemberList returns the seat's member list, or the disk's until the seat has one.
func (m *Member) currentMemberList() disk.MemberList {
	if m.seat != nil && m.seat.memberList != nil {
		return m.seat.memberList
	}
	return m.knownMemberList()
}

// addresses lists every server that this one knows of, with where it may be, likeliest first.
// The configured address is kept beside the member list's, which cannot be changed while there is no leader.
func (m *Member) addresses() map[int][]string {
	all := map[int][]string{}
	add := func(server int, address string) {
		known := all[server]
		if address != "" && !slices.Contains(known, address) {
			known = append(known, address)
		}
		all[server] = known
	}
	for server, address := range m.met {
		add(server, address)
	}
	for server, p := range m.currentMemberList() {
		add(server, p.Address)
	}
	for server, address := range m.config.Servers {
		add(server, address)
	}
	return all
}

func (m *Member) runSearch() {
	if m.hasLeader() {
		m.freeAt, m.gatheredAt, m.failures, m.onlyRejoins = m.now.Add(patience), clock.Never, 0, ""
		for _, w := range m.heard {
			w.UsesVote = false
		}
		return
	}
	for _, w := range m.heard {
		if w.Seeks() && m.now.Sub(w.SoughtAt) > seekMemory {
			w.ForgetSeek()
		}
	}
	m.runFounding()
	if m.now < m.seekAt {
		return
	}
	m.seekAt = m.now.Add(heartbeatInterval)
	m.sendInvites() // First, or an invitee would hear that the founder is not free, and begin to found without it.
	for _, server := range m.others() {
		m.sendSeek(server)
	}
}

func (m *Member) sendSeek(to int) {
	seek := m.ownSeek()
	m.config.Network.Send(to, encode(kindSeek, &seek), false)
}

func (m *Member) others() []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.addresses())), func(server int) bool { return server == m.config.Self })
}

func (m *Member) broadcast(msg []byte) {
	for _, server := range m.others() {
		m.config.Network.Send(server, msg, false)
	}
}

func (m *Member) ownSeek() lineage.Seek {
	own := lineage.Seek{
		Disk:     *m.ownSummary(),
		Address:  m.knownMemberList()[m.config.Self].Address,
		Free:     m.free() && m.flushed(),
		Hears:    m.heard.All((*lineage.Word).Seeks),
		Promised: m.stored.Promised,
		Full:     m.config.Disk.Fault() != nil,

		Witnesses: m.witnesses, Forsaken: m.forsaken, RolledBack: m.rolledBack,
	}
	if s := m.seat; s != nil {
		own.Group, own.Seat, own.Resigned = s.group, s.id, s.resigned
		if m.flushed() {
			own.Round = s.round
		}
	}
	return own
}

func (m *Member) welcome(server int) {
	s := m.seat
	_, listed := s.memberList[server]
	disk := *m.ownSummary()
	disk.History.Supersedes = s.history.Supersedes // A leader's word stops disks for good, so it must be committed.
	call := welcome{Disk: disk, Address: s.memberList[m.config.Self].Address, Listed: listed}
	m.config.Network.Send(server, encode(kindWelcome, &call), false)
}

// callAbsent welcomes servers unasked, since one with an old member list may never have heard of this one.
func (m *Member) callAbsent() {
	if m.now < m.lead.callAt {
		return
	}
	m.lead.callAt = m.now.Add(seekMemory)
	for _, server := range m.seat.memberList.Servers() {
		if !m.hears(m.seat.memberList[server]) {
			m.welcome(server)
		}
	}
	for _, server := range m.view().Strangers() { // One that has a leader of its own does not seek.
		if _, listed := m.seat.memberList[server]; !listed {
			m.welcome(server)
		}
	}
}

// ownSummary is kept while the log stands still.
func (m *Member) ownSummary() *lineage.Summary {
	if m.summary == nil {
		r := m.knownMemberList()
		m.summary = &lineage.Summary{
			Cluster: m.stored.Identity(), Log: m.stored.Stamp(), History: m.stored.History(), Servers: r.Servers(), Voters: r.Voters(),
			Voter: r[m.config.Self].Voter != 0 && m.stored.Barred == "", Barred: m.stored.Barred != "", Reached: m.stored.Reached, ReachedTerm: m.stored.ReachedTerm,
			Chosen: m.chosen,
		}
		if m.stored.Snapshot != nil {
			m.summary.Group, m.summary.Behind = m.stored.Snapshot.Group, m.contradicted(m.summary)
			m.summary.Voter = m.summary.Voter && !m.summary.Behind
		} else {
			m.summary.Voter = m.mayFoundAnew
		}
	}
	return m.summary
}
