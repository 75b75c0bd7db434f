package query

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"halden.example/bracket/internal/model/inventory"
)

// filter is a matcher with its label looked up in the whole site, which alone can tell whether it is a mistake.
type filter struct {
	matcher
	column *inventory.SiteColumn

	// prepare sets pattern, or else listed: the values that the matcher names and some sensor has, ascending.
	pattern *automaton
	listed  []string
	// nearMisses are mistakes only if they bear on the sensors that the whole selector takes.
	nearMisses []nearMiss
}

func newFilter(m matcher, column *inventory.SiteColumn) filter {
	if m.isPattern() {
		m.value = norm.NFC.String(m.value)
	} else if spelled, held := find(column, m.value); held {
		m.value = spelled
	}
	return filter{matcher: m, column: column}
}

// find looks a value up however its accents were typed, and a number however many zeros it has.
func find(column *inventory.SiteColumn, value string) (string, bool) {
	if inventory.IsNumberColumn(column.Name()) {
		if cell, err := inventory.NumberCell(column.Name(), inventory.NumberIn(value)); err == nil {
			return cell, column.Has(cell)
		}
	}
	spelled, ok := column.LookAlike(value)
	return spelled, ok && norm.NFC.String(spelled) == norm.NFC.String(value)
}

func (f *filter) prepare(m *meter) error {
	if !f.isPattern() {
		return f.list([]string{f.value}, m)
	}
	const stepsToParse = 128 // for each byte
	if err := m.spend(stepsToParse * len(f.value)); err != nil {
		return err
	}
	tree, err := parsePattern(&f.matcher, m)
	if err != nil {
		return err
	}
	values := names(tree)
	if values == nil {
		if values, err = f.decimalsListed(f.column, m); err != nil {
			return err
		}
	}
	if values != nil {
		return f.list(values, m)
	}
	return f.compile(tree, m)
}

func (f *filter) compile(tree *syntax.Regexp, m *meter) (err error) {
	if err := f.checkVisible(literals(tree), m); err != nil {
		return err
	}
	f.pattern, err = newAutomaton(tree, m)
	return err
}

// list allows names that no sensor has, since a script's list may outlive a sensor. It notes those that plainly
// mean a value that some do have: the selector would quietly take or leave the wrong ones.
func (f *filter) list(values []string, m *meter) error {
	var absent []string
	for _, value := range values {
		if err := m.spend(stepsToLookUp(value)); err != nil {
			return err
		}
		if spelled, held := find(f.column, value); held {
			f.listed = append(f.listed, spelled)
		} else {
			absent = append(absent, value)
		}
	}
	slices.Sort(f.listed)
	f.listed = slices.Compact(f.listed)
	var unexplained []rune
	for _, value := range absent {
		if err := m.spend(stepsToLookUp(value)); err != nil {
			return err
		}
		if meant, ok := f.meantBy(value); ok && !f.lists(meant) {
			f.nearMisses = append(f.nearMisses, nearMiss{value, meant})
		} else {
			unexplained = append(unexplained, []rune(value)...)
		}
	}
	if f.nearMisses != nil && f.listed == nil && !f.negated() {
		return f.errNearMiss(f.nearMisses[0]) // It takes no sensor, whatever the other filters do.
	}
	if err := f.checkVisible(unexplained, m); err != nil || len(absent) == 0 || f.isPattern() {
		return err
	}
	if strings.Contains(f.value, "|") || strings.Contains(f.value, ".*") {
		return misspelt("no sensor has %s=%.80q; a pattern takes =~ or !~", f.column.Name(), f.value)
	}
	if !f.negated() {
		return mistake(CodeNoMatch, "no sensor has %s=%.80q%s", f.column.Name(), f.value, hint(f.value, f.column.Values(mostCompared)))
	}
	return nil
}

// stepsToLookUp allows for normalizing, which is slow beyond ASCII.
func stepsToLookUp(value string) int {
	const perValue, perWideByte = 32, 128
	return perValue + len(value) + perWideByte*(len(value)-utf8.RuneCountInString(value))
}

// meantBy also knows UTF-8 that was read as Windows-1252, as PowerShell reads a script with no byte-order mark.
func (f *filter) meantBy(value string) (string, bool) {
	if inventory.IsNumberColumn(f.column.Name()) {
		return numberMeantBy(f.column, value)
	}
	if meant, ok := f.column.LookAlike(value); ok || utf8.RuneCountInString(value) == len(value) {
		return meant, ok
	}
	original, err := charmap.Windows1252.NewEncoder().String(value)
	meant, ok := f.column.LookAlike(original)
	return meant, ok && err == nil
}

// checkVisible refuses a character that nobody means to ask for, such as the \n in "plant\north", unless a sensor has it.
func (f *filter) checkVisible(characters []rune, m *meter) error {
	odd := slices.DeleteFunc(slices.Clone(characters), func(r rune) bool {
		return ' ' <= r && r <= '~' || r != utf8.RuneError && !inventory.Invisible(r)
	})
	slices.Sort(odd)
	for _, r := range slices.Compact(odd) {
		if held, err := f.anyHas(r, m); err != nil {
			return err
		} else if held {
			continue
		}
		if r == utf8.RuneError {
			return malformed(f.character, "a character was lost on the way here; send the query as UTF-8")
		}
		return malformed(f.character, "the value has the invisible character %+q, and no %s has; remove it, or write a backslash as \\\\", r, f.column.Name())
	}
	return nil
}

func (f *filter) anyHas(r rune, m *meter) (bool, error) {
	for _, column := range f.column.Slices() {
		if err := m.spend(column.Distinct()); err != nil {
			return false, err
		}
		if column.Any(func(value string) bool { return strings.ContainsRune(value, r) }) {
			return true, nil
		}
	}
	return false, nil
}

func (f *filter) lists(value string) bool {
	_, found := slices.BinarySearch(f.listed, value)
	return found
}
