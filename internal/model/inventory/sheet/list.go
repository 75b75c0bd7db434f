package sheet

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

// ReadList reads another kind of CSV file by the inventory's rules. It gives take each row's cells in the order of
// columns, whose first few are required. Other columns are notes, unless they look like settings. An error names its line.
func ReadList(file io.Reader, columns []string, required int, take func(line int, cells []string, unapplied []Setting) error) error {
	in := Text(file)
	h, err := findListHeader(in, columns[:required])
	if err != nil {
		return err
	}
	places, err := h.placesOf(columns)
	if err != nil {
		return atLine(h.line, err)
	}
	absent := slices.DeleteFunc(slices.Clone(columns), func(name string) bool { return h.placeOf(name) >= 0 })
	meant := make([][]sourceOption, h.width())
	for i, c := range h.columns {
		if !slices.Contains(places, i) {
			meant[i] = settingsMeantBy(c, absent)
		}
	}
	for rows := h.rows(in); ; {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return atLine(h.line+bad.StartLine, bad.Err)
		} else if err != nil {
			return err
		}
		line, _ := rows.FieldPos(0)
		cells, err := h.pick(row, places)
		if err == nil && !isBlank(cells) {
			var unapplied []Setting
			for i, cell := range row[:min(len(row), h.width())] {
				unapplied = append(unapplied, settingsIn(meant[i], h.columns[i].name, textOf(cell))...)
			}
			err = take(h.line+line, cells, unapplied)
		}
		if err != nil {
			return atLine(h.line+line, err)
		}
	}
}

func findListHeader(in *bufio.Reader, required []string) (header, error) {
	for line := 1; line <= maxTitleLines; line++ {
		text, _ := in.ReadSlice('\n')
		for _, separator := range ",;\t" {
			h := splitHeader(string(text), line, separator)
			if !slices.ContainsFunc(required, func(name string) bool { return h.placeOf(name) < 0 }) {
				return h, nil
			}
		}
	}
	return header{}, fmt.Errorf("no header row: the file must be saved as CSV, and its columns must include %s", strings.Join(required, ", "))
}

func (h *header) placeOf(name string) int {
	return slices.IndexFunc(h.columns, func(c heading) bool { return squash(c.name) == squash(name) })
}

func (h *header) placesOf(names []string) (places []int, _ error) {
	for _, name := range names {
		place := h.placeOf(name)
		if rest := (header{columns: h.columns[place+1:]}); rest.placeOf(name) >= 0 {
			return nil, fmt.Errorf("there are two columns named %s", name)
		}
		places = append(places, place)
	}
	return places, nil
}

// pick leaves a cell empty if the row or the header lacks it.
func (h *header) pick(row []string, places []int) ([]string, error) {
	if len(row) > h.width() && !isBlank(row[h.width():]) {
		return nil, fmt.Errorf("the header has %d columns but this row has %d; quote a cell that contains the separator", h.width(), len(row))
	}
	cells := make([]string, len(places))
	for i, place := range places {
		if place >= 0 && place < len(row) {
			cells[i] = textOf(row[place])
		}
		if !utf8.ValidString(cells[i]) {
			return nil, fmt.Errorf(`%.40q is not UTF-8; save the sheet as "CSV UTF-8"`, cells[i])
		}
	}
	return cells, nil
}
