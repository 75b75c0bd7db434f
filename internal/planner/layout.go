package planner

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// layout is a set of sensors, split into parts that each lie in one sample group.
type layout struct {
	members []int32
	parts   []part
	// slowest is the longest round trip that the inventory gives for a member.
	slowest       time.Duration
	streamingCost float64
	used          clock.Time
	// periodic and onDemand say that some member is.
	periodic, onDemand bool
	counts             map[string]*count
}

// count is what the rounds of one count share, whatever their deadlines.
type count struct {
	parts []countedPart
	used  clock.Time
}

// part is members[first:end].
type part struct {
	sampleGroup, station int32
	first, end           int32
	// step is the most that any of them moves in a sample. A declared rate is trusted for fullStride samples.
	step       float64
	fullStride int32
}

// memberMask has a bit for each member of a part.
type memberMask = uint32

const (
	maxPart = 32
	// countLife is short, since what is kept of a count holds only for one sample.
	countLife = 500 * time.Millisecond
)

func (p *part) everyone() memberMask { return math.MaxUint32 >> (maxPart - (p.end - p.first)) }

func (p *Planner) layoutOf(set *query.Set) *layout {
	if l := p.layouts[set.Key]; l != nil {
		return l
	}
	p.layouts[set.Key] = p.layOut(set.Members)
	return p.layouts[set.Key]
}

func (p *Planner) layOut(members []int32) *layout {
	l := &layout{members: members, counts: map[string]*count{}}
	for i, sensor := range members {
		state := &p.store.Sensors[sensor]
		if last := len(l.parts) - 1; last < 0 || l.parts[last].sampleGroup != state.SampleGroup || i-int(l.parts[last].first) == maxPart {
			sampleGroup := &p.store.SampleGroups[state.SampleGroup]
			stride := max(1, min(evidence.MaxStride, int32(evidence.Overdue/sampleGroup.Period)))
			l.parts = append(l.parts, part{sampleGroup: state.SampleGroup, station: sampleGroup.Station, first: int32(i), fullStride: stride})
			l.periodic, l.onDemand = l.periodic || sampleGroup.Kind == wire.Periodic, l.onDemand || sampleGroup.Kind != wire.Periodic
		}
		last, row := &l.parts[len(l.parts)-1], &p.store.Inventory.Sensors[sensor]
		last.end, last.step = int32(i+1), max(last.step, state.Step)
		l.slowest, l.streamingCost = max(l.slowest, row.Latency), l.streamingCost+row.StreamingCost()
	}
	return l
}

// countedFor returns the memory of a count, from its second round within countLife on.
func (l *layout) countedFor(now clock.Time, q *query.Question) []countedPart {
	if q.Aggregate != query.Count {
		return nil
	}
	c := l.counts[q.Key]
	if c == nil {
		l.counts[q.Key] = &count{used: now}
		return nil
	}
	if c.parts == nil && now.Sub(c.used) < countLife {
		c.parts = make([]countedPart, len(l.parts))
	}
	c.used = now
	return c.parts
}

// strideAt is how many samples apart vouches may be, while the declared rate keeps every sensor on its side of a threshold.
func (p *part) strideAt(margin float64) int32 {
	if steps := margin/p.step - 1e-6; steps >= 1 {
		return int32(min(steps, float64(p.fullStride)))
	}
	return 1
}
