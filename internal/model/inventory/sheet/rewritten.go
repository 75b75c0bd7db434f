package sheet

import (
	"fmt"
	"regexp"

	"halden.example/bracket/internal/model/inventory"
)

var wholeWithZeros = regexp.MustCompile(`^(-?\d+)[.,]0+$`)

// rewrites are what programs do to text that they were only to pass on. Each undo returns the text from before, or "".
var rewrites = []struct {
	how  string
	undo func(text string) string
}{
	// Gnumeric takes any first apostrophe for its own mark.
	{"without its apostrophe", func(text string) string { return guardMark + text }},
	// A data frame holds a column of whole numbers as floats once a cell is empty.
	{"with zeros for decimals", func(text string) string {
		if found := wholeWithZeros.FindStringSubmatch(text); found != nil {
			return found[1]
		}
		return ""
	}},
}

// checkRewrites refuses a row of an export in which stored text has had one of the rewrites.
func (t *table) checkRewrites(cells []string) error {
	if t.stamp < 0 || t.stored == nil || len(cells) < t.width() {
		return nil
	}
	id := cells[t.idColumn()]
	row := t.rowBeforeRewrite(id)
	if row.In == nil {
		if t.isRespelledID(id) {
			return errRewritten(fmt.Sprintf("%s %.80q may be a stored one", inventory.FieldID, id), asDateOrTruth)
		}
		return nil
	}
	for i, c := range t.columns[:t.width()] {
		if c.field != nil && c.field.Text == nil || c.isNumber() || cells[i] == "" || repeats(row, c, cells[i]) {
			continue
		}
		stored := storedText(row, c)
		if how := howRewritten(stored, cells[i]); how != "" {
			return errRewritten(fmt.Sprintf("%s is the stored %.80q", c.name, stored), how)
		}
	}
	return nil
}

func howRewritten(stored, cell string) string {
	for _, r := range rewrites {
		if stored != "" && stored == r.undo(textOf(cell)) {
			return r.how
		}
	}
	if isRespelled(stored, cell) {
		return asDateOrTruth
	}
	return ""
}

func errRewritten(what, how string) error {
	return fmt.Errorf("%s %s; change it back, or if the row is right, write %s in its %s column", what, how, asIsMark, stampPrefix)
}

func (t *table) rowBeforeRewrite(id string) inventory.Row {
	row := t.storedRow(unguard(id))
	if row.In == nil {
		row = t.storedRow(textOf(id))
	}
	for _, r := range rewrites {
		if row.In == nil {
			row = t.storedRow(r.undo(textOf(id)))
		}
	}
	return row
}

func storedText(row inventory.Row, c heading) string {
	if c.field != nil {
		return *c.field.Text(new(row.Sensor))
	}
	return row.Label(c.name)
}
