package disk

import (
	"encoding/binary"
	"encoding/json"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/bracket/internal/cluster/lineage"
)

// Remark is what an EntryConfirmed adds to a log's history. Earlier releases read only Confirmed.
type Remark struct {
	// Confirmed, unless zero, is a change that is on every server's disk. Late says that no caller waits for that.
	Confirmed lineage.Position `json:"-"`
	Late      bool             `json:"late,omitempty"`
	// Unasked says that the next entry is a change that the servers make by themselves.
	Unasked bool `json:"unasked,omitempty"`
	// Fleeting says that the next entry is an aside which means nothing after its group has ended.
	Fleeting bool `json:"fleeting,omitempty"`
	// SavedBy is as in History, and comes before the restore.
	SavedBy uint64 `json:"saved_by,omitempty"`
}

// Encode gives the entry's data.
func (r Remark) Encode() []byte {
	return append(must(binary.Append(nil, binary.BigEndian, r.Confirmed)), must(json.Marshal(r))...)
}

// remarkIn is zero for an entry of another kind.
func remarkIn(entry *raftpb.Entry) (r Remark) {
	if KindOf(entry) != EntryConfirmed {
		return r
	}
	data := entry.GetData()[1:]
	if rest := data[must(binary.Decode(data, binary.BigEndian, &r.Confirmed)):]; len(rest) > 0 {
		check(json.Unmarshal(rest, &r))
	}
	return r
}

func (r Remark) addTo(h *lineage.History, at lineage.Position) {
	h.Confirm(r.Confirmed, r.Late)
	if r.Unasked {
		h.AskedBefore = h.Asked()
		h.Unasked = lineage.Position{Group: at.Group, Term: at.Term, Index: at.Index + 1}
	}
	if r.SavedBy != 0 && len(h.Supersedes) == 0 {
		h.SavedBy = r.SavedBy
	}
}
