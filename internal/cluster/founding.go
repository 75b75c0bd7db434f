package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
)

const (
	// waitForMissing is how long a majority waits for the other servers before founding without them.
	waitForMissing = 5 * time.Second
	foundingLimit  = 5 * time.Second
	maxDoublings   = 4
	// A group's epochs start this far above any on its founders' disks, to clear those that
	// old disks have forgotten. A missing server may have seen many more.
	epochGap        = 64
	epochGapMissing = 1024
)

// founding is an attempt to start a group, made by the server with the best disk.
//
// In round 1 each invitee leaves its seat for one in the new group, and stores a promise to accept no
// ballot as low again. Round 2 finds them all still in those seats. So between the rounds there
// was an instant when a majority of servers sat in no other group, and from then on no older group
// can commit or admit anyone. One round would not do: an invitee may give up and rejoin an
// older group before the last invitee has left it.
type founding struct {
	memberList       disk.MemberList
	invitees         map[int]lineage.Seek // what each was invited on, this server too
	round            int
	answers          map[int]lineage.Seek // to round 1
	lateAt, deadline clock.Time
	skipped          lineage.Range // of ballots
}

func (m *Member) runFounding() {
	if s := m.seat; s != nil && s.round == 1 && !m.flushed() {
		s.promiseTook = m.now.Sub(s.invitedAt)
	}
	m.watchGathering()
	if m.founding == nil {
		m.considerFounding()
	}
	f := m.founding
	if f == nil || f.round > 2 {
		return
	}
	if m.now > f.deadline {
		// Its own disk may be the slow one, so the others go next. If theirs are slow too, its next try is longer.
		m.founding, m.freeAt, m.failures = nil, m.within(patience).Add(patience), m.failures+1
		return
	}
	answered := true
	for _, invitee := range slices.Sorted(maps.Keys(f.invitees)) {
		latest, present := m.seekOf(invitee)
		first, seated := f.answers[invitee]
		if elsewhere := latest.Group != m.seat.group && latest.Promised >= m.seat.ballot; !present || elsewhere {
			m.founding, m.freeAt = nil, m.within(patience)
			return
		}
		if latest.Group != m.seat.group || latest.Round < f.round || seated && latest.Seat != first.Seat {
			answered = false
		} else if !seated {
			f.answers[invitee] = latest
		}
	}
	if _, own := f.answers[m.config.Self]; !answered && f.round == 1 && own && m.now >= f.lateAt && enough(f.answers, f.memberList) {
		// An invitee that is this late counts as missing.
		maps.DeleteFunc(f.invitees, func(invitee int, _ lineage.Seek) bool { _, seated := f.answers[invitee]; return !seated })
		return
	}
	if !answered {
		return
	}
	f.round++
	m.seat.round, m.seekAt = f.round, m.now
	if f.round > 2 {
		m.found(f)
	}
}

// seekOf returns a server's latest seek, if it and this server can hear each other.
func (m *Member) seekOf(server int) (lineage.Seek, bool) {
	if server == m.config.Self {
		return m.ownSeek(), true
	}
	s := m.lastSeek(server)
	return *s, slices.Contains(s.Hears, m.config.Self)
}

// seeksOf returns those of the servers' seeks that seekOf does.
func (m *Member) seeksOf(servers []int) map[int]lineage.Seek {
	seeks := map[int]lineage.Seek{}
	for _, server := range servers {
		if s, present := m.seekOf(server); present {
			seeks[server] = s
		}
	}
	return seeks
}

func (m *Member) watchGathering() {
	if r := m.knownMemberList(); enough(m.seeksOf(r.Voters()), r) {
		m.gatheredAt = min(m.gatheredAt, m.now)
	} else {
		m.gatheredAt = clock.Never
	}
}

func (m *Member) considerFounding() {
	if !m.free() || m.now < m.seekAt || m.now < m.listenUntil || m.mayBelongElsewhere() || m.view().Decide(nil) != lineage.Found {
		return
	}
	own, r := m.ownSummary(), m.knownMemberList()
	invitees := m.seeksOf(r.Voters())
	// A log that is ahead and cannot found is a learner's, which a founder that is behind it must leave out.
	maps.DeleteFunc(invitees, func(_ int, s lineage.Seek) bool {
		return !s.Free || !s.Disk.Voter && !s.Disk.Behind && !own.Beats(&s.Disk)
	})
	if !enough(invitees, r) || m.anyMissing(invitees) && m.now.Sub(m.gatheredAt) < m.foundingWait() || own.MustWait(m.disksInReach()) {
		return
	}
	var promised uint64
	displaces := false
	for _, invitee := range invitees {
		promised = max(promised, invitee.Promised)
		displaces = displaces || invitee.Disk.Voter && invitee.Disk.Log.Compare(own.Log) > 0 && m.view().Outranker(&invitee.Disk) == 0
	}
	ballot := max(m.unixMs()*lineage.BallotsPerMs, promised+1)
	m.accept(invite{Group: m.drawSeat(m.config.Self), Ballot: ballot, Round: 1})
	limit := foundingLimit << min(m.failures, maxDoublings)
	m.founding = &founding{
		memberList: r, invitees: invitees, round: 1, answers: map[int]lineage.Seek{},
		lateAt: m.now.Add(limit / 2), deadline: m.now.Add(limit), skipped: lineage.Range{Above: promised, Below: ballot},
	}
	if displaces { // That may rest on any invitee's disk, so none can be left out for being late.
		m.founding.lateAt = clock.Never
	}
}

