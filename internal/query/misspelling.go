package query

import (
	"slices"
	"strings"
	"unicode"

	"halden.example/bracket/internal/inventory"
)

// misspelling is the mistake of naming a value that no sensor has, where another was plainly meant.
type misspelling struct{ error }

func (m misspelling) Unwrap() error { return m.error }

func misspelt(format string, args ...any) error {
	return misspelling{mistake(CodeNoMatch, format, args...)}
}

// nearMiss is a value that a matcher names and no sensor has, and one that looks like it and some do have.
type nearMiss struct{ written, meant string }

// numberMeantBy looks up a number that was written with a unit, or with a comma for its point or its thousands.
func numberMeantBy(column *inventory.SiteColumn, value string) (string, bool) {
	value = strings.TrimRightFunc(strings.Join(strings.Fields(value), ""), func(r rune) bool { return !unicode.IsDigit(r) })
	if meant, held := find(column, strings.ReplaceAll(value, ",", ".")); held {
		return meant, value != ""
	}
	return find(column, strings.ReplaceAll(value, ",", ""))
}

// respells reports whether a matcher names a number by another spelling than the inventory's.
func (st *statement) respells(site *inventory.Site, m *meter) (bool, error) {
	for _, o := range st.operands {
		for _, written := range o.matchers {
			column, _ := findLabel(site, written.label)
			if column == nil || !inventory.IsNumberColumn(column.Name()) {
				continue
			}
			values := []string{written.value}
			if written.isPattern() {
				tree, err := parsePattern(&written, m)
				if err != nil {
					return false, err
				}
				values = names(tree)
			}
			for _, value := range values {
				if spelled, held := find(column, value); held && spelled != value {
					return true, nil
				}
			}
		}
	}
	return false, nil
}

func (f *filter) errNearMiss(miss nearMiss) error {
	return misspelt("no sensor has %s=%+.80q; did you mean %.80q?", f.column.Name(), miss.written, miss.meant)
}

// prepareAll finds the mistakes in filters that apply together.
func prepareAll(filters []filter, m *meter) error {
	for i := range filters {
		if err := filters[i].prepare(m); err != nil {
			return err
		}
	}
	// A near miss counts only among the sensors that the rest would take. Otherwise a label in the south could spoil a question about the north.
	sound := slices.DeleteFunc(slices.Clone(filters), func(f filter) bool { return f.nearMisses != nil })
	for _, f := range filters {
		for _, miss := range f.nearMisses {
			if matters, err := anyPasses(f.column, miss.meant, sound, m); err != nil {
				return err
			} else if matters {
				return f.errNearMiss(miss)
			}
		}
	}
	return nil
}

// anyPasses reports whether some sensor has a value, and passes all the filters.
func anyPasses(column *inventory.SiteColumn, value string, filters []filter, m *meter) (bool, error) {
	for partition, own := range column.Slices() {
		code, held := own.Lookup(value)
		if !held {
			continue
		}
		if err := m.spend(len(own.Sensors(code)) * (1 + len(filters))); err != nil {
			return false, err
		}
		if kept, err := (SiteScope{filters}).Keep(uint64(partition), slices.Clone(own.Sensors(code))); err != nil || len(kept) > 0 {
			return true, err
		}
	}
	return false, nil
}
