package query

import "halden.example/bracket/internal/model/inventory"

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
	if len(f.listed) == 0 && negated {
		return members, nil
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
