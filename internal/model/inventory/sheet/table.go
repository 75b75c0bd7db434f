package sheet

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

// table turns the rows under one header into sensors and their labels.
type table struct {
	header
	body io.Reader
	// text is the whole body, once a scan of a file that is not saved has succeeded.
	text    pieces
	numbers numberReader
	// length counts the rows that are not blank, or is zero if that is not known.
	length int
	// saved says that Write made the file, so its cells are taken as they stand.
	saved bool
	// isPatch says that the file has only the cells that are to change.
	isPatch bool
	// stored is the inventory that the file changes, if that is known.
	stored *inventory.Site
	// reinterpreted says that a cell was read as something other than it holds.
	reinterpreted bool
	// unguarded says that a word lost its apostrophe. In a saved table, it says that words are to.
	unguarded bool
	// numbersOnly has, for some of the stored labels, whether all its values are numbers.
	numbersOnly map[*inventory.SiteColumn]bool
	// storedPairs has, for some of the columns, the pairs of numbers that stored sensors have there.
	storedPairs map[int]map[numberPair]bool
	// valueIDs keeps the result of expectsValueIDs.
	valueIDs *bool

	// These are of the row being read. id is its cell, which may come after those that need it.
	id     string
	sensor inventory.Sensor
	cells  []string
}

func openTable(r io.Reader, required ...*inventory.Field) (*table, error) {
	in := Text(r)
	h, err := findHeader(in, required)
	t := &table{header: h, body: in, numbersOnly: map[*inventory.SiteColumn]bool{}, storedPairs: map[int]map[numberPair]bool{}}
	t.numbers.stored = t.storedNumber
	return t, err
}

// scan gives each row to take, which must not keep its arguments. Call checkLength first, and settle its numbers after.
func (t *table) scan(take func(line int, s *inventory.Sensor, labels []string) error) error {
	rows := t.rows(t.body)
	for {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return atLine(t.line+bad.StartLine, fmt.Errorf("%w; a cell with a quote in it goes in quotes, with that quote doubled", bad.Err))
		}
		if err != nil && len(cells) == 0 {
			return err
		}
		line, _ := rows.FieldPos(0)
		if line += t.line; err != nil {
			return atLine(line, err)
		}
		if isBlank(cells) {
			continue
		}
		if err := cmp.Or(t.takeEnd(cells), t.checkLastRow(rows, cells)); err != nil {
			return atLine(line, err)
		}
		split, rewritten, cut, vouched := t.checkSplit(rows, cells), t.checkRewrites(cells), t.checkLastCell(rows, cells), t.isVouchedFor(cells)
		blank, err := t.parseRow(line, cells)
		err = cmp.Or(err, split)
		if err == nil && !blank && !vouched {
			err = cmp.Or(rewritten, t.checkPoints())
		}
		if err == nil && !blank {
			err = cmp.Or(take(line, &t.sensor, t.cells), cut)
		}
		if err != nil {
			return t.numbers.blame(atLine(line, err))
		}
	}
}

// checkLength counts the rows first, which takes a fraction of the time and memory of making sensors of them.
func (t *table) checkLength() error {
	if t.saved {
		return nil
	}
	var counted pieces
	rows := t.rows(io.TeeReader(t.body, &counted))
	for sensors := 0; sensors <= inventory.MaxSensors; {
		cells, err := rows.Read()
		if _, malformed := errors.AsType[*csv.ParseError](err); malformed || errors.Is(err, io.EOF) || errors.Is(err, errLongRow) {
			t.length, t.text, t.body = sensors, counted, io.MultiReader(counted.reader(), t.body) // scan reports the mistake, or an earlier one.
			return nil
		}
		if err != nil {
			return err
		}
		if !isBlank(cells) {
			sensors++
		}
	}
	return fmt.Errorf("the file has more than %d sensors, which is the most that an inventory holds; divide them between clusters", inventory.MaxSensors)
}

func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

func (t *table) parseRow(line int, cells []string) (blank bool, err error) {
	t.unguardWords(cells)
	asIs := append(t.takeAsIs(cells), t.asStored(cells)...)
	typed := func(column int) bool { return !t.saved && !slices.Contains(asIs, column) }
	for i, cell := range cells {
		if typed(i) {
			if err := checkQuote(&t.header, cells, i); err != nil {
				return false, err
			}
			cells[i] = tidyCell(t.nameOf(i), cell)
			t.reinterpreted = t.reinterpreted || cells[i] != cell
		}
	}
	if isBlank(cells) {
		return true, nil
	}
	if typed(0) && isComment(cells[0]) {
		return false, fmt.Errorf("the row begins with %.40q, but a # does not leave a row out; delete the row, or if the # is meant, put another column first", cells[0])
	}
	if len(cells) < t.width() {
		return false, fmt.Errorf("the header has %d columns but this row has %d", t.width(), len(cells))
	}
	t.id, t.sensor, t.cells, t.numbers.line = cells[t.idColumn()], inventory.Defaults, t.cells[:0], line
	for i, cell := range cells {
		if err := t.parseCell(i, cell); err != nil {
			return false, err
		}
		if cell != "" && t.nameOf(i) == inventory.FieldOutOfService && typed(i) && meansInService.MatchString(t.sensor.OutOfService) {
			t.sensor.OutOfService, t.reinterpreted = "", true
		}
	}
	// The cell too many may be any of them, and an empty last one hides it.
	if len(cells) > t.width()+t.spare {
		return false, fmt.Errorf("the header has %d columns but this row has %d; quote a cell that contains the separator, or remove the one too many", t.width()+t.spare, len(cells))
	}
	return false, nil
}

// nameOf returns the name of a known column, and "" for any other.
func (h *header) nameOf(column int) string {
	if column >= len(h.columns) || h.columns[column].field == nil {
		return ""
	}
	return h.columns[column].name
}

func isComment(firstCell string) bool { return strings.HasPrefix(firstCell, "#") }

func tidyCell(field, cell string) string {
	if field == inventory.FieldSource {
		return strings.TrimFunc(cell, func(r rune) bool { return r == ' ' || inventory.Invisible(r) }) // A node's id is the device's to spell.
	}
	if field == inventory.FieldAssume {
		return source.SpellFacts(Tidy(cell))
	}
	return Tidy(cell)
}

func (t *table) parseCell(column int, cell string) error {
	if column >= len(t.columns) || t.columns[column].name == "" {
		switch {
		case cell == "":
			return nil
		case column == t.stamp:
			return fmt.Errorf("column %d holds %.40q, but the %s column takes nothing new; quote a cell that contains the separator", column+1, cell, stampPrefix)
		}
		return fmt.Errorf("column %d holds %.40q but has no heading; name the column, or quote a cell that contains the separator", column+1, cell)
	}
	switch f := t.columns[column].field; {
	case t.columns[column].isNumber() && cell != "":
		return t.parseNumber(t.columns[column].name, cell)
	case f == nil:
		t.cells = append(t.cells, unguard(cell))
	case cell != "":
		return parseField(f, &t.sensor, cell, &t.numbers)
	case f.Required:
		return fmt.Errorf("%s is empty", f.Name)
	}
	return nil
}
