package query

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"halden.example/bracket/internal/model/inventory"
)

// misspelling is the mistake of naming a value that no sensor has, where another was plainly meant.
type misspelling struct{ error }

func (m misspelling) Unwrap() error { return m.error }

func misspelt(format string, args ...any) error {
	return misspelling{mistake(CodeNoMatch, format, args...)}
}

// nearMiss is a value that a matcher names and no sensor has, and one that looks like it and some do have.
type nearMiss struct{ written, meant string }

// A number may have commas for its point or its thousands. A comma may also part two numbers.
var numberWithCommas, bareNumber = regexp.MustCompile(`-?\d([\d.,]*\d)?`), regexp.MustCompile(`-?[\d.]+`)

// numberMeantBy looks for a sensor's number in a value that is no plain number, such as "11 kV".
func numberMeantBy(column *inventory.SiteColumn, value string) (string, bool) {
	if !math.IsNaN(inventory.NumberIn(value)) {
		return "", false
	}
	value = norm.NFKC.String(value)
	first := numberWithCommas.FindString(strings.ReplaceAll(value, " ", ""))
	for _, reading := range append([]string{strings.ReplaceAll(first, ",", "."), strings.ReplaceAll(first, ",", "")}, bareNumber.FindAllString(value, mostCompared)...) {
		if meant, held := find(column, reading); held && reading != "" {
			return meant, true
		}
	}
	return "", false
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
