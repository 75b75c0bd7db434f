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

// match lists the sensors, ascending, whether in service or not.
func (s *selector) match(m *meter) ([]int32, error) {
	for i := range s.filters {
		if err := s.filters[i].prepare(m); err != nil {
			return nil, err
		}
	}
	members, err := s.candidates(m)
	if err != nil || len(s.filters) == 0 {
		return members, err
	}
	members = slices.Clone(members)
	for i := range s.filters {
		if members, err = s.filters[i].keep(members); err != nil {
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

// candidates takes the quantity's sensors from the shortest index that applies. Callers must not change the list.
// It charges for all the passes over them at once: those are quick, and work that was dropped halfway would be lost.
func (s *selector) candidates(m *meter) ([]int32, error) {
	quantities := s.inventory.Quantities()
	var shortest *filter
	count := len(quantities.Sensors(s.quantity))
	for i := range s.filters {
		if f := &s.filters[i]; f.pattern == nil && !f.negated() && f.holders() < count {
			shortest, count = f, f.holders()
		}
	}
	steps := count * (2 + len(s.filters))
	if s.by != nil {
		const stepsPerGroup = 256
		groups := 1
		for _, column := range s.by {
			groups = min(count, groups*len(column.Values()), MaxGroups)
		}
		// With several labels, neighbours may seldom share them all.
		steps += stepsPerGroup*groups + count*(len(s.by)-1)*stepsPerGroup/32
	}
	if err := m.spend(steps); err != nil || shortest == nil {
		return quantities.Sensors(s.quantity), err
	}
	members := make([]int32, 0, count)
	for _, code := range shortest.listed {
		members = append(members, shortest.column.Sensors(code)...)
	}
	slices.Sort(members)
	return slices.DeleteFunc(members, func(i int32) bool { return quantities.Code(i) != s.quantity }), nil
}
