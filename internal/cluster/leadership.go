package cluster

import (
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/bracket/internal/clock"
)

// leadership is what a seat knows only while it leads, for one term. The term is the epoch.
type leadership struct {
	term      uint64
	since     clock.Time
	started   bool // Events has been told
	beatAt    clock.Time
	callAt    clock.Time
	askedAt   clock.Time // when a successor was last asked to take over
	followers map[uint64]*follower

	token   uint64
	confirm bool // token waits for a round of heartbeats

	proposals
	changes
}

type follower struct {
	heardAt         clock.Time
	asked           bool   // to take over
	sentAfter       uint64 // the index before the entries last sent
	resendAt        clock.Time
	snapshotOverdue clock.Time // zero unless a snapshot is on its way
}

func (l *leadership) follower(id uint64) *follower {
	f := l.followers[id]
	if f == nil {
		f = &follower{}
		l.followers[id] = f
	}
	return f
}

// repeats reports whether the same entries were sent a moment ago. Raft probes a follower again on
// every answer to a heartbeat, and Confirm makes those a thousand a second.
func (f *follower) repeats(msg *raftpb.Message, now clock.Time, slack time.Duration) bool {
	if len(msg.GetEntries()) == 0 {
		return false
	}
	if msg.GetIndex() == f.sentAfter && now < f.resendAt {
		return true
	}
	f.sentAfter, f.resendAt = msg.GetIndex(), now.Add(50*time.Millisecond+slack)
	return false
}

func (m *Member) leading() bool { return m.lead != nil && m.lead.started }

func (m *Member) reachable(id uint64) bool {
	f := m.lead.followers[id]
	return id == m.seat.id || f != nil && f.heardAt != 0 && m.now.Sub(f.heardAt) < m.timeout()
}

func (m *Member) hears(p place) bool { return m.reachable(p.Voter) || m.reachable(p.Learner) }

// startLeading follows the commit of the term's first entry, so every later generation will find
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
	}
}

func (m *Member) runLeadership() {
	l := m.lead
	if l == nil {
		return
	}
	if l.confirm {
		l.confirm = false
		m.seat.node.ReadIndex(binary.BigEndian.AppendUint64(nil, l.token))
	}
	if l.started {
		m.submitProposals()
		m.settleProposals()
		m.changeRoster()
		m.callAbsent()
	}
	if m.transferring() && m.now.Sub(l.askedAt) >= m.timeout() {
		m.seat.node.TransferLeader(m.seat.id) // That calls the transfer off.
	}
	if m.draining {
		m.transferLeadership()
	}
	if m.now >= l.beatAt {
		l.beatAt = max(l.beatAt.Add(heartbeatInterval), m.now.Add(heartbeatInterval*2/3))
		m.retrySnapshots()
		m.seat.node.Tick()
	}
}

// Confirm asks for Events.Confirmed, and is ignored unless this server leads. Tokens must rise.
// Every heartbeat repeats the question until a quorum has answered it.
func (m *Member) Confirm(token uint64) {
	if m.leading() {
		m.lead.token, m.lead.confirm = token, true
	}
}

func (m *Member) reportConfirmed(reads []raft.ReadState) {
	if len(reads) == 0 || !m.leading() {
		return
	}
	l, token := m.lead, binary.BigEndian.Uint64(reads[len(reads)-1].RequestCtx)
	m.later(func() {
		if m.lead == l {
			m.config.Events.Confirmed(l.term, token)
		}
	})
}
