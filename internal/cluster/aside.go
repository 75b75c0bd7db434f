package cluster

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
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
type asides struct {
	waiting [][]byte
	lastAt  clock.Time
	probe   probe
}

// ProposeAside adds data to the log if it can, and otherwise drops it. The caller repeats it until it sees the effect.
func (m *Member) ProposeAside(data []byte) {
	if !m.leading() || len(data) > MaxAside {
		return
	}
	a := &m.lead.asides
	a.waiting, a.lastAt = append(a.waiting[max(0, len(a.waiting)+1-maxAsides):], data), m.now
	m.sendProbe(&a.probe)
}

// ProposeFleeting is ProposeAside for data that means nothing after this group has ended. Like a seat, it needs no room on any disk.
func (m *Member) ProposeFleeting(data []byte) {
	if m.leading() && len(data) <= MaxAside && len(m.lead.short)+len(m.lead.logged) < 2*maxAsides {
		m.remark(disk.Remark{Fleeting: true})
		m.enqueue(&proposal{kind: disk.EntryAside, data: data})
	}
}

// tellDiskOfCommits lets a full disk do without the asides that a majority has stored, and so go on voting for what follows them.
func (m *Member) tellDiskOfCommits() {
	s := m.seat
	if committed := max(s.applied, s.heardCommit); s.applied > 0 && committed > s.toldDisk && !m.flushed() && m.config.Disk.Fault() != nil {
		s.toldDisk = committed
		m.write(disk.Write{Committed: committed})
	}
}

// withoutStrandedAsides leaves out of a founder's log those that were never committed, if some disks are full.
// Such a disk does without the group's first snapshot, so they would come into force on too few.
func withoutStrandedAsides(log disk.Stored, f *founding) disk.Stored {
	answers := slices.Collect(maps.Values(f.answers))
	if !slices.ContainsFunc(answers, func(s lineage.Seek) bool { return s.Full }) {
		return log
	}
	log.Entries = slices.DeleteFunc(slices.Clone(log.Entries), func(entry *raftpb.Entry) bool {
		lacking, at := 0, lineage.Stamp{Ballot: log.Snapshot.Ballot, Term: entry.GetTerm(), Index: entry.GetIndex()}
		for _, answer := range answers {
			if answer.Disk.Log.Compare(at) < 0 && !answer.Disk.Log.Empty() {
				lacking++
			}
		}
		return disk.KindOf(entry) == disk.EntryAside && isMajority(lacking, len(f.memberList.Voters()))
	})
	return log
}

func (m *Member) submitAsides() {
	a := &m.lead.asides
	if !a.probe.committed() || len(m.lead.turns) > 0 {
		return
	}
	if isMajority(m.withRoom(&a.probe), len(m.seat.memberList.Voters())) {
		m.proposeInTurn(a.waiting)
		a.waiting, a.probe = nil, probe{}
	} else if m.now.Sub(a.lastAt) > asideLife {
		a.waiting = nil
	}
}

// proposeInTurn is for a time when nobody has asked for one.
func (m *Member) proposeInTurn(batch [][]byte) {
	t := m.askTurn(nil)
	restate := func() {
		if m.config.Restate != nil {
			batch = m.config.Restate(batch)
		}
	}
	m.background(restate, func() {
		left := len(batch)
		if left == 0 || !m.hasTurn(t) {
			m.endTurn(t)
			return
		}
		for _, data := range batch {
			m.enqueue(&proposal{kind: disk.EntryAside, data: data, done: func(error) {
				if left--; left == 0 {
					m.endTurn(t)
				}
			}})
		}
	})
}

// ProposeAside is Member.ProposeAside. It does not wait.
func (s *Server) ProposeAside(data []byte) { s.calls.Put(func() { s.member.ProposeAside(data) }) }

// ProposeFleeting is Member.ProposeFleeting. It does not wait.
func (s *Server) ProposeFleeting(data []byte) { s.calls.Put(func() { s.member.ProposeFleeting(data) }) }
