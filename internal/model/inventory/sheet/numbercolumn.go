package sheet

import (
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

func (c heading) isNumber() bool { return inventory.IsNumberColumn(c.name) }

// unaskable is the names that a query would read as a constant, or as an aggregate.
var unaskable = whole(`\d.*|inf|infinity|nan|sum`)

func (c heading) checkNumberName() error {
	if name, isNumber := strings.CutPrefix(c.name, inventory.NumberMark); isNumber && unaskable.MatchString(name) {
		return fmt.Errorf("no query could name the column %s; begin its name with another word, %s", c.name, orKeepAsLabel(c.name))
	}
	return nil
}

// checkNamesApart refuses a label and a number of one name, since a query's matchers could mean either.
// A stored site, which may be nil, keeps any such pair that it has.
func checkNamesApart(names []string, stored *inventory.Site) error {
	for _, label := range names {
		number := inventory.NumberMark + label
		if slices.Contains(names, number) && (stored == nil || stored.Column(label) == nil || stored.Column(number) == nil) {
			return fmt.Errorf("%s would name both a label and the column %s, so a query could mean either; give one of them another name, or keep only one in an export and apply that", label, number)
		}
	}
	return nil
}

func orKeepAsLabel(column string) string {
	return fmt.Sprintf("or head it %s%s to keep it as a label", labelMark, inventory.ColumnName(column))
}

// parseNumber takes a cell that is not empty, by the rules for the file's other numbers.
func (t *table) parseNumber(column, cell string) error {
	v, err := t.numbers.read(column, unguard(cell))
	if err != nil {
		return fmt.Errorf("%w; give the column only numbers, %s", err, orKeepAsLabel(column))
	}
	cell, err = inventory.NumberCell(column, v)
	t.cells = append(t.cells, cell)
	return err
}

// formatLabel leaves a number unguarded, so that a spreadsheet can work with it.
func formatLabel(column, cell string) string {
	if inventory.IsNumberColumn(column) && cell != "" {
		return formatNumber(inventory.NumberIn(cell))
	}
	return guard(cell)
}

func (t *table) checkPointsOfNumbers(stored inventory.Row) error {
	cells := t.cells
	for _, c := range t.columns {
		if c.field != nil || c.name == "" {
			continue
		}
		if c.isNumber() && stored.Label(c.name) != cells[0] {
			if err := checkPoint(c.name, inventory.NumberIn(stored.Label(c.name)), inventory.NumberIn(cells[0])); err != nil {
				return err
			}
		}
		cells = cells[1:]
	}
	return nil
}
