package query

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

// selector is the part of a statement that picks sensors, with its names looked up.
type selector struct {
	quantity   string
	quantities *inventory.SiteColumn
	filters    []filter
	// by is nil without a by clause.
	by []*inventory.SiteColumn
	// prepared is empty until prepare has succeeded. It is then equal for selectors that take the same sensors
	// of a slice, whatever the other slices have.
	prepared string
	// stepsToPrepare is each slice's share of that work.
	stepsToPrepare int
	// skip says to leave out the sensors that are out of service.
	skip bool
}

func bind(site *inventory.Site, st *operand, by []string, skip bool) (*selector, error) {
	s := &selector{quantities: site.Quantities(), skip: skip}
	var err error
	if s.quantity, err = findQuantity(site, st.quantity); err != nil {
		return nil, err
	}
	for _, m := range st.matchers {
		column, err := findLabel(site, m.label)
		if err != nil {
			return nil, err
		}
		s.filters = append(s.filters, newFilter(m, column))
	}
	for _, name := range by {
		column, err := findLabel(site, name)
		if err != nil {
			return nil, err
		}
		s.by = append(s.by, column)
	}
	return s, nil
}

func findQuantity(site *inventory.Site, name string) (string, error) {
	if quantity, ok := site.Quantities().LookAlike(name); ok {
		return quantity, nil
	}
	if site.Size() == 0 {
		return "", mistake(CodeUnknownQuantity, "unknown quantity %.80q: the inventory is empty", name)
	}
	advice := hint(name, site.Quantities().Values(mostCompared))
	if at := strings.LastIndex(name, "/"); at > 0 && site.Quantities().Has(name[:at]) {
		advice = "; " + divideWithSpaces
	} else if site.Column(inventory.NumberMark+name) != nil {
		advice = "; that is a number, which goes after the quantity, as in sum(load * share)"
	}
	return "", mistake(CodeUnknownQuantity, "unknown quantity %.80q%s", name, advice)
}

// findLabel takes a number as a label, unless there is a label of that name.
func findLabel(site *inventory.Site, name string) (*inventory.SiteColumn, error) {
	if column := cmp.Or(site.Column(name), site.Column(inventory.NumberMark+name)); column != nil {
		return column, nil
	}
	return nil, mistake(CodeUnknownLabel, "unknown label %.80q%s", name, hint(name, append(site.LabelNames(), "id", "station")))
}

// text spells the selector in one fixed way, with any further conditions.
func (s *selector) text(conditions ...string) string {
	for _, f := range s.filters {
		conditions = append(conditions, condition(f.column.Name(), f.symbol, f.value))
	}
	quantity := s.quantity
	if strings.TrimFunc(quantity, isWordRune) != "" {
		quantity = strconv.Quote(quantity)
	}
	if len(conditions) == 0 {
		return quantity
	}
	slices.Sort(conditions)
	return quantity + "{" + strings.Join(slices.Compact(conditions), ",") + "}"
}

func condition(label, symbol, value string) string {
	return label + symbol + strconv.Quote(value)
}

// prepare finds the mistakes in the filters. It does its work once, however many slices are then searched.
func (s *selector) prepare(m *meter) error {
	if s.prepared != "" {
		return nil
	}
	all := append(slices.Clip(s.filters), filter{matcher: matcher{symbol: "=", value: s.quantity}, column: s.quantities})
	if err := prepareAll(all, m); err != nil {
		return err
	}
	s.filters, s.stepsToPrepare = all[:len(s.filters)], m.spent/len(s.quantities.Slices())
	var listed []string
	for i := range s.filters {
		// Which spelling a name in a pattern stands for depends on the whole site.
		if f := &s.filters[i]; f.isPattern() {
			listed = append(listed, fmt.Sprintf(" %s%q", condition(f.column.Name(), f.symbol, f.value), f.listed))
		}
	}
	s.prepared = brief(s.key(s.skip) + strings.Join(listed, ""))
	return nil
}
