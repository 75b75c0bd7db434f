package query

import (
	"regexp"
	"slices"
	"strings"

	"halden.example/bracket/internal/inventory"
)

var pointBetweenDigits = regexp.MustCompile(`(\d)\.(\d)`)

// decimalsListed is names for a pattern that is a list once each point between digits is a decimal point.
// Otherwise 1.5 would match 115, and 11.0 would miss 11.
func (m *matcher) decimalsListed(column *inventory.SiteColumn, work *meter) ([]string, error) {
	if !inventory.IsNumberColumn(column.Name()) || strings.Contains(m.value, `\Q`) || !pointBetweenDigits.MatchString(m.value) {
		return nil, nil
	}
	escaped := *m
	escaped.value = pointBetweenDigits.ReplaceAllString(m.value, `$1\.$2`)
	tree, err := parsePattern(&escaped, work)
	if err != nil {
		return nil, err
	}
	return names(tree), nil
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
	values, wildcards := []string{m.value}, false
	if m.isPattern() {
		tree, err := parsePattern(m, work)
		if err != nil {
			return false, err
		}
		values = names(tree)
		if wildcards = values == nil; wildcards {
			if values, err = m.decimalsListed(column, work); err != nil {
				return false, err
			}
		}
	}
	return slices.ContainsFunc(values, func(value string) bool {
		spelled, held := find(column, value)
		asWildcard := func(digit rune) bool { return column.Has(strings.Replace(value, ".", string(digit), 1)) }
		return held && spelled != value || wildcards && strings.Contains(value, ".") && strings.ContainsFunc("0123456789", asWildcard)
	}), nil
}
