package query

import (
	"slices"
	"strconv"
	"strings"

	"halden.example/bracket/internal/inventory"
)

// selector is the part of a statement that picks sensors, with its names looked up.
type selector struct {
	inventory *inventory.Inventory
	// quantity is a code in the inventory's column of quantities.
	quantity int32
	filters  []filter
	// by is nil without a by clause.
	by []*inventory.Column
	// skip says to leave out the sensors that are out of service.
	skip bool
}

func bind(v *inventory.Inventory, st *operand, by []string, skip bool) (*selector, error) {
	s := &selector{inventory: v, skip: skip}
	var err error
	if s.quantity, err = findQuantity(v, st.quantity); err != nil {
		return nil, err
	}
	for _, m := range st.matchers {
		column, err := findLabel(v, m.label)
		if err != nil {
			return nil, err
		}
		s.filters = append(s.filters, newFilter(m, column))
	}
	for _, name := range by {
		column, err := findLabel(v, name)
		if err != nil {
			return nil, err
		}
		s.by = append(s.by, column)
	}
	return s, nil
}

func findQuantity(v *inventory.Inventory, name string) (int32, error) {
	if len(v.Sensors) == 0 {
		return 0, mistake(CodeUnknownQuantity, "unknown quantity %.80q: the inventory is empty", name)
	}
	if code, ok := v.Quantities().LookAlike(name); ok {
		return code, nil
	}
	return 0, mistake(CodeUnknownQuantity, "unknown quantity %.80q%s", name, hint(name, v.Quantities().Values()))
}

func findLabel(v *inventory.Inventory, name string) (*inventory.Column, error) {
	if column := v.Column(name); column != nil {
		return column, nil
	}
	return nil, mistake(CodeUnknownLabel, "unknown label %.80q%s", name, hint(name, append(v.LabelNames(), "id", "station")))
}

// text spells the selector in one fixed way, with any further conditions.
func (s *selector) text(conditions ...string) string {
	for _, f := range s.filters {
		conditions = append(conditions, condition(f.column, f.symbol, f.value))
	}
	quantity := s.inventory.Quantities().Values()[s.quantity]
	if strings.TrimFunc(quantity, isWordRune) != "" {
		quantity = strconv.Quote(quantity)
	}
	if len(conditions) == 0 {
		return quantity
	}
	slices.Sort(conditions)
	return quantity + "{" + strings.Join(slices.Compact(conditions), ",") + "}"
}

func condition(column *inventory.Column, symbol, value string) string {
	return column.Name() + symbol + strconv.Quote(value)
}

// match lists the sensors, ascending, whether in service or not. Callers must not change the list.
func (s *selector) match(index *bitmaps, m *meter) ([]int32, error) {
	for i := range s.filters {
		if err := s.filters[i].prepare(m); err != nil {
			return nil, err
		}
	}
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
	if len(members) == 0 {
		return nil, mistake(CodeNoMatch, "no sensor matches %.200s", s.text())
	}
	if len(members) < cap(members)*3/4 {
		members = slices.Clone(members) // at its own size, since it will be cached
	}
	return members, nil
}

// candidates narrows the quantity's sensors by an index, and returns the filters that are still to be applied.
// Callers must not change the list.
func (s *selector) candidates(index *bitmaps) (members []int32, rest []*filter) {
	quantity := labelValue{s.inventory.Quantities(), s.quantity}
	members, common := quantity.column.Sensors(s.quantity), []labelValue{quantity}
	var shortest *filter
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
func (s *selector) stepsFor(count, filters int) int {
	steps := count * (2 + filters)
	if s.by != nil {
		const stepsPerGroup = 256
		groups := 1
		for _, column := range s.by {
			groups = min(count, groups*len(column.Values()), MaxGroups)
		}
		// With several labels, neighbours may seldom share them all.
		steps += stepsPerGroup*groups + count*(len(s.by)-1)*stepsPerGroup/32
	}
	return steps
}
