package sheet

import (
	"fmt"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

// A file that was cut inside its last cell has the bytes of a sound one with no final line break. Programs and editors write such files,
// so one is refused only if its last cell looks like the start of another.

// checkLastCell is for a file with no stamp, or an earlier release's, in which no endMark follows that cell.
func (t *table) checkLastCell(rows rowReader, cells []string) error {
	last := len(cells) - 1
	if t.saved || !rows.lacksLineEnd() || rows.in.last == '"' || last != t.width()-1 {
		return nil
	}
	whole, found := t.cutFrom(cells)
	if !found {
		return nil
	}
	return fmt.Errorf("the file stops with no line break, and its last %s, %.80q, may be %.80q cut short. Copy the file again. If it is whole, add a line break after it",
		t.columns[last].name, cells[last], whole)
}

// cutFrom returns a longer value that a row's last cell may have been.
func (t *table) cutFrom(cells []string) (whole string, found bool) {
	last := len(cells) - 1
	c, cell := t.columns[last], textOf(cells[last])
	isLabel := c.field == nil && !c.isNumber()
	if cell == "" && t.isPatch { // That is how a patch clears a cell.
		return "", false
	}
	if row := t.storedRow(textOf(cells[t.idColumn()])); row.In != nil {
		stored, written := storedCell(row, c), cell
		if c.isNumber() || c.field != nil && c.field.Text == nil {
			written = strings.Replace(cell, ",", ".", 1)
		}
		// A patch of one column would hardly repeat what is stored.
		if stored == written || strings.HasPrefix(stored, written) && last > 1 {
			return stored, stored != written
		}
	}
	// Otherwise it must be a value that no other sensor has, which says nothing of an id or a source.
	if name := t.nameOf(last); name == inventory.FieldID || name == inventory.FieldSource {
		return "", false
	}
	same := 0
	note := func(other string) bool {
		if other == cell {
			same++
		} else if strings.HasPrefix(other, cell) {
			whole = other
		}
		return false
	}
	if isLabel && t.stored != nil && t.stored.Column(c.name) != nil {
		t.stored.Column(c.name).Any(note)
	}
	again := t.rows(t.text.reader())
	for row, err := again.Read(); err == nil; row, err = again.Read() {
		if last < len(row) && !isBlank(row) {
			note(textOf(row[last]))
		}
	}
	return whole, whole != "" && same == 1
}

func storedCell(row inventory.Row, c heading) string {
	if c.field != nil && c.field.Text == nil {
		return formatField(c.field, &row.Sensor)
	}
	return storedText(row, c)
}
