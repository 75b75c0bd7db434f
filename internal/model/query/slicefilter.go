package query

import (
	"slices"

	"halden.example/bracket/internal/model/inventory"
)

// sliceFilter is a prepared filter in the codes of one slice.
type sliceFilter struct {
	*matcher
	column  *inventory.Column
	pattern *automaton
	listed  []int32
}

func (f *filter) in(partition uint64) sliceFilter {
	own := sliceFilter{matcher: &f.matcher, column: f.column.Slices()[partition], pattern: f.pattern}
	for _, value := range f.listed {
		if code, held := own.column.Lookup(value); held {
			own.listed = append(own.listed, code)
		}
	}
	return own
}

// holders counts the sensors that have a listed value.
func (f *sliceFilter) holders() (count int) {
	for _, code := range f.listed {
		count += len(f.column.Sensors(code))
	}
	return count
}

// keep filters members in place.
func (f *sliceFilter) keep(members []int32) ([]int32, error) {
	negated := f.negated()
	if f.pattern != nil {
		return f.keepMatching(members)
	}
	if negated && f.holders()*searchSteps <= len(members) {
		return f.leaveOut(members), nil
	}
	listed := newBitSet(f.column.Distinct())
	for _, code := range f.listed {
		listed.add(uint32(code))
	}
	kept, codes := 0, f.column.Codes()
	for _, i := range members {
		if members[kept] = i; listed.has(uint32(codes[i])) != negated {
			kept++
		}
	}
	return members[:kept], nil
}

// Finding one sensor among the members takes as long as a pass over about searchSteps of them.
const searchSteps = 128

// leaveOut is keep for a negated filter that few sensors fail.
func (f *sliceFilter) leaveOut(members []int32) []int32 {
	var places []int
	for _, code := range f.listed {
		for _, sensor := range f.column.Sensors(code) {
			if at, found := slices.BinarySearch(members, sensor); found {
				places = append(places, at)
			}
		}
	}
	slices.Sort(places)
	places = append(slices.Compact(places), len(members))
	kept := places[0]
	for i, at := range places[1:] {
		kept += copy(members[kept:], members[places[i]+1:at])
	}
	return members[:kept]
}

// keepMatching runs the pattern once for each distinct value.
func (f *sliceFilter) keepMatching(members []int32) ([]int32, error) {
	tried, matched := newBitSet(f.column.Distinct()), newBitSet(f.column.Distinct())
	kept, negated := members[:0], f.negated()
	for _, i := range members {
		code := uint32(f.column.Code(i))
		if tried.add(code) {
			if ok, err := f.pattern.matches(f.column.Of(i)); err != nil {
				return nil, err
			} else if ok {
				matched.add(code)
			}
		}
		if matched.has(code) != negated {
			kept = append(kept, i)
		}
	}
	return kept, nil
}
