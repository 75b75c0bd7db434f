package query

import (
	"regexp"
	"slices"
	"strings"

	"halden.example/bracket/internal/inventory"
)

var listOfNumbers = regexp.MustCompile(`^\^?\(?-?\d+(\.\d+)?(\|-?\d+(\.\d+)?)*\)?\$?$`)

// withPlainPoints escapes the points of a pattern that only lists numbers. Otherwise 1.5 would match 115, and 11.0 would miss 11.
func withPlainPoints(pattern string, column *inventory.SiteColumn) string {
	if !inventory.IsNumberColumn(column.Name()) || !listOfNumbers.MatchString(pattern) {
		return pattern
	}
	return strings.ReplaceAll(pattern, ".", `\.`)
}

// respells reports whether a matcher would take other sensors if their numbers were compared as text.
func (st *statement) respells(site *inventory.Site, m *meter) (bool, error) {
	for _, o := range st.operands {
		for _, written := range o.matchers {
			column, _ := findLabel(site, written.label)
			if column == nil || !inventory.IsNumberColumn(column.Name()) {
				continue
			}
			if differs, err := written.respells(column, m); differs || err != nil {
				return differs, err
			}
		}
	}
	return false, nil
}

func (m *matcher) respells(column *inventory.SiteColumn, work *meter) (bool, error) {
	values, plain := []string{m.value}, *m
	if m.isPattern() {
		plain.value = withPlainPoints(m.value, column)
		tree, err := parsePattern(&plain, work)
		if err != nil {
			return false, err
		}
		values = names(tree)
	}
	return slices.ContainsFunc(values, func(value string) bool {
		spelled, held := find(column, value)
		asWildcard := func(digit rune) bool { return column.Has(strings.Replace(value, ".", string(digit), 1)) }
		return held && spelled != value || plain.value != m.value && strings.Contains(value, ".") && strings.ContainsFunc("0123456789", asWildcard)
	}), nil
}
