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
	by *inventory.Column
	// skip says to leave out the sensors that are out of service.
	skip bool
}

type filter struct {
	matcher
	column *inventory.Column
}

func bind(v *inventory.Inventory, st *statement, skip bool) (*selector, error) {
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
		s.filters = append(s.filters, filter{m, column})
	}
	if st.by != "" {
		s.by, err = findLabel(v, st.by)
	}
	return s, err
}

func findQuantity(v *inventory.Inventory, name string) (int32, error) {
	if len(v.Sensors) == 0 {
		return 0, mistake(CodeUnknownQuantity, "unknown quantity %.80q: the inventory is empty", name)
	}
	if code, ok := v.Quantities().Lookup(name); ok {
		return code, nil
	}
	known := v.Quantities().Values()
	if code := slices.IndexFunc(known, func(k string) bool { return strings.EqualFold(k, name) }); code >= 0 {
		return int32(code), nil
	}
	return 0, mistake(CodeUnknownQuantity, "unknown quantity %.80q%s", name, hint(name, known))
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

// match lists the sensors, ascending, whether in service or not. It starts from the shortest index that applies.
func (s *selector) match() ([]int32, error) {
	quantities := s.inventory.Quantities()
	members := quantities.Sensors(s.quantity)
	if len(s.filters) == 0 {
		return members, nil
	}
	for _, f := range s.filters {
		if f.symbol != "=" {
			continue
		}
		code, ok := f.column.Lookup(f.value)
		if !ok {
			return nil, mistake(CodeNoMatch, "no sensor has %s=%.80q%s", f.column.Name(), f.value, hint(f.value, f.column.Values()))
		}
		if holders := f.column.Sensors(code); len(holders) < len(members) {
			members = holders
		}
	}
	members = slices.DeleteFunc(slices.Clone(members), func(i int32) bool { return quantities.Code(i) != s.quantity })
	for _, f := range s.filters {
		members = f.keep(members)
	}
	if len(members) == 0 {
		return nil, mistake(CodeNoMatch, "no sensor matches %.200s", s.text())
	}
	return slices.Clone(members), nil // at its own size, since it will be cached
}

// keep filters members in place. It runs a pattern only once for each distinct value.
func (f filter) keep(members []int32) []int32 {
	if f.pattern == nil {
		return slices.DeleteFunc(members, func(i int32) bool { return !f.matches(f.column.Of(i)) })
	}
	outcomes := make([]struct{ tried, matched bool }, len(f.column.Values()))
	return slices.DeleteFunc(members, func(i int32) bool {
		o := &outcomes[f.column.Code(i)]
		if !o.tried {
			o.tried, o.matched = true, f.matches(f.column.Of(i))
		}
		return !o.matched
	})
}
