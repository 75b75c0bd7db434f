package cluster

import (
	"slices"

	"halden.example/bracket/internal/cluster/disk"
)

// probe finds out which disks have room, before the servers log something by themselves.
//
// An entry that no majority can store would hold up every rejoin behind it. So an empty one goes first, which a full disk
// can do without. Each acknowledgement of that says whether its disk really has it.
type probe struct{ entry *proposal }

// sendProbe does nothing if one is under way.
func (m *Member) sendProbe(p *probe) {
	if p.entry != nil {
		return
	}
	p.entry = &proposal{kind: disk.EntryWhole, done: func(err error) {
		if err != nil {
			p.entry = nil
		}
	}}
	m.enqueue(p.entry)
}

func (p *probe) committed() bool { return p.entry != nil && p.entry.index != 0 }

// withRoom counts the voters whose disks have stored a committed probe.
func (m *Member) withRoom(p *probe) int {
	full, stored := &m.lead.full, m.storedByServer()
	full[m.config.Self] = m.config.Disk.Fault() != nil
	return len(slices.DeleteFunc(m.seat.memberList.Voters(), func(server int) bool {
		// One that is rejoining has yet to try its disk.
		return full[server] || stored[server] < p.entry.index || m.seat.memberList[server].Learner != 0
	}))
}

func (m *Member) noteRoom(server int, kind messageKind) {
	if m.lead != nil {
		m.lead.full[uint8(server)] = kind == kindRaftFromFullDisk
	}
}

// raftKind is the kind of this server's Raft messages.
func (m *Member) raftKind() messageKind {
	if m.config.Disk.Fault() != nil {
		return kindRaftFromFullDisk
	}
	return kindRaft
}
