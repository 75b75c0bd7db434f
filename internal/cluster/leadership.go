package cluster

import (
	"fmt"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/model/clock"
)

// leadership is what a seat knows only while it leads, for one term. The term is the epoch.
type leadership struct {
	term      uint64
	since     clock.Time
	started   bool // Events has been told
	renewing  bool // it has proposed its epoch's one renewal
	beatAt    clock.Time
	callAt    clock.Time
	moved     milestone // when it last committed an entry, had none waiting, or was sending a snapshot
	followers map[uint64]*follower
	// full says of each other server whether its last message came from a disk that cannot be written.
	full [MaxServerNumber + 1]bool

	proposals
	changes
}

type follower struct {
	heardAt  clock.Time
	transfer *transfer // nil unless a snapshot is on its way
}

func (l *leadership) follower(id uint64) *follower {
	f := l.followers[id]
	if f == nil {
		f = &follower{}
		l.followers[id] = f
	}
	return f
}

func (m *Member) leading() bool { return m.lead != nil && m.lead.started }

func (m *Member) reachable(id uint64) bool {
	f := m.lead.followers[id]
	return id == m.seat.id || f != nil && f.heardAt != 0 && m.now.Sub(f.heardAt) < ElectionTimeout
}

func (m *Member) hears(p disk.Place) bool { return m.reachable(p.Voter) || m.reachable(p.Learner) }

// startLeading follows the commit of the term's first entry, so every later group will find
// the epoch on a disk.
func (m *Member) startLeading(l *leadership) {
	switch {
	case m.lead != l || l.started:
	case l.term >= EpochLimit:
		m.err = fmt.Errorf("the cluster has used all %d epochs: back it up and restore it into a new cluster", EpochLimit)
	default:
		l.started = true
		m.announced = m.config.Self
		m.config.Events.Lead(l.term)
	}
}

func (m *Member) stopLeading() {
	if l := m.lead; l != nil {
		m.lead = nil
		m.abandonProposals(l)
		m.abandonChanges(l)
		m.abandonTurns(l)
	}
}

func (m *Member) runLeadership() {
	l := m.lead
	if l == nil {
		return
	}
	if l.started {
		m.submitAsides()
		m.confirmLate()
		m.submitProposals()
		m.settleProposals()
		m.changeMemberList()
		m.callAbsent()
	}
	if m.now >= l.beatAt {
		l.beatAt = m.now.Add(heartbeatInterval)
		m.watchTransfers()
		m.seat.node.Tick()
	}
}
