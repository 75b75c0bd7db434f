package query

import (
	"slices"

	"halden.example/bracket/internal/model/inventory"
)

// sliceSelector is a prepared selector in the columns and codes of one slice.
type sliceSelector struct {
	*selector
	inventory *inventory.Inventory
	quantity  int32
	filters   []sliceFilter
	by        []*inventory.Column
}

// in returns nil if the slice lacks the quantity.
func (s *selector) in(partition uint64, v *inventory.Inventory) *sliceSelector {
	quantity, held := v.Quantities().Lookup(s.quantity)
	if !held {
		return nil
	}
	own := &sliceSelector{selector: s, inventory: v, quantity: quantity}
	for i := range s.filters {
		own.filters = append(own.filters, s.filters[i].in(partition))
	}
	for _, column := range s.by {
		own.by = append(own.by, column.Slices()[partition])
	}
	return own
}

// match lists the sensors, ascending, whether in service or not. Callers must not change the list.
func (s *sliceSelector) match(index *bitmaps, m *meter) ([]int32, error) {
	members, rest := s.candidates(index)
	// All the passes are charged for at once: they are quick, and work that was dropped halfway would be lost.
	err := m.spend(s.stepsFor(len(members), len(rest)))
	if err != nil {
		return nil, err
	}
	if len(rest) > 0 {
		members = slices.Clone(members)
	}
	for _, f := range rest {
		if members, err = f.keep(members); err != nil {
			return nil, err
		}
	}
	if len(members) < cap(members)*3/4 {
		members = slices.Clone(members) // at its own size, since it will be cached
	}
	return members, nil
}

// candidates narrows the quantity's sensors by an index, and returns the filters that are still to be applied.
// Callers must not change the list.
func (s *sliceSelector) candidates(index *bitmaps) (members []int32, rest []*sliceFilter) {
	quantity := labelValue{s.inventory.Quantities(), s.quantity}
	members, common := quantity.column.Sensors(s.quantity), []labelValue{quantity}
	var shortest *sliceFilter
	count := len(members)
	for i := range s.filters {
		f := &s.filters[i]
		lists := f.pattern == nil && !f.negated()
		if lists && f.holders() < count {
			shortest, count = f, f.holders()
		}
		if lists && len(f.listed) == 1 && (labelValue{f.column, f.listed[0]}).isCommon() {
			common = append(common, labelValue{f.column, f.listed[0]})
		} else {
			rest = append(rest, f)
		}
	}
	if len(common) > 1 && count >= wordsFor(quantity.column) {
		return index.holdingAll(common), rest
	}
	rest = rest[:0]
	for i := range s.filters {
		if f := &s.filters[i]; f != shortest {
			rest = append(rest, f)
		}
	}
	if shortest == nil {
		return members, rest
	}
	members = make([]int32, 0, count)
	for _, code := range shortest.listed {
		members = append(members, shortest.column.Sensors(code)...)
	}
	slices.Sort(members)
	return slices.DeleteFunc(members, func(i int32) bool { return quantity.column.Code(i) != s.quantity }), rest
}

// stepsFor is the work of filtering, grouping and summing up so many sensors.
func (s *sliceSelector) stepsFor(count, filters int) int {
	steps := count * (2 + filters)
	if s.by != nil {
		const stepsPerGroup = 256
		groups := 1
		for _, column := range s.by {
			groups = min(count, groups*column.Distinct(), MaxGroups)
		}
		// With several labels, neighbours may seldom share them all.
		steps += stepsPerGroup*groups + count*(len(s.by)-1)*stepsPerGroup/32
	}
	return steps
}
