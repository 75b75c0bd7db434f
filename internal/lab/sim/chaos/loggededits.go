package chaos

import (
	"halden.example/bracket/internal/base/gobs"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/inventory"
)

// editMark names a version, and the proposal that made it. Those are numbered from 1.
type editMark struct{ Version, Proposal uint64 }

// loggedEdit is an entry of the log. One with no proposal only tells the ledger of a version that is in force already.
type loggedEdit struct {
	Mark      editMark
	Inventory []byte
	Narrowed  []breach.Breach
}

// proposal is an edit that the log may yet take.
type proposal struct {
	site  *inventory.Site
	whole *inventory.Inventory
}

// logEdit has the leader's log tell the ledger of the latest inventory.
func (w *World) logEdit() {
	w.server(workload.RaftLeader).life.logEdit(loggedEdit{Mark: editMark{Version: w.version}}, w.whole)
}

// proposeEdit does as a real leader. The edit is lost if there is none, or if the log does not take it.
func (w *World) proposeEdit(p proposal) {
	for _, s := range w.servers {
		if l := s.life; l != nil && l.member.Status().Leader == s.number && l.edit.Version == w.version {
			w.proposals = append(w.proposals, p)
			narrowed := l.ledger.Narrowed(w.catalog.Site(), p.site, w.version+1)
			l.logEdit(loggedEdit{Mark: editMark{w.version + 1, uint64(len(w.proposals))}, Narrowed: narrowed}, p.whole)
		}
	}
}

func (l *life) logEdit(e loggedEdit, whole *inventory.Inventory) {
	e.Inventory = mustCode(whole.MarshalBinary())
	l.member.ProposeAside(mustCode(gobs.Encode(editEntry, e, 0)))
}

func restatedEdit(l *breach.Ledger, data []byte) []byte {
	var e loggedEdit
	mustCode(data, gobs.Decode(data[1:], &e))
	e.Narrowed = l.Restated(&breach.Amendment{Breaches: e.Narrowed}).Breaches
	return mustCode(gobs.Encode(editEntry, e, 0))
}

func (s *ledgerState) applyEdit(data []byte) {
	var e loggedEdit
	if mustCode(data, gobs.Decode(data, &e)); e.Mark.Proposal != 0 {
		if e.Mark.Version != s.edit.Version+1 {
			return
		}
		s.edit = e.Mark
	}
	s.ledger = s.ledger.Under(mustCode(inventory.Unmarshal(e.Inventory)), e.Mark.Version)
	s.amend(&breach.Amendment{Breaches: e.Narrowed})
}

// adoptEdit builds the inventory that this server's log has reached.
func (l *life) adoptEdit() {
	w := l.world
	if l.edit.Version > w.version {
		w.tracef("inventory %d is committed", l.edit.Version)
		w.succeed(w.proposals[l.edit.Proposal-1])
	}
	if l.edit.Version > l.host.Newest().Version {
		l.host.Expect(l.ledger)
		if l.edit.Version < w.version {
			l.build(w.superseded[l.edit.Version])
		} else {
			l.build(w.catalog)
		}
	}
}
