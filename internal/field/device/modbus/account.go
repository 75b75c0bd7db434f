package modbus

import (
	"time"

	"halden.example/bracket/internal/field/device/ledger"
	"halden.example/bracket/internal/model/inventory/source"
)

// block is what one request reads.
type block struct {
	table source.Table
	span  source.Span
}

// bytes is the length of the data in its reply.
func (b block) bytes() int {
	if b.table.HoldsBits() {
		return (b.span.Len() + 7) / 8
	}
	return 2 * b.span.Len()
}

// shape is all that a reply shows of its request. The zero shape is that of an unknown request, which every reply fits.
type shape struct {
	// Function is 0 on Modbus TCP, where a gateway may give a reply the function code of whichever request it awaits.
	Function uint8 `json:",omitempty"`
	Bytes    int
}

func shapeOf(b block, rtu bool) shape {
	if rtu {
		return shape{uint8(b.table), b.bytes()}
	}
	return shape{Bytes: b.bytes()}
}

// isLike reports whether the reply to a debt could pass for one of this shape.
func (s shape) isLike(debt shape) bool { return debt == s || debt == shape{} }

// account is what is known of a unit's debts. Processes hand it on in a line.Record.
type account struct {
	Owed ledger.Ledger[shape]
	// Working is above the serial number of each request that the unit may have put aside with exception 5.
	// Meanwhile it may refuse later requests out of turn.
	Working uint64 `json:",omitempty"`
	// Marker is the kind of marker in use, and MarkerAnswered says that the latest one brought a reply.
	Marker         int  `json:",omitempty"`
	MarkerAnswered bool `json:",omitempty"`
	// Quickest is the least time in which the unit has given data. It is stored, since a process may start while the unit is slow.
	Quickest time.Duration `json:",omitempty"`
	// Gap is the one that its pace has found. Finding it again would make more debts.
	Gap gap `json:",omitempty"`
}

func (a *account) isWorking() bool { return a.Owed.Oldest() < a.Working }

// fitting returns the test for the debts that a sound frame of the unit's can end.
func (a *account) fitting(reply frame) func(shape) bool {
	_, refused := reply.exception()
	inTurn := !refused || reply.isUnitsRefusal() && !a.isWorking()
	return func(s shape) bool {
		return inTurn && (s.Function == 0 || s.Function == reply.function()) && (refused || s.Bytes == 0 || reply.hasBytes(s.Bytes))
	}
}

// settle returns the serial number of the earliest request that a reply can be to.
func (a *account) settle(reply frame) (serial uint64, ok bool) {
	if code, _ := reply.exception(); code == acknowledge {
		a.Working = a.Owed.Next
	}
	return a.Owed.Settle(a.fitting(reply))
}

func (a *account) explains(reply frame) bool {
	_, ok := a.Owed.Find(a.fitting(reply))
	return ok
}

// endsDebts reports whether a debt that is only feared would soon be ended, leaving aside the latest few.
// A unit that ignores markers is spared such debts, which would add up. It has never ended its first, and that stands in for them.
func (a *account) endsDebts(latest int) bool {
	return a.MarkerAnswered || a.Owed.Len() <= uint64(latest)
}

// turnedAway takes a "busy" that says that some request will get no other reply. It may be late or out of turn,
// so it ends a debt only if all are alike.
func (a *account) turnedAway(latest shape) {
	if a.Owed.Count(func(s shape) bool { return s != latest }) == 0 {
		a.Owed.Withdraw()
	}
}

// oweUnknown is for requests of which only the number is known. The unit may have put any of them aside.
func (a *account) oweUnknown(n uint64) {
	if a.Owed.OweMany(shape{}, n); n > 0 {
		a.Working = a.Owed.Next
	}
}
