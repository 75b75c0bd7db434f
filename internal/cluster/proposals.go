package cluster

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

const (
	partsInFlight = 16
	maxShortQueue = 20_000
	maxLongQueue  = 4
)

type proposal struct {
	kind        disk.EntryKind
	data        []byte // what is still to be put in the log
	supersedes  string // the data of a restore's last entry
	everyMember bool
	done        func(error)
	index       uint64           // of its last entry, once committed
	confirms    lineage.Position // the last change by then
}

// proposals are a leader's, by stage. Short ones overtake long ones, and are otherwise in order.
type proposals struct {
	short, long []*proposal
	parts       int         // pieces in the log and not yet committed
	logged      []*proposal // in the order of their last entries
	spreading   []*proposal // applied, and waiting for every member's disk
	asides      asides
	turns       []*turn // the first has begun
	late        lateConfirmation
}

// Propose adds data to the log, and keeps it. done, which may be nil, gets nil once it has been
// applied here and, with everyMember, is also on the disk of every voting server. Empty data
// is not applied, and serves to wait for the proposals before it.
func (m *Member) Propose(data []byte, everyMember bool, done func(error)) {
	m.enqueue(&proposal{kind: disk.EntryWhole, data: data, everyMember: everyMember, done: done})
}

func (m *Member) enqueue(p *proposal) {
	switch l, long := m.lead, len(p.data) > disk.PartBytes || p.kind == disk.EntryRestored; {
	case len(p.data) > MaxProposal:
		m.finish(p.done, fmt.Errorf("a change of %d bytes exceeds the limit of %d", len(p.data), MaxProposal))
	case !m.leading():
		m.finish(p.done, ErrNotLeader)
	case !long && len(l.short)+len(l.logged) < maxShortQueue:
		l.short = append(l.short, p)
	case long && len(l.long) < maxLongQueue:
		l.long = append(l.long, p)
	default:
		m.finish(p.done, ErrBusy)
	}
}

func (m *Member) finish(done func(error), err error) {
	if done != nil {
		m.later(func() { done(err) })
	}
}

func (m *Member) submitProposals() {
	l := m.lead
	if len(l.short)+len(l.long) == 0 || m.transferring() {
		return
	}
	var entries []*raftpb.Entry
	for _, p := range l.short {
		entries, p.data = append(entries, disk.NewEntry(p.kind, p.data)), nil
	}
	l.logged, l.short = append(l.logged, l.short...), nil
	for len(l.long) > 0 && l.parts < partsInFlight {
		p := l.long[0]
		entry := p.nextEntry()
		if entries = append(entries, entry); disk.KindOf(entry) == disk.EntryPart {
			l.parts++
		} else {
			l.logged, l.long, p.data = append(l.logged, p), l.long[1:], nil
		}
	}
	if len(entries) > 0 {
		check(m.seat.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(m.seat.id), Entries: entries}))
	}
}

// nextEntry cuts a piece off a long proposal.
func (p *proposal) nextEntry() *raftpb.Entry {
	piece := p.data[:min(len(p.data), disk.PartBytes)]
	p.data = p.data[len(piece):]
	switch {
	case p.kind == disk.EntryRestored && len(piece) == 0:
		return disk.NewEntry(disk.EntryRestored, []byte(p.supersedes))
	case p.kind != disk.EntryRestored && len(p.data) == 0:
		return disk.NewEntry(disk.EntryLastPart, piece)
	}
	return disk.NewEntry(disk.EntryPart, piece)
}

// proposalCommitted takes the entries of this leadership's own term, in order.
func (m *Member) proposalCommitted(entry *raftpb.Entry) {
	l := m.lead
	switch disk.KindOf(entry) {
	case disk.EntryOther:
	case disk.EntryPart:
		l.parts--
	case disk.EntryWhole, disk.EntryAside, disk.EntryLastPart, disk.EntryMark, disk.EntryRenewal, disk.EntryConfirmed, disk.EntryRestored:
		p := l.logged[0]
		p.index, p.confirms, l.logged = entry.GetIndex(), m.seat.history.Last(), l.logged[1:]
		if p.done != nil {
			m.afterApplying(func() { m.proposalApplied(l, p) })
		}
	}
}

func (m *Member) proposalApplied(l *leadership, p *proposal) {
	switch {
	case !p.everyMember:
		p.done(nil)
	case m.lead == l:
		l.spreading = append(l.spreading, p)
	default:
		p.done(ErrUnknownOutcome)
	}
}

func (m *Member) settleProposals() {
	l := m.lead
	if len(l.spreading) == 0 {
		return
	}
	everywhere := m.storedEverywhere()
	for len(l.spreading) > 0 && l.spreading[0].index <= everywhere {
		p := l.spreading[0]
		// A lone server that only lists another has done nothing that should count against that one's disk.
		r := m.seat.memberList
		onlyListed := p.confirms == m.seat.marked && len(r.Voters()) == 1 && len(r) > 1
		if l.spreading = l.spreading[1:]; p.kind == disk.EntryConfirmed || onlyListed {
			m.finish(p.done, nil)
			continue
		}
		// Each disk must also know that the change is confirmed, since any one may be all that is left of it.
		record := disk.Remark{Confirmed: p.confirms}.Encode()
		l.short = append(l.short, &proposal{kind: disk.EntryConfirmed, data: record, everyMember: true, done: p.done})
	}
}

// storedEverywhere returns the last committed index that is on every voter's disk.
func (m *Member) storedEverywhere() uint64 {
	everywhere, stored := m.seat.applied, m.storedByServer()
	for _, server := range m.seat.memberList.Voters() {
		everywhere = min(everywhere, stored[server])
	}
	return everywhere
}

// storedByServer returns the last index that each server has acknowledged to this leader.
func (m *Member) storedByServer() map[int]uint64 {
	stored := map[int]uint64{}
	for id, progress := range m.seat.node.Status().Progress {
		stored[serverOf(id)] = max(stored[serverOf(id)], progress.Match)
	}
	return stored
}

func (m *Member) abandonProposals(l *leadership) {
	for _, p := range slices.Concat(l.spreading, l.logged) {
		m.finish(p.done, ErrUnknownOutcome)
	}
	for _, p := range slices.Concat(l.short, l.long) {
		if p.kind == disk.EntryMark || p.kind == disk.EntryConfirmed { // It stands for a change that is already in the log.
			m.finish(p.done, ErrUnknownOutcome)
		} else {
			m.finish(p.done, ErrNotLeader)
		}
	}
}
