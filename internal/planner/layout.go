package planner

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/prefetch"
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
	// periodic, onDemand and fed say that some member is.
	periodic, onDemand, fed bool
	memories                map[string]*memory
}

// part is members[first:end].
type part struct {
	sampleGroup, station int32
	first, end           int32
	period               time.Duration
}

// memberMask has a bit for each member of a part.
type memberMask = uint32

const maxPart, usualPart = 32, 10

func (p *part) everyone() memberMask { return math.MaxUint32 >> (maxPart - (p.end - p.first)) }

func (rd *reader) layoutOf(set *query.Set) *layout {
	if l := rd.layouts[set.Key]; l != nil {
		return l
	}
	rd.layouts[set.Key] = rd.layOut(set.Members)
	return rd.layouts[set.Key]
}

func (rd *reader) layOut(members []int32) *layout {
	l := &layout{members: members, memories: map[string]*memory{}, parts: make([]part, 0, len(members)/usualPart+1)}
	for i, sensor := range members {
		brief := &rd.store.Briefs[sensor]
		if last := len(l.parts) - 1; last < 0 || l.parts[last].sampleGroup != brief.SampleGroup || i-int(l.parts[last].first) == maxPart {
			l.parts = append(l.parts, part{sampleGroup: brief.SampleGroup, first: int32(i)})
			prefetch.Of(&rd.store.SampleGroups[brief.SampleGroup].Station)
		}
		l.parts[len(l.parts)-1].end = int32(i + 1)
		l.slowest, l.streamingCost = max(l.slowest, brief.Latency), l.streamingCost+float64(brief.StreamingCost)
	}
	for i := range l.parts {
		sampleGroup := &rd.store.SampleGroups[l.parts[i].sampleGroup]
		l.parts[i].station, l.parts[i].period = sampleGroup.Station, sampleGroup.Period
		l.periodic, l.onDemand = l.periodic || sampleGroup.Kind == wire.Periodic, l.onDemand || sampleGroup.Kind != wire.Periodic
		l.fed = l.fed || sampleGroup.Fed
	}
	for len(rd.indexes) < len(l.parts) {
		rd.indexes = append(rd.indexes, int32(len(rd.indexes)))
	}
	return l
}

const strideRounding = 1e-6

// clearance is how many steps from a threshold the sensors must be for strideAt to give at least a stride.
func clearance(stride int32) float64 {
	if stride <= 1 {
		return 0
	}
	return float64(stride) + 2*strideRounding
}

// strideAt is how many samples apart vouches may be, while the declared rate keeps every sensor on its side of a threshold.
// A rate is trusted only until the sensor is overdue.
func (p *part) strideAt(sides evidence.Sides) int32 {
	if steps := sides.Margin/float64(sides.Step) - strideRounding; steps >= 1 {
		return max(1, int32(min(steps, evidence.MaxStride, float64(evidence.Overdue)/float64(p.period))))
	}
	return 1
}
