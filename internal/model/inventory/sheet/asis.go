package sheet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/model/inventory"
)

// Reading is lenient with what people type: it tidies a cell, and takes "n/a" for no reason at all. A stored cell must not be
// treated so when it comes back in an export. Its row's cell under the stamp therefore holds asIsMark and the cell's hash,
// which an edit of that cell no longer matches.
const asIsMark = "as_is"

func hashOf(cell string) string { return fmt.Sprintf("%08x", uint32(xxhash.Sum64String(cell))) }

// asIsNote returns the cell under the stamp for a row of an export.
func asIsNote(fields []*inventory.Field, row []string) (note string) {
	for i, cell := range row {
		name := ""
		if i < len(fields) {
			name = fields[i].Name
		}
		if cell != "" && (tidyCell(name, cell) != cell || strings.Contains(cell, "\n") || i == 0 && isComment(cell) || name == inventory.FieldOutOfService && meansInService.MatchString(unguard(cell))) {
			note += " " + hashOf(cell)
		}
	}
	if note == "" {
		return ""
	}
	return asIsMark + note
}

func (h *header) hasNote(cells []string) bool {
	if h.stamp < 0 || h.stamp >= len(cells) {
		return false
	}
	words := strings.Fields(cells[h.stamp])
	return len(words) > 0 && words[0] == asIsMark
}

// isVouchedFor tells a note that somebody wrote, which is or ends in a bare mark, from one that the export made.
func (h *header) isVouchedFor(cells []string) bool {
	return h.hasNote(cells) && strings.HasSuffix(strings.TrimSpace(cells[h.stamp]), asIsMark)
}

// takeAsIs removes a row's note, and returns the columns that it names.
func (h *header) takeAsIs(cells []string) (columns []int) {
	if !h.hasNote(cells) {
		return nil
	}
	words := strings.Fields(cells[h.stamp])
	cells[h.stamp] = ""
	for i, cell := range cells[:min(len(cells), len(h.columns))] {
		if cell != "" && slices.Contains(words[1:], hashOf(cell)) {
			columns = append(columns, i)
		}
	}
	return columns
}

// asStored returns the columns of a row that need no note: an id that the inventory has, and in an export
// any other cell that repeats the stored one. Without a stamp, "n/a" may be meant to clear a mark.
func (t *table) asStored(cells []string) (columns []int) {
	if len(cells) < t.width() {
		return nil
	}
	id := t.idColumn()
	row := t.storedRow(unguard(cells[id]))
	if row.In == nil {
		return nil
	}
	for i, c := range t.columns[:t.width()] {
		switch {
		case i == id:
		case t.stamp < 0, i > 0 && inventory.IsPlain(cells[i]) && c.name != inventory.FieldOutOfService: // The latter reads the same either way.
			continue
		case !repeats(row, c, cells[i]):
			continue
		}
		columns = append(columns, i)
	}
	return columns
}

// storedRow has no Sensor unless one with this id is stored.
func (t *table) storedRow(id string) inventory.Row {
	if t.stored == nil {
		return inventory.Row{}
	}
	return t.stored.Row(id)
}

// repeats reports whether a cell is what the stored row has in that column.
func repeats(stored inventory.Row, c heading, cell string) bool {
	if c.field != nil {
		return cell == formatField(c.field, new(stored.Sensor))
	}
	return unguard(cell) == stored.Label(c.name)
}
