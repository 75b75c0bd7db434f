package modbus

import "halden.example/bracket/internal/model/inventory/source"

// A marker is a read whose reply cannot pass for that of any of the unit's blocks. Its data ends every debt before it.
// If it is refused, it takes the place of the oldest debt that the refusal fits, and the next value skips it.
// Some units ignore what they cannot give, so there are several kinds, which are tried in this order.
const (
	otherLength = iota
	// longerByTwos does not split a number of two registers.
	longerByTwos
	longerAtTheFront
	inOtherTable
	markerKinds
)

const (
	addresses     = 1 << 16
	longestMarker = 125
)

var otherTable = map[source.Table]source.Table{
	source.Coils: source.DiscreteInputs, source.DiscreteInputs: source.Coils,
	source.HoldingRegisters: source.InputRegisters, source.InputRegisters: source.HoldingRegisters,
}

// firstMarker needs no neighbouring address where the function code can be trusted.
func firstMarker(rtu bool) int {
	if rtu {
		return inOtherTable
	}
	return otherLength
}

// markerNear returns the shortest marker of a kind that is not taken.
func markerNear(near block, kind int, taken func(block) bool) block {
	marker, length, step := near, 1, 1
	switch kind {
	case longerByTwos:
		length, step = near.span.Len()+2, 2
	case longerAtTheFront:
		length = near.span.Len() + 1
	case inOtherTable:
		marker.table = otherTable[near.table]
	}
	if length > longestMarker {
		length = step
	}
	for ; ; length += step {
		first := min(near.span.First, addresses-length)
		if kind == longerAtTheFront {
			first = max(0, near.span.End-length)
		}
		if marker.span = (source.Span{First: first, End: first + length}); !taken(marker) || length+step > longestMarker {
			return marker
		}
	}
}
