package cluster

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

// Renew makes a Renewal above the given epoch, unless there has been one, or this server does not lead.
// If its own epoch is too low it only ends this leadership, and the next leader must be asked again.
func (m *Member) Renew(above uint64) {
	switch {
	case !m.leading() || above < m.seat.renewal.Epoch:
	case above < m.lead.term:
		m.proposeRenewal()
	case above == m.seat.renewal.Epoch:
		m.skipTo(m.lead.term + 1)
	default:
		m.passClaim(above)
	}
}

// pass reports whether the group's generation is above an epoch of another group. If not, the leader takes the next step to make it so.
//
// A founding knows only the disks and witnesses that are there, and a wall clock that may be behind an earlier founder's.
// So one that turns up later may have seen this generation's number, or a higher one. Unlike a claim of the field's, it can be believed.
func (m *Member) pass(epoch uint64) (passed bool) {
	switch {
	case epoch < m.seat.renewal.Epoch:
		return true
	case epoch < m.lead.term:
		m.proposeRenewal()
	default:
		m.skipTo(epoch + epochGap)
	}
	return false
}

// PassEpoch is pass for the epoch in another group's backup. It returns nil once that is passed, and must be repeated until then.
func (m *Member) PassEpoch(epoch uint64) error {
	switch {
	case !m.leading():
		return ErrNotLeader
	case !m.pass(min(epoch, highestClaim)):
		return ErrBusy
	}
	return nil
}

// PassEpoch is Member.PassEpoch.
func (s *Server) PassEpoch(ctx context.Context, epoch uint64) error {
	return s.await(ctx, func(done func(error)) { done(s.member.PassEpoch(epoch)) })
}

// loggedElsewhere is the highest epoch that a seeker's disk has from outside this seat's group.
func (s *seat) loggedElsewhere(seek *lineage.Seek) (epoch uint64) {
	if seek.Disk.Group != s.group {
		epoch = seek.Disk.Log.Term
	}
	// A full disk's note names no group. If its server has sat in this one, the group passed the note then, and has written it since.
	if p := s.memberList[serverOf(seek.Seat)]; seek.Seat != 0 && (p.Vacant || p.Latest() == 0) || seek.Disk.ReachedTerm > s.term {
		epoch = max(epoch, seek.Disk.ReachedTerm)
	}
	return epoch
}

// witnessedElsewhere is the highest epoch that a witness has from outside this seat's group.
func (m *Member) witnessedElsewhere() (epoch uint64) {
	for _, w := range m.witnesses {
		if w.Group != m.seat.group {
			epoch = max(epoch, w.Epoch)
		}
	}
	return epoch
}

func (m *Member) proposeRenewal() {
	if l := m.lead; !l.renewing {
		l.renewing = true
		l.short = append(l.short, &proposal{kind: disk.EntryRenewal})
	}
}

// skipTo ends this leadership, so that the next has an epoch above the given one.
func (m *Member) skipTo(epoch uint64) {
	s := m.seat
	s.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(s.id), Term: new(epoch)})
	m.observeRaft()
	// Followers ignore a candidate until they have heard that it no longer leads.
	s.campaignAt = m.now.Add(heartbeatInterval)
}

// Resign ends this server's leadership, if it has the given epoch. The next leader has a higher one.
func (m *Member) Resign(epoch uint64) {
	if m.leading() && m.lead.term == epoch {
		m.skipTo(epoch + 1)
	}
}

// Resign is Member.Resign. It does not wait.
func (s *Server) Resign(epoch uint64) { s.calls.Put(func() { s.member.Resign(epoch) }) }