// disksInReach has those of servers that its own log does not list too, since a rival log may.
func (m *Member) disksInReach() map[int]*lineage.Summary {
	disks := map[int]*lineage.Summary{}
	for server, seek := range m.seeksOf(append(m.heard.All((*lineage.Word).Seeks), m.config.Self)) {
		disks[server] = &seek.Disk
	}
	return disks
}

// anyMissing counts the configured servers too: a disk from before the cluster grew has never listed them.
func (m *Member) anyMissing(invitees map[int]lineage.Seek) bool {
	for server := range m.config.Servers {
		if server != m.config.Self && !m.heard.Of(server, false).Seeks() && !slices.Contains(m.ownSummary().History.Listed, server) {
			return true
		}
	}
	return len(invitees) < len(m.knownMemberList().Voters())
}

// enough reports whether the servers hold a majority of sound disks, or are all the voters.
func enough(servers map[int]lineage.Seek, r disk.MemberList) bool {
	disks := 0
	for server, s := range servers {
		if r.Sound(server, &s.Disk) {
			disks++
		}
	}
	voters := len(r.Voters())
	return len(servers) == voters || isMajority(disks, voters)
}

func (m *Member) sendInvites() {
	if f := m.founding; f != nil {
		msg := encode(kindInvite, &invite{m.stored.Identity(), m.seat.group, m.seat.ballot, f.round})
		for _, invitee := range slices.Sorted(maps.Keys(f.invitees)) {
			if invitee != m.config.Self {
				m.config.Network.Send(invitee, msg, false)
			}
		}
	}
}

func (m *Member) onInvite(_ int, msg invite) {
	switch s := m.seat; {
	case s != nil && s.group == msg.Group:
		m.freeAt = m.now.Add(patience)
		if s.round > 0 && msg.Round > s.round {
			s.round, m.seekAt = msg.Round, m.now
		}
	case m.free() && msg.Round == 1 && msg.Ballot > m.stored.Promised && m.mayFoundWith(msg.Cluster):
		m.accept(msg)
	}
}

func (m *Member) accept(msg invite) {
	m.noteFounding()
	m.takeSeat(msg.Group, msg.Ballot)
	m.seat.round, m.seat.invitedAt = msg.Round, m.now
	m.write(disk.Write{Promised: msg.Ballot})
}

// found turns this server's whole log into the new group's first snapshot, and stands for election.
// Missing servers get seats that nobody holds, and rejoin as after any restart.
func (m *Member) found(f *founding) {
	s, old, own := m.seat, withoutStrandedAsides(m.stored.Clone(), f), m.stored.Stamp()
	first := &disk.Snapshot{Stamp: lineage.Stamp{Ballot: s.ballot, Term: 0, Index: own.Index + 1}, Cluster: cmp.Or(old.Identity(), m.drawIdentity()), Group: s.group, MemberList: disk.MemberList{}}
	first.History = m.stored.History()
	first.History.Leap(f.skipped)
	first.History.List(f.memberList.Servers(), f.memberList.Voters())
	first.History.Untried = first.History.Untried || m.stored.Snapshot == nil && len(f.memberList) == 1
	conf, gap, safe := &raftpb.ConfState{}, uint64(epochGap), enough(f.answers, f.memberList)
	for _, server := range f.memberList.Servers() {
		p := disk.Place{Address: f.memberList[server].Address, Holds: f.memberList[server].Holds}
		if answer, present := f.answers[server]; present {
			p.Voter, first.Term = answer.Seat, max(first.Term, answer.Disk.Log.Term, answer.Disk.ReachedTerm)
			safe = safe && answer.Disk.Log == f.invitees[server].Disk.Log
			if !f.memberList.Sound(server, &answer.Disk) { // The disk that it stands in for may turn up yet.
				p.Holds = first.Index
			}
		} else if f.memberList[server].Voter != 0 {
			p.Voter, p.Vacant, gap = m.drawSeat(server), true, epochGapMissing
		}
		first.MemberList[server] = p
		if p.Voter != 0 {
			conf.Voters = append(conf.Voters, p.Voter)
		}
	}
	if !safe { // An invitee's disk changed after the seek that it was invited on.
		m.founding = nil
		return
	}
	first.History.RolledBack = max(first.History.RolledBack, m.rolledBack)
	first.History.FoundedAbove = first.Term
	first.Term = max(max(first.Term, m.witnessedElsewhere())+gap, first.History.PaceEpochs(m.unixMs()), first.History.RolledBack)
	first.Renewal = disk.Renewal{Epoch: first.Term, Index: first.Index, Voters: first.MemberList.Voters()}
	scratch := m.config.State.Scratch() // Readers must not see the states that the log passes through.
	for step := range disk.ReplaySteps(old.WithoutRemovalOf(m.config.Self), scratch) {
		m.background(step, func() {})
	}
	m.background(func() { first.Fill(scratch.Snapshot()) }, func() {
		if m.founding != f {
			return
		}
		m.write(disk.Write{Snapshot: first})
		m.install(first, conf)
		check(s.log.SetHardState(&raftpb.HardState{Term: new(first.Term), Commit: new(first.Index)}))
		s.startRaft()
		s.term, s.campaignAt = first.Term, m.now
		m.founding, m.freeAt = nil, m.now.Add(patience)
	})
}
