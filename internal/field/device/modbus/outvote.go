package modbus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/line"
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

// choose returns the index of the reply that becomes the sample. replies has the readings of each, and moves those of each register.
//
// It is one whole reply, since values from several could add up to what the meter never showed. That is the latest,
// unless it is strict or one of that reply's values stands out. Then it is the nearest to the middle value of each register.
func choose(replies [][]line.Reading, moves []moves, strict bool) int {
	latest := len(replies) - 1
	distances := make([]distance, len(replies))
	for i := range moves {
		sorted := make([]line.Reading, len(replies))
		for n, reply := range replies {
			sorted[n] = reply[i]
		}
		slices.SortFunc(sorted, func(a, b line.Reading) int { return cmp.Compare(a.Value, b.Value) })
		middle := sorted[len(sorted)/2]
		off := func(r line.Reading) float64 { return math.Abs(r.Value - middle.Value) }
		below, above := off(sorted[0]), off(sorted[latest])
		if sorted[0].Err != nil || below+above == 0 { // An unknown value sorts first.
			continue
		}
		strict = strict || off(replies[latest][i]) > jumpFactor*min(below, above)
		for n, reply := range replies {
			if distances[n].spreads += off(reply[i]) / (below + above); moves[i].isJump(middle, reply[i]) {
				distances[n].jumps++
			}
		}
	}
	best := latest
	for n := latest - 1; n >= 0 && strict; n-- {
		if distances[n].isBelow(distances[best]) {
			best = n
		}
	}
	return best
}

// distance is how far a reply's values are from the middle ones. One jump outweighs the noise of any number of registers.
type distance struct {
	jumps int
	// spreads adds up each value's distance, as a share of its register's range in this read.
	spreads float64
}

func (d distance) isBelow(other distance) bool {
	return cmp.Or(cmp.Compare(d.jumps, other.jumps), cmp.Compare(d.spreads, other.spreads)) < 0
}
