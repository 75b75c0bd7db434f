package chaos

import (
	"cmp"
	"fmt"

	"halden.example/bracket/internal/base/gobs"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// ledgerState is a server's state machine. The world holds the inventory, so the log has only breaches, what edits do to them, and the placement.
type ledgerState struct {
	ledger *breach.Ledger
	table  *placement.Table
	// edit is the last that took its version from the log.
	edit  editMark
	level uint32
}

func newLedgerState(level uint32) *ledgerState {
	return &ledgerState{ledger: &breach.Ledger{}, table: &placement.Table{}, level: level}
}

type ledgerSnapshot struct {
	Ledger breach.Ledger
	Table  placement.Table
	Edit   editMark
}

// editEntry begins an entry that has a loggedEdit. No amendment begins with that byte.
const editEntry = 0xc1

// tableEntry begins one that has a placement's table.
const tableEntry = 0xc2

func (s *ledgerState) Apply(data []byte) {
	if data[0] == tableEntry {
		proposed := new(placement.Table)
		s.table = s.table.After(mustCode(proposed, gobs.Decode(data[1:], proposed)))
		return
	}
	if data[0] == editEntry {
		s.applyEdit(data[1:])
		return
	}
	var a breach.Amendment
	mustCode(a.UnmarshalMsg(data))
	s.amend(&a)
}

// amend holds a log of level 1 to what one of level 2 would keep. Few trials have the crashes that would show the difference.
func (s *ledgerState) amend(a *breach.Amendment) {
	next := s.ledger.AmendedInLog(a, s.level)
	if s.level < wire.Level2 {
		if lost := next.Lacking(s.ledger.Amended(a)).Breaches; len(lost) > 0 {
			panic(fmt.Sprintf("a log of level 1 has %+v in place of %+v", next.Find(lost[0].Key).Stretch, lost[0].Stretch))
		}
	}
	s.ledger = next
}

// restate does as the registry. Edits are asides here, so it also does what their turn is for.
func (s *ledgerState) restate(asides [][]byte) (restated [][]byte) {
	if s.level >= wire.Level2 {
		return asides
	}
	ahead := *s
	for _, data := range asides {
		if data[0] == editEntry {
			data = restatedEdit(ahead.ledger, data)
		} else {
			var a breach.Amendment
			mustCode(a.UnmarshalMsg(data))
			data = mustCode(ahead.ledger.Restated(&a).MarshalMsg(nil))
		}
		ahead.Apply(data)
		restated = append(restated, data)
	}
	return restated
}

func (s *ledgerState) Snapshot() []byte {
	return mustCode(gobs.Encode(0, ledgerSnapshot{*s.ledger, *s.table, s.edit}, 0))
}

func (s *ledgerState) Restore(data []byte) {
	var restored ledgerSnapshot
	if s.ledger, s.table = &restored.Ledger, &restored.Table; len(data) > 0 {
		mustCode(data, gobs.Decode(data[1:], &restored))
	}
	s.edit = restored.Edit
}

func (s *ledgerState) Scratch() cluster.StateMachine { return newLedgerState(s.level) }

func mustCode[T any](data T, err error) T {
	if err != nil {
		panic(err)
	}
	return data
}

func (l nodeOutputs) Amend(a *breach.Amendment) (leads bool) {
	if leads = l.member.Status().Leader == l.number; leads {
		l.world.tracef("server %d proposes %d breaches and %d ends", l.number, len(a.Breaches), len(a.Ends))
		l.member.ProposeAside(mustCode(a.MarshalMsg(nil)))
	}
	return leads
}

// recall and tendRecalled stand for the real server's, which keep a file.
func (l *life) recall() {
	logged := newLedgerState(l.level)
	disk.Replay(l.disk.Stored.Clone(), logged)
	l.recalled = logged.ledger.Merged(cmp.Or(l.recalled, &breach.Ledger{}))
	l.Node.SetRecalled(l.recalled)
}

func (l *life) tendRecalled(now clock.Time) {
	led := l.host.Leader() != 0
	if l.wasLed && !led {
		l.recalled = l.ledger.Merged(cmp.Or(l.recalled, &breach.Ledger{}))
	} else if led && l.recalled != nil && !l.Node.OwesTheLog(now) {
		l.recalled = nil
	}
	l.wasLed = led
}
