package cluster

import "go.etcd.io/raft/v3"

// HandOver passes leadership on, if this server has it, to heir if that can be reached. It ends its campaigning for good.
func (m *Member) HandOver(heir int) { m.handOver(heir, nil) }

// Heir returns the server that is best placed to lead next, or zero if this one does not lead or there is none.
func (m *Member) Heir() int {
	if !m.leading() {
		return 0
	}
	return serverOf(m.successor())
}

// handOver calls done once another server leads, or there is no point in waiting for one.
func (m *Member) handOver(heir int, done func(error)) {
	m.draining, m.heir = true, heir
	if done != nil {
		m.handedOver = append(m.handedOver, done)
	}
}

func (m *Member) runHandOver() {
	if len(m.handedOver) == 0 {
		return
	}
	// Between leaders the others may need this server's vote, so it stays for one election.
	electing := m.lead == nil && !m.Ready() && m.now.Sub(m.leaderAt) < patience+patientSlacks*m.slack()
	if electing || m.lead != nil && (m.transferring() || m.successor() != raft.None) {
		return
	}
	for _, done := range m.handedOver {
		m.finish(done, nil)
	}
	m.handedOver = nil
}

// successor returns the heir, or else the voter with the longest log, or raft.None. It passes over those
// that cannot be reached, and those already asked, which may be draining too.
func (m *Member) successor() (best uint64) {
	progress := m.seat.node.Status().Progress
	for _, server := range m.seat.roster.voters() {
		switch id := m.seat.roster[server].Voter; {
		case id == m.seat.id || !m.reachable(id) || m.lead.followers[id].asked:
		case server == m.heir:
			return id
		case best == raft.None || progress[id].Match > progress[best].Match:
			best = id
		}
	}
	return best
}

func (m *Member) transferLeadership() {
	if to := m.successor(); to != raft.None && !m.transferring() {
		m.lead.followers[to].asked, m.lead.askedAt = true, m.now
		m.seat.node.TransferLeader(to)
	}
}

// transferring reports whether a successor has been chosen. Raft drops proposals meanwhile.
func (m *Member) transferring() bool { return m.seat.node.BasicStatus().LeadTransferee != raft.None }
