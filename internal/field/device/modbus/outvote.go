package modbus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// A stray is a reply that the unit's ledger cannot list: another master's, or another unit's under this one's number.
// No marker can show that there is none. But a value outvotes n strays if it comes n+1 times, or is the middle one of 2n+1.

// mostStrays is every copy of one request, by default. A dead unit owes ever more, and would otherwise stop its line.
const mostStrays = 4

// doubt returns how many strays the last of a read's replies, which has changed, must outvote. It may return bounded or agreed instead.
type doubt func(seen [][]uint16, restless bool) int

// bounded is for a reply whose readings will also hold if the reply before it was the true one.
const bounded = -1

// agreed is for three replies that differ only by noise. Two strays cannot have made them, so no more are needed.
const agreed = -2

// othersOwe counts the missing replies of other units that could pass for the block's, and says whether one has only just been missed.
func (m *modbus) othersOwe(id uint8, want block) (owed int, lately bool) {
	for _, u := range m.units {
		if n := u.Owed.Count(u.shapeOf(want).isLike); n > 0 && !u.rtu && u.id != id && (u.unheard > 0 || !u.missedAt.IsZero()) {
			owed, lately = int(min(uint64(owed)+n, mostStrays)), lately || time.Since(u.missedAt) < 2*m.network.Options.Wait
		}
	}
	return owed, lately
}

// choose returns a register's latest reading, and the reply that it is from. It returns the middle one instead
// if the latest stands out, or if it is strict.
func choose(r source.Register, span source.Span, replies [][]uint16, strict bool) (line.Reading, []uint16) {
	decode := func(words []uint16) line.Reading { return line.ReadingOf(r.Decode(span.First, words)) }
	words := replies[len(replies)-1]
	if half := len(replies) / 2; half > 0 {
		sorted := slices.SortedFunc(slices.Values(replies), func(a, b []uint16) int { return cmp.Compare(decode(a).Value, decode(b).Value) })
		off := func(words []uint16) float64 { return math.Abs(decode(words).Value - decode(sorted[half]).Value) }
		switch {
		case decode(sorted[0]).Err != nil: // It sorts first, and the middle one may then be a stray.
			words = sorted[0]
		case strict || off(words) > jumpFactor*min(off(sorted[0]), off(sorted[2*half])):
			words = sorted[half]
		}
	}
	reading := decode(words)
	reading.Step = r.Step(span.First, words)
	return reading, words
}
