package disk

import (
	"runtime"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// PartBytes is the most that one entry holds, so that no step takes long enough to delay a heartbeat.
const PartBytes = 256 << 10

// EntryKind is the first byte of an entry's data.
type EntryKind byte

// The kinds. Logs hold their numbers.
const (
	EntryOther     EntryKind = iota // Raft's own
	EntryWhole                      // a proposal
	EntryPart                       // a piece of a long proposal; whole ones may come between pieces
	EntryLastPart                   // its last piece
	EntryMark                       // nothing for the state machine; its commit is what matters
	EntryRenewal                    // begins a Renewal
	EntryConfirmed                  // a Remark, such as that a change is on every server's disk
	EntryRestored                   // follows the last piece of a restore, with the identities of the clusters that it supersedes
	EntryAside                      // a proposal that is no change in the history
)

// NewEntry copies the data.
func NewEntry(kind EntryKind, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Data: append([]byte{byte(kind)}, data...)}
}

// KindOf is EntryOther for an entry that Raft has made.
func KindOf(entry *raftpb.Entry) EntryKind {
	if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) == 0 {
		return EntryOther
	}
	return EntryKind(entry.GetData()[0])
}

// Assembly puts proposals back together from entries.
type Assembly struct {
	term   uint64
	pieces [][]byte
}

// Add returns the pieces of the proposal that entry completes, if any.
func (a *Assembly) Add(entry *raftpb.Entry) (pieces [][]byte) {
	if entry.GetTerm() != a.term { // The leader that began the proposal will never finish it.
		a.term, a.pieces = entry.GetTerm(), nil
	}
	switch KindOf(entry) {
	case EntryWhole, EntryAside:
		if data := entry.GetData()[1:]; len(data) > 0 {
			pieces = [][]byte{data}
		}
	case EntryPart:
		a.pieces = append(a.pieces, entry.GetData()[1:])
	case EntryLastPart:
		pieces = a.pieces
		pieces, a.pieces = append(pieces, entry.GetData()[1:]), nil
	case EntryRestored:
		pieces, a.pieces = a.pieces, nil
	case EntryOther:
		if note := noteIn(entry); len(note) > 0 {
			pieces = [][]byte{note}
		}
	case EntryMark, EntryRenewal, EntryConfirmed:
	}
	return pieces
}

// Unfinished reports whether it holds part of a proposal.
func (a *Assembly) Unfinished() bool { return len(a.pieces) > 0 }

// Join copies a little at a time. The runtime cannot interrupt a copy, so a garbage collection
// that starts during a long one stops the whole process, heartbeats included, until it ends.
func Join(pieces ...[]byte) []byte {
	if len(pieces) == 1 {
		return pieces[0]
	}
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	joined := make([]byte, 0, size)
	for _, piece := range pieces {
		for part := range slices.Chunk(piece, PartBytes) {
			joined = append(joined, part...)
			if len(part) == PartBytes {
				runtime.Gosched()
			}
		}
	}
	return joined
}
