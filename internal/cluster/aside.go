package cluster

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cluster/disk"
)

// An aside is a proposal that the servers make by themselves. It is as durable as any other once it is committed.
// But it is no change in a log's history: nobody waits for its outcome, so one that is lost must not call for an operator.

const (
	// MaxAside is the length of the longest.
	MaxAside = disk.PartBytes
	// maxAsides may wait at once. Each partition proposes its own, and with too few they crowd each other out.
	maxAsides = 64
	// asideLife is how long one waits for room on the disks. It is out of date by then.
	asideLife = 2 * time.Second
	// maxAsidesReplayed is maxReplayed for them. They come far more often, and are quick to apply.
	maxAsidesReplayed = 512
)

// asides is those that a leader has yet to put in the log.
//
// An entry that no majority can store would hold up every rejoin behind it. So an empty one goes first, which a full disk
// can do without. Each acknowledgement of that probe says whether its disk really has it.
type asides struct {
	waiting [][]byte
	lastAt  clock.Time
	probe   *proposal
	// full says of each other server whether its last message came from a disk that cannot be written.
	full [MaxServerNumber + 1]bool
}

// ProposeAside adds data to the log if it can, and otherwise drops it. The caller repeats it until it sees the effect.
func (m *Member) ProposeAside(data []byte) {
	if !m.leading() || len(data) > MaxAside {
		return
	}
	a := &m.lead.asides
	a.waiting, a.lastAt = append(a.waiting[max(0, len(a.waiting)+1-maxAsides):], data), m.now
	if a.probe == nil {
		a.probe = &proposal{kind: disk.EntryWhole, done: func(err error) {
			if err != nil {
				a.probe = nil
			}
		}}
		m.enqueue(a.probe)
	}
}

func (m *Member) submitAsides() {
	a := &m.lead.asides
	if a.probe == nil || a.probe.index == 0 {
		return
	}
	a.full[m.config.Self] = m.config.Disk.Fault() != nil
	stored, voters := m.storedByServer(), m.seat.memberList.Voters()
	withRoom := slices.DeleteFunc(slices.Clone(voters), func(server int) bool {
		// One that is rejoining has yet to try its disk.
		return a.full[server] || stored[server] < a.probe.index || m.seat.memberList[server].Learner != 0
	})
	if isMajority(len(withRoom), len(voters)) {
		for _, data := range a.waiting {
			m.enqueue(&proposal{kind: disk.EntryAside, data: data})
		}
		a.waiting, a.probe = nil, nil
	} else if m.now.Sub(a.lastAt) > asideLife {
		a.waiting = nil
	}
}

func (m *Member) noteRoom(server int, kind messageKind) {
	if m.lead != nil {
		m.lead.asides.full[uint8(server)] = kind == kindRaftFromFullDisk
	}
}

// raftKind is the kind of this server's Raft messages.
func (m *Member) raftKind() messageKind {
	if m.config.Disk.Fault() != nil {
		return kindRaftFromFullDisk
	}
	return kindRaft
}

// ProposeAside is Member.ProposeAside. It does not wait.
func (s *Server) ProposeAside(data []byte) { s.calls.Put(func() { s.member.ProposeAside(data) }) }
