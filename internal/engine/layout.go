package engine

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/fetch"
	"halden.example/bracket/internal/query"
)

// layout is a set of sensors, split into parts that each lie in one bank.
type layout struct {
	members []int32
	parts   []part
	// slowest is the longest round trip that the inventory gives for a member.
	slowest       time.Duration
	streamingCost float64
	used          clock.Time
}

// part is members[first:end].
type part struct {
	bank, station int32
	first, end    int32
	// firstSensor is members[first], to be fetched without waiting for that.
	firstSensor int32
	// step is the most that any of them moves in a sample. One that is fullMargin from a threshold
	// cannot cross it in fullStride samples, which is as long as a declared rate is trusted.
	step, fullMargin float64
	fullStride       int
}

// memberMask has a bit for each member of a part.
type memberMask = uint32

const maxPart = 32

func (p *part) everyone() memberMask { return math.MaxUint32 >> (maxPart - (p.end - p.first)) }

func (e *Engine) layoutOf(now clock.Time, set *query.Set) *layout {
	l := e.layouts[set.Key]
	if l == nil {
		l = &layout{members: set.Members}
		for i, sensor := range set.Members {
			ahead := set.Members[min(i+fetchBatch/2, len(set.Members)-1)]
			fetch.Value(&e.store.Sensors[ahead].Step)
			fetch.Value(&e.store.Inventory.Sensors[ahead])
			state := &e.store.Sensors[sensor]
			if last := len(l.parts) - 1; last < 0 || l.parts[last].bank != state.Bank || i-int(l.parts[last].first) == maxPart {
				bank := &e.store.Banks[state.Bank]
				stride := max(1, min(strides, int(evidence.Overdue/bank.Period)))
				l.parts = append(l.parts, part{bank: state.Bank, station: bank.Station, first: int32(i), firstSensor: sensor, fullStride: stride})
			}
			p := &l.parts[len(l.parts)-1]
			p.end, p.step = int32(i+1), max(p.step, state.Step)
			p.fullMargin = p.step * (float64(p.fullStride) + 1e-6)
			row := &e.store.Inventory.Sensors[sensor]
			l.slowest, l.streamingCost = max(l.slowest, row.Latency), l.streamingCost+row.StreamingCost()
		}
		e.layouts[set.Key] = l
	}
	l.used = now
	return l
}

// strideAt is how many samples apart vouches may be, while the declared rate keeps every sensor on its side of a threshold.
func (p *part) strideAt(margin float64) int {
	if margin >= p.fullMargin {
		return p.fullStride
	}
	return max(1, min(p.fullStride, int(max(0, margin/p.step-1e-6))))
}
