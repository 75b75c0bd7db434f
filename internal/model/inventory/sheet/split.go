package sheet

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

// A sound row may lack its cell under no heading, or under the stamp of an earlier release. So the length of a row
// that has one cannot show that its text was cut at a separator. Nor can an endMark, if the row also lacks a cell. Only its content can.

// checkSplit refuses a row that shows signs of such a cut.
func (t *table) checkSplit(rows rowReader, cells []string) error {
	if len(cells) <= t.width() || t.saved || t.hasNote(cells) {
		return nil
	}
	if i := t.cutAtSpace(rows, cells); i > 0 && !t.isFamiliar(cells) {
		return fmt.Errorf("%.80q may be one cell or two; quote it, or remove the space after the separator", cells[i-1]+string(t.separator)+" "+cells[i])
	}
	if t.ended {
		return t.checkMovedLabels(cells)
	}
	i := t.cutByLabels(rows, cells)
	if i == 0 {
		return nil
	}
	otherwise := "delete the columns that have no heading"
	if t.stamp >= 0 {
		otherwise = "write " + asIsMark + " in the row's " + stampPrefix + " column"
	}
	return fmt.Errorf("%.80q may be one cell, since the labels after it look shifted; quote it, or if the row is right, %s", cells[i-1]+string(t.separator)+cells[i], otherwise)
}

// checkMovedLabels refuses a stored sensor's row in which a label has moved to a column that has never held that value.
func (t *table) checkMovedLabels(cells []string) error {
	row := t.storedRow(textOf(cells[t.idColumn()]))
	if row.In == nil {
		return nil
	}
	var changed []int
	for i, c := range t.columns[:t.width()] {
		if (c.field == nil || c.field.Text != nil) && c.name != "" && !repeats(row, c, cells[i]) && textOf(cells[i]) != storedText(row, c) {
			changed = append(changed, i)
		}
	}
	for _, to := range changed {
		value, column := textOf(cells[to]), t.stored.Column(t.columns[to].name)
		from := slices.IndexFunc(changed, func(i int) bool { return storedText(row, t.columns[i]) == value })
		if from >= 0 && value != "" && (column != nil && !column.Has(value) || t.nameOf(to) == inventory.FieldOutOfService) {
			return errRewritten(fmt.Sprintf("the stored %s %.80q is now under %s,", t.columns[changed[from]].name, value, t.columns[to].name), "so the row looks shifted")
		}
	}
	return nil
}

// isFamiliar reports whether the row is a stored sensor's, and has only labels that stored sensors have.
func (t *table) isFamiliar(cells []string) bool {
	return t.storedRow(textOf(cells[t.idColumn()])).In != nil && t.likeness(cells).new == 0
}

func textOf(cell string) string { return unguard(Tidy(unguardWord(cell))) }

// cutAtSpace returns the first cell that follows text and one space, in a row that is not padded, or 0.
func (t *table) cutAtSpace(rows rowReader, cells []string) (cut int) {
	padded := true
	for i := 1; i < t.width(); i++ {
		if cells[i] == "" {
			continue
		}
		gap, before := rows.gapBefore(cells, i), t.nameOf(i-1)
		quoted := rows.gapBefore(cells, i+1) >= 2
		padded = padded && (gap != 0 || quoted)
		if gap == 1 && cut == 0 && cells[i-1] != "" && (before == "" || before == inventory.FieldID || before == inventory.FieldStation || before == inventory.FieldOutOfService) {
			cut = i
		}
	}
	if padded {
		return 0
	}
	return cut
}

// cutByLabels returns the last cell whose joining to the one before makes the row's labels more like the stored ones, or 0.
// A row that is stored is never such a one.
func (t *table) cutByLabels(rows rowReader, cells []string) int {
	if t.stored == nil {
		return 0
	}
	written := t.likeness(cells)
	if written.new == 0 {
		return 0
	}
	for i := t.width() - 1; i > 0; i-- {
		if quoted := rows.gapBefore(cells, i) != 0 || rows.gapBefore(cells, i+1) != 0; quoted || cells[i-1] == "" || cells[i] == "" {
			continue
		}
		joined := t.likeness(slices.Concat(cells[:i-1], []string{cells[i-1] + string(t.separator) + cells[i]}, cells[i+1:]))
		inLabel := t.nameOf(i-1) == ""
		if joined.known > written.known && joined.odd == 0 || inLabel && joined.known == written.known && joined.odd < written.odd {
			if t.inPlaceFrom(cells, i) {
				return 0
			}
			return i
		}
	}
	return 0
}

// numberPair is what one sensor has in a column and the one before it.
type numberPair struct {
	quantity      string
	first, second float64
}

// inPlaceFrom reports whether two numbers side by side, the second in this column or a later one, are what one stored
// sensor of the row's quantity has there. A cut up to this column would have moved them.
func (t *table) inPlaceFrom(cells []string, column int) bool {
	quantity := t.quantityOf(cells)
	for i := column; i < t.width(); i++ {
		f, g := t.columns[i-1].field, t.columns[i].field
		if f == nil || g == nil || f.Text != nil || g.Text != nil {
			continue
		}
		first, err1 := strconv.ParseFloat(Tidy(cells[i-1]), 64)
		second, err2 := strconv.ParseFloat(Tidy(cells[i]), 64)
		if err1 != nil || err2 != nil {
			continue
		}
		if t.storedPairs[i] == nil {
			t.storedPairs[i] = map[numberPair]bool{}
			for v, j := range t.stored.Rows() {
				s := new(v.At(j))
				t.storedPairs[i][numberPair{s.Quantity, f.Value(s), g.Value(s)}] = true
			}
		}
		if t.storedPairs[i][numberPair{quantity, first, second}] {
			return true
		}
	}
	return false
}

// quantityOf falls back on the stored sensor, since a patch may lack the column.
func (t *table) quantityOf(cells []string) string {
	for i := range t.width() {
		if t.nameOf(i) == inventory.FieldQuantity {
			return textOf(cells[i])
		}
	}
	if row := t.storedRow(textOf(cells[t.idColumn()])); row.In != nil {
		return row.Quantity
	}
	return ""
}

// likeness counts a row's labels whose value some stored sensor has, its other labels,
// and its odd cells: texts where there are only numbers, and required ones that are empty.
type likeness struct{ known, new, odd int }

func (t *table) likeness(cells []string) (l likeness) {
	for i, heading := range t.columns[:t.width()] {
		if f := heading.field; f != nil && (f.Required && cells[i] == "" || f.Text == nil && strings.Trim(cells[i], "0123456789.,+-eE ") != "") {
			l.odd++
		}
		if heading.field != nil || cells[i] == "" {
			continue
		}
		c, value := t.stored.Column(heading.name), textOf(cells[i])
		if c == nil {
			continue
		}
		if c.Has(value) {
			l.known++
		} else if l.new++; !isNumber(value) && t.holdsNumbersOnly(c) {
			l.odd++
		}
	}
	return l
}

func (t *table) holdsNumbersOnly(c *inventory.SiteColumn) bool {
	only, seen := t.numbersOnly[c]
	if !seen {
		only = c.Any(isNumber) && !c.Any(func(v string) bool { return v != "" && !isNumber(v) })
		t.numbersOnly[c] = only
	}
	return only
}

func isNumber(text string) bool {
	_, err := strconv.ParseFloat(text, 64)
	return err == nil
}
