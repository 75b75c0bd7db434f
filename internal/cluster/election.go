package cluster

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// Only a leader's Raft clock is ticked. Followers run these timers instead, because Raft's own are
// drawn from a source that cannot be seeded, and spread over a whole second timeout.
// They suit a quick network, and lag.go stretches them on a slow one.
const (
	heartbeatInterval = 15 * time.Millisecond
	leastTimeout      = 130 * time.Millisecond
	longestTimeout    = 6 * time.Second
	// quorumBeats is how often Raft itself checks that a leader has a quorum: never sooner than the member does.
	quorumBeats = int(longestTimeout / heartbeatInterval)
	// Followers campaign in turn, once all have had time to give up on the leader.
	firstTurn = 10 * time.Millisecond
	turn      = 20 * time.Millisecond
	// pollTimeout is the least wait for a pre-vote, and voteTimeout for a real one.
	pollTimeout = 40 * time.Millisecond
	voteTimeout = 100 * time.Millisecond
)

// observeRaft brings the member up to date with Raft's term and leader.
func (m *Member) observeRaft() {
	s := m.seat
	if s == nil {
		return
	}
	status := s.node.BasicStatus()
	term, leads := status.GetTerm(), status.RaftState == raft.StateLeader
	if m.lead != nil && (!leads || term != m.lead.term) {
		s.resigned, s.campaignAt = m.lead.term, m.within(voteTimeout)
		m.stopLeading()
	}
	if term != s.term {
		s.term, s.campaignAt, s.yielded = term, m.within(voteTimeout), false
	}
	s.leader = status.Lead
	if leads && m.lead == nil {
		m.lead = &leadership{term: term, since: m.now, followers: map[uint64]*follower{}, changes: changes{applicants: map[int]uint64{}}}
	}
	m.announce()
}

func (m *Member) touchLeader() {
	m.leaderAt, m.founding, m.unlisted = m.now, nil, false
}

func (m *Member) watchLeader() {
	m.observeRaft()
	switch s := m.seat; {
	case m.lead != nil && m.now.Sub(m.lead.since) >= m.timeout() && !m.hasQuorum():
		m.resign()
	case m.lead != nil:
		m.touchLeader()
	case s.leader != raft.None:
		if m.now.Sub(m.leaderAt) >= m.timeout() {
			m.Lost(serverOf(s.leader))
		}
	case m.mayCampaign():
		s.campaignAt = m.within(pollTimeout)
		check(s.node.Campaign())
	}
}

// mayCampaign spreads the servers out by their numbers on a slow network, where turns and drawn waits are too close.
func (m *Member) mayCampaign() bool {
	rank := 1 + slices.Index(m.seat.roster.servers(), m.config.Self)
	return !m.draining && m.now >= m.seat.campaignAt.Add(time.Duration(rank)*m.slack())
}

// hasQuorum asks what Raft's own check would. While a vote moves between seats, the seats as they were count too.
func (m *Member) hasQuorum() bool {
	s := m.seat
	return m.hearsMajority(s.conf.GetVoters()) && (!s.joint() || m.hearsMajority(s.conf.GetVotersOutgoing()))
}

func (m *Member) hearsMajority(seats []uint64) bool {
	heard := 0
	for _, id := range seats {
		if m.reachable(id) {
			heard++
		}
	}
	return isMajority(heard, len(seats))
}

// resign runs Raft's clock on until its own check fails, which would otherwise take far longer.
func (m *Member) resign() {
	for m.seat.node.BasicStatus().RaftState == raft.StateLeader {
		m.seat.node.Tick()
	}
	m.observeRaft()
}

// Lost hints that a server has gone, so that no timeout need pass if it was the leader.
// A wrong hint is harmless: servers that still hear the leader refuse to vote.
func (m *Member) Lost(server int) {
	s := m.seat
	if s == nil || m.lead != nil || s.leader == raft.None || serverOf(s.leader) != server {
		return
	}
	check(s.node.ForgetLeader())
	s.campaignAt, s.yielded = m.now.Add(firstTurn), false
	for _, voter := range s.roster.voters() {
		if voter != server && uint8(voter-server) < uint8(m.config.Self-server) {
			s.campaignAt = s.campaignAt.Add(turn)
		}
	}
	m.observeRaft()
}

// yield gives a candidate that this seat supports time to win. It does so once a term, or a
// candidate that cannot hear the answers would hold everyone back.
func (m *Member) yield() {
	if s := m.seat; !s.yielded {
		s.campaignAt, s.yielded = max(s.campaignAt, m.within(pollTimeout)), true
	}
}
