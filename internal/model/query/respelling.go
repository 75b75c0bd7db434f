package query

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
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
	return expand(unanchored(tree, true, true)), nil
}

// unanchored drops each ^ and $ that says nothing, since a pattern must match a whole value. The tree is the pattern's first or last part, or both.
func unanchored(tree *syntax.Regexp, first, last bool) *syntax.Regexp {
	if first && tree.Op == syntax.OpBeginText || last && tree.Op == syntax.OpEndText {
		return &syntax.Regexp{Op: syntax.OpEmptyMatch}
	}
	inTurn := tree.Op == syntax.OpConcat
	if !first && !last || !inTurn && tree.Op != syntax.OpAlternate && tree.Op != syntax.OpCapture {
		return tree
	}
	plain := &syntax.Regexp{Op: tree.Op}
	for i, sub := range tree.Sub {
		sub = unanchored(sub, first && (!inTurn || i == 0), last && (!inTurn || i == len(tree.Sub)-1))
		if !inTurn || sub.Op != syntax.OpEmptyMatch {
			plain.Sub = append(plain.Sub, sub)
		}
	}
	return plain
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
