package disk

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/bracket/internal/cluster/lineage"
)

// Stored is all that a disk holds. It has no vote or current term, since no seat outlives its process.
type Stored struct {
	Promised uint64    // the highest ballot whose invitation was accepted
	Snapshot *Snapshot // nil on an empty disk
	Entries  []*raftpb.Entry
	Barred   Bar
	// Reached is how far it has acknowledged entries that it could do without, when it had no room.
	Reached uint64
	// ReachedTerm is the term of the last of those.
	ReachedTerm uint64
}

// Bar is why a log may not found a group or count towards one. It lasts until a snapshot replaces the log.
type Bar string

// The bars.
const (
	Removed    Bar = "removed"
	Superseded Bar = "superseded"
)

// Write is one atomic change to a disk.
type Write struct {
	Promised uint64
	Snapshot *Snapshot       // if set, replaces the whole log
	Entries  []*raftpb.Entry // replace any from their first index on
	KeepOld  bool            // the log that snapshot replaces must be copied aside first
	Barred   Bar
	// Committed, unless zero, is an index up to which the log is known to be on a majority of disks.
	Committed uint64
}

// promises is the ballot that the write promises, outright or by holding one of its snapshots.
func (w *Write) promises() uint64 {
	if w.Snapshot == nil {
		return w.Promised
	}
	return max(w.Promised, w.Snapshot.Ballot)
}

// absorb keeps what must outlast the writes that w's snapshot replaces.
func (w *Write) absorb(replaced ...Write) {
	for _, earlier := range replaced {
		w.Promised, w.KeepOld = max(w.Promised, earlier.promises()), w.KeepOld || earlier.KeepOld
	}
}

// canDoWithout reports whether the writes only seat servers and leaders, or are asides that need no more disks. A disk that loses them is like
// one that was put back to a time since which nothing has changed, so they may be acknowledged unwritten, as long as it keeps a note of them.
func (s *Stored) canDoWithout(writes []Write) (_ note, can bool) {
	if s.Snapshot == nil {
		return note{}, false
	}
	after, committed := s.Clone(), uint64(0)
	for _, w := range writes {
		if committed = max(committed, w.Committed); w.Snapshot != nil {
			committed = w.Snapshot.Index
		}
	}
	for _, w := range writes {
		if after.Apply(w); w.KeepOld || slices.ContainsFunc(w.Entries, func(entry *raftpb.Entry) bool { return after.needs(entry, committed) }) {
			return note{}, false
		}
	}
	held, next := s.History(), after.History()
	// A change of servers takes effect before its mark is in any history.
	can = held.Last() == next.Last() && held.Confirmed == next.Confirmed && held.RolledBack == next.RolledBack && s.Barred == after.Barred && s.hasSameServers(&after)
	return note{after.Promised, after.Stamp().Index, after.Stamp().Term}, can
}

// note is what a disk must remember of the writes that it does without.
type note struct{ promised, reached, term uint64 }

func (s *Stored) take(n note) {
	s.Promised, s.Reached, s.ReachedTerm = max(s.Promised, n.promised), max(s.Reached, n.reached), max(s.ReachedTerm, n.term)
}

// needs reports whether one of the log's entries must be written before it is acknowledged.
func (s *Stored) needs(entry *raftpb.Entry, committed uint64) bool {
	kind := KindOf(entry)
	if kind == EntryAside {
		earlier := s.Entries[:entry.GetIndex()-s.Snapshot.Index-1]
		return entry.GetIndex() > committed && (len(earlier) == 0 || !remarkIn(earlier[len(earlier)-1]).Fleeting)
	}
	return kind != EntryOther && kind != EntryRenewal && kind != EntryConfirmed && (kind != EntryWhole || len(entry.GetData()) > 1)
}

// Apply makes the write in memory.
func (s *Stored) Apply(w Write) {
	s.Promised = max(s.Promised, w.promises())
	if w.Snapshot != nil {
		s.Snapshot, s.Entries, s.Barred, s.Reached, s.ReachedTerm = w.Snapshot, nil, "", 0, 0
	}
	s.Barred = cmp.Or(w.Barred, s.Barred)
	if len(w.Entries) > 0 {
		kept := w.Entries[0].GetIndex() - s.Snapshot.Index - 1
		if kept < uint64(len(s.Entries)) {
			s.Entries = slices.Clip(s.Entries[:kept]) // Others may still be reading the old tail.
		}
		s.Entries = append(s.Entries, w.Entries...)
	}
}

// Clone returns a copy that can be written to separately.
func (s *Stored) Clone() Stored {
	return Stored{Promised: s.Promised, Snapshot: s.Snapshot, Entries: slices.Clip(s.Entries), Barred: s.Barred, Reached: s.Reached, ReachedTerm: s.ReachedTerm}
}

// Stamp is that of the log's last entry.
func (s *Stored) Stamp() lineage.Stamp {
	if s.Snapshot == nil {
		return lineage.Stamp{}
	}
	stamp := s.Snapshot.Stamp
	if n := len(s.Entries); n > 0 {
		stamp.Term, stamp.Index = s.Entries[n-1].GetTerm(), s.Entries[n-1].GetIndex()
	}
	return stamp
}

// Identity is empty on an empty disk.
func (s *Stored) Identity() string {
	if s.Snapshot == nil {
		return ""
	}
	return s.Snapshot.Cluster
}
