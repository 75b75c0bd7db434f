package modbus

import (
	"math"
	"slices"

	"halden.example/bracket/internal/field/device/line"
)

const (
	// With fewer moves kept, some register of a large block would jump by chance in most reads.
	movesKept = 32
	// A jump is this many times as large as a sensor's usual move.
	jumpFactor = 3
)

// moves is how far a sensor's latest changes took it. It only chooses which replies are checked with more.
type moves struct {
	sizes         [movesKept]float64
	moved, values int
	last          line.Reading
}

func (m *moves) add(r line.Reading) {
	if m.values > 0 {
		m.note(m.last, r)
	}
	m.values, m.last = m.values+1, r
}

func (m *moves) note(from, to line.Reading) {
	if from.Err == nil && to.Err == nil && from.Value != to.Value {
		m.sizes[m.moved%movesKept] = math.Abs(to.Value - from.Value)
		m.moved++
	}
}

// isKnown holds from the fourth value.
func (m *moves) isKnown() bool { return m.values > 3 }

func (m *moves) jumpsTo(r line.Reading) bool {
	return m.values == 0 && r.Err == nil || m.isJump(m.last, r)
}

// isJump goes by the second largest move, so that one jump does not excuse the next.
func (m *moves) isJump(from, to line.Reading) bool {
	if from.Err != nil || to.Err != nil {
		return to.Err == nil
	}
	sizes := m.sizes
	slices.Sort(sizes[:])
	return math.Abs(to.Value-from.Value) > jumpFactor*sizes[movesKept-2]
}
