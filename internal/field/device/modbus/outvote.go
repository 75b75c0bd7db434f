package modbus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/inventory/source"
)

// A stray is a reply that the unit's ledger cannot list: another master's, or another unit's under this one's number.
// No marker can show that there is none. But a value outvotes n strays if it comes n+1 times, or is the middle one of 2n+1.

// mostStrays is every copy of one request, by default. A dead unit owes ever more, and would otherwise stop its line.
const mostStrays = 4

// A check delays the samples behind it, so those that no period allows for get only a share of the line's spare time.
// A stray replaces a whole block. If most of the block has not jumped, it is more likely that a load was switched.
const shareForStrays, shareForSteps = 0.5, 0.1

// doubt returns how many strays a changed reply must outvote.
type doubt func(words []uint16, restless bool) int

// doubtAbout is for the registers from that index on, which lie in the block.
func (q *modbusRequest) doubtAbout(want block, from, count int) doubt {
	first := q.registers[from]
	return func(words []uint16, restless bool) int {
		owed, lately := q.othersOwe(first.Unit, want)
		jumps, share := 0, shareForSteps
		for i, r := range q.registers[from:][:count] {
			if m := &q.moves[from+i]; m.jumpsTo(line.ReadingOf(r.Decode(want.span.First, words))) && (owed > 0 || m.isKnown()) {
				jumps++
			}
		}
		if 2*jumps > count {
			share = shareForStrays
		}
		allowedFor := owed <= 1 && !first.Path.OneMaster
		if jumps > 0 && (lately || allowedFor || q.spare.take(share)) {
			return max(1, owed)
		}
		if (first.Path.OneMaster || restless && jumps == 0) && !lately {
			return 0
		}
		return 1
	}
}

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
// if the latest stands out, or if strict says that a stray is likely enough to be ruled out however small it is.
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
