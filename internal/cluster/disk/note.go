package disk

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// noteField is a number that Raft's own message does not use, so that every release can still read the change.
const noteField = 1000

// AttachNote has a change of the member list carry a proposal, so that either both are committed or neither is.
func AttachNote(change *raftpb.ConfChangeV2, note []byte) {
	if len(note) > 0 {
		change.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, noteField, protowire.BytesType), note))
	}
}

func noteIn(entry *raftpb.Entry) (note []byte) {
	if entry.GetType() != raftpb.EntryConfChangeV2 {
		return nil
	}
	change, _ := DecodeChange(entry)
	unknown := change.ProtoReflect().GetUnknown()
	if field, _, length := protowire.ConsumeTag(unknown); field == noteField {
		note, _ = protowire.ConsumeBytes(unknown[length:])
	}
	return note
}

// WithoutRemovalOf leaves out the last changes of the member list, if they lack that server. It is for replaying
// a log whose founder passes over its own removal, since their notes would tell of changes that were not made.
func (s Stored) WithoutRemovalOf(server int) Stored {
	s.Entries = slices.Clone(s.Entries)
	for i, entry := range slices.Backward(s.Entries) {
		if entry.GetType() != raftpb.EntryConfChangeV2 {
			continue
		}
		_, r := DecodeChange(entry)
		if _, listed := r[server]; listed {
			break
		}
		s.Entries[i] = &raftpb.Entry{Term: entry.Term, Index: entry.Index}
	}
	return s
}
