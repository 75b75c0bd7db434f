package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/bracket/internal/clock"
)

const (
	// waitForMissing is how long a majority waits for the other servers before founding without them.
	waitForMissing = 5 * time.Second
	foundingLimit  = 5 * time.Second
	// A generation's epochs start this far above any on its founders' disks, to clear those that
	// old disks have forgotten. A missing server may have seen many more.
	epochGap        = 64
	epochGapMissing = 1024
)

// founding is an attempt to start a generation, made by the server with the most advanced log.
//
// In round 1 each invitee leaves its seat for one in the new group, and stores a promise to accept no
// generation as low again. Round 2 finds them all still in those seats. So between the rounds there
// was an instant when a majority of servers sat in no other group, and from then on no older group
// can commit or admit anyone. One round would not do: an invitee may give up and rejoin an
// older group before the last invitee has left it.
type founding struct {
	memberList memberList
	invitees   []int // this server too
	round      int
	answers    map[int]seek // to round 1
	deadline   clock.Time
}

func (m *Member) runFounding() {
	if m.founding == nil {
		m.considerFounding()
	}
	f := m.founding
	if f == nil || f.round > 2 {
		return
	}
	answered := true
	for _, invitee := range f.invitees {
		latest, present := m.seekOf(invitee)
		first, seated := f.answers[invitee]
		elsewhere := latest.Group != m.seat.group && latest.Promised >= m.seat.generation
		if !present || elsewhere || m.now > f.deadline {
			m.founding, m.freeAt = nil, m.within(patience)
			return
		}
		if latest.Group != m.seat.group || latest.Round < f.round || seated && latest.Seat != first.Seat {
			answered = false
		} else if !seated {
			f.answers[invitee] = latest
		}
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
func (m *Member) seekOf(server int) (seek, bool) {
	if server == m.config.Self {
		return m.ownSeek(), true
	}
	s := m.seekers[server]
	return s.seek, slices.Contains(s.Hears, m.config.Self)
}

func (m *Member) considerFounding() {
	if !m.free() || m.now < m.seekAt || m.mayBelongElsewhere() {
		return
	}
	own, r := m.ownSeek(), m.knownMemberList()
	if !own.Free || !own.Voter {
		return
	}
	invitees := map[int]seek{}
	var promised uint64
	for _, server := range r.voters() {
		other, present := m.seekOf(server)
		ahead := other.Log.compare(own.Log)
		switch {
		case !present || !other.Free:
		case other.Voter && cmp.Or(ahead, m.config.Self-server) > 0:
			return // That one will found it.
		case ahead <= 0:
			invitees[server], promised = other, max(promised, other.Promised)
		}
	}
	if !enough(invitees, r) || len(invitees) < len(r.voters()) && m.now.Sub(m.leaderAt) < waitForMissing {
		return
	}
	m.accept(invite{Group: m.drawSeat(m.config.Self), Generation: promised + 1, Round: 1})
	m.founding = &founding{
		memberList: r, invitees: slices.Sorted(maps.Keys(invitees)), round: 1,
		answers: map[int]seek{}, deadline: m.now.Add(foundingLimit),
	}
}

// enough reports whether invitees hold a majority of disks that are not empty, or are all the voters.
func enough(invitees map[int]seek, r memberList) bool {
	disks := 0
	for _, invitee := range invitees {
		if !invitee.Log.empty() {
			disks++
		}
	}
	voters := len(r.voters())
	return len(invitees) == voters || isMajority(disks, voters)
}

func (m *Member) sendInvites() {
	if f := m.founding; f != nil {
		msg := encode(kindInvite, &invite{m.stored.identity(), m.seat.group, m.seat.generation, f.round})
		for _, invitee := range f.invitees {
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
	case m.free() && msg.Round == 1 && msg.Generation > m.stored.promised && m.mayFoundWith(msg.Cluster):
		m.accept(msg)
	}
}

func (m *Member) accept(msg invite) {
	m.takeSeat(msg.Group, msg.Generation)
	m.seat.round = msg.Round
	m.write(Write{promised: msg.Generation})
}

// found turns this server's whole log into the new group's first snapshot, and stands for election.
// Missing servers get seats that nobody holds, and rejoin as after any restart.
func (m *Member) found(f *founding) {
	s, old, own := m.seat, m.stored.clone(), m.stored.stamp()
	first := &snapshot{logStamp: logStamp{s.generation, 0, own.Index + 1}, Cluster: cmp.Or(old.identity(), m.drawIdentity()), Group: s.group, MemberList: memberList{}}
	conf, gap, safe := &raftpb.ConfState{}, uint64(epochGap), enough(f.answers, f.memberList)
	for _, server := range f.memberList.servers() {
		p := place{Address: f.memberList[server].Address}
		if answer, present := f.answers[server]; present {
			p.Voter, first.Term = answer.Seat, max(first.Term, answer.Log.Term)
			safe = safe && answer.Log.compare(own) <= 0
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
	first.Term += gap
	first.Renewal = Renewal{first.Term, first.Index, first.MemberList.voters()}
	m.background(func() {
		replay(old, m.config.State)
		first.fill(m.config.State.Snapshot())
	}, func() {
		if m.founding != f {
			return
		}
		m.write(Write{snapshot: first})
		m.resetLog(first, conf)
		check(s.log.SetHardState(&raftpb.HardState{Term: new(first.Term), Commit: new(first.Index)}))
		s.startRaft()
		s.term, s.campaignAt = first.Term, m.now
		m.founding, m.freeAt = nil, m.now.Add(patience)
	})
}

// replay applies a whole log, whose last entries may or may not have been committed.
func replay(log Stored, state LogReader) {
	var start []byte
	if log.snapshot != nil {
		start = log.snapshot.state
	}
	state.Restore(start)
	var parts assembly
	for _, entry := range log.entries {
		applyPieces(state, parts.add(entry))
	}
}
