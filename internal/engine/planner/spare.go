package planner

import "math/bits"

// sparesKept bounds the spare lists of each size.
const sparesKept = 8

// partLists is where a group keeps the parts that are not exact.
type partLists struct {
	open, loose   []partTally
	idle, glanced []idlePart
	ranked        ranked
}

// spares holds the lists of rounds that have ended, by the size of their layouts. Growing new ones is a tenth of a round's work.
type spares [bits.UintSize][]partLists

func (s *spares) take(l *layout) (lists partLists) {
	if kept := &s[bits.Len(uint(len(l.parts)))]; len(*kept) > 0 {
		lists, *kept = (*kept)[len(*kept)-1], (*kept)[:len(*kept)-1]
	} else if len(l.parts) <= fewParts {
		lists.open = make([]partTally, 0, len(l.parts))
	}
	return lists
}

// keep takes the lists of a round that has ended, perhaps before it came to all its groups.
func (s *spares) keep(r *round) {
	for i := 0; i < len(r.groups) && r.groups[i].layout != nil; i++ {
		if kept := &s[bits.Len(uint(len(r.groups[i].parts)))]; len(*kept) < sparesKept {
			*kept = append(*kept, r.groups[i].partLists)
		}
	}
	r.groups = nil
}
