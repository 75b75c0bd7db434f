package disk

import (
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/bracket/internal/cluster/lineage"
)

// AddToHistory takes the next entry of a group's log.
func AddToHistory(h *lineage.History, group uint64, entry *raftpb.Entry) {
	at := lineage.Position{Group: group, Term: entry.GetTerm(), Index: entry.GetIndex()}
	switch kind, data := KindOf(entry), entry.GetData(); kind {
	case EntryConfirmed:
		remarkIn(entry).addTo(h, at)
	case EntryWhole, EntryLastPart, EntryMark, EntryRestored:
		if kind == EntryRestored {
			h.Supersede(strings.Fields(string(data[1:])))
			h.Untried = false
		}
		if (kind != EntryWhole || len(data) > 1) && entry.GetIndex() > h.Since {
			h.Note(at)
		}
	case EntryOther, EntryPart, EntryAside, EntryRenewal:
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			_, r := DecodeChange(entry)
			h.List(r.Servers(), r.Voters())
		}
	}
}

// History is that of the whole log, committed or not.
func (s *Stored) History() lineage.History {
	if s.Snapshot == nil {
		return lineage.History{}
	}
	h := s.Snapshot.History.Clone()
	for _, entry := range s.Entries {
		AddToHistory(&h, s.Snapshot.Group, entry)
	}
	return h
}

// DivergesFrom reports whether next may lack changes of this log that were once in force.
// Within one group Raft sees to it that it does not.
func (s *Stored) DivergesFrom(next *Snapshot) bool {
	if !s.isLeftFor(next) {
		return false
	}
	own := s.History()
	return !next.History.Has(own.Last())
}

func (s *Stored) isLeftFor(next *Snapshot) bool {
	return s.Snapshot != nil && next != nil && s.Snapshot.Group != next.Group
}

// UpgradeFormat2 gives a log with no history one run that stands for all of it, in any term.
func UpgradeFormat2(s *Stored) {
	end := s.Stamp().Index
	s.Snapshot.History = lineage.History{Runs: []lineage.Position{{Group: s.Snapshot.Group, Index: end}}, Since: end}
	s.Snapshot.History.List(s.Snapshot.MemberList.Servers(), s.Snapshot.MemberList.Voters())
	s.Snapshot.Fill(s.Snapshot.State)
}
