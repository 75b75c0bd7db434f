package sheet

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

// GroupNumberName gives the plain spelling of a name, with or without the mark of a number.
func GroupNumberName(written string) (string, error) {
	name := inventory.ColumnName(strings.TrimPrefix(strings.ToLower(Tidy(written)), inventory.NumberMark))
	if name == "" || unaskable.MatchString(name) {
		return "", fmt.Errorf("no query could name a number %.40q; begin its name with a word, as in capacity", written)
	}
	return name, nil
}

// CheckGroupNumberNames keeps a misspelt name from adding a number, and leaving the one that was meant as it is.
func CheckGroupNumberNames(site *inventory.Site, wanted []inventory.GroupNumber) error {
	known := slices.Concat(site.NumberNames(), site.Groups().Names())
	for _, name := range inventory.Groups(wanted).Names() {
		if i := slices.IndexFunc(known, func(meant string) bool { return mayMean(name, meant) }); i >= 0 && !slices.Contains(known, name) {
			return fmt.Errorf("%s looks like the number %s. Nothing was changed. If it is meant to be another, add --new-value (new_value=true)", name, known[i])
		}
	}
	return nil
}

// ReadNumber takes a number that stands alone, by the rules for those of a file.
func ReadNumber(name, text string) (*float64, error) {
	var numbers numberReader
	v, err := numbers.read(name, Tidy(text))
	return &v, cmp.Or(err, numbers.settle())
}

// ReadGroups takes CSV in which one column is a label, and the others are numbers or remarks. An empty cell gives an empty number.
// exported is the digest in an export's stamp, and otherwise zero.
func ReadGroups(site *inventory.Site, r io.Reader) (all []inventory.GroupNumber, exported inventory.Digest, _ error) {
	in := Text(r)
	h, err := findGroupHeader(site, in)
	if err == nil {
		all, err = readGroupRows(in, &h)
	}
	if err == nil {
		err = h.checkRivals(site, all)
	}
	return all, h.exportedFrom.Digest, err
}

func readGroupRows(in *bufio.Reader, h *groupHeader) (all []inventory.GroupNumber, _ error) {
	label := h.columns[h.label].name
	var numbers numberReader
	lines := map[string]int{}
	for rows := h.rows(in); ; {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return all, numbers.settle()
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, atLine(h.line+bad.StartLine, bad.Err)
		} else if err != nil {
			return nil, err
		}
		if isBlank(cells) {
			continue
		}
		line, _ := rows.FieldPos(0)
		numbers.line = h.line + line
		if len(cells) < h.width() || len(cells) > h.width()+h.spare || !isBlank(cells[h.width():]) {
			return nil, atLine(numbers.line, fmt.Errorf("the header has %d columns but this row has %d; quote a cell that contains the separator", h.width(), len(cells)))
		}
		group := inventory.Group{Label: label, Value: unguard(Tidy(cells[h.label]))}
		switch err = h.checkUnused(cells, len(lines)); {
		case group.Value == "":
			err = fmt.Errorf("%s is empty", label)
		case lines[group.Value] != 0:
			err = fmt.Errorf("%s %.80q is on line %d too", label, group.Value, lines[group.Value])
		case len(all) >= 2*inventory.MaxGroupNumbers:
			err = fmt.Errorf("the file is too long, since the groups may have only %d numbers", inventory.MaxGroupNumbers)
		}
		lines[group.Value] = numbers.line
		for i := 0; i < len(h.numbers) && err == nil; i++ {
			number := inventory.GroupNumber{Group: group, Name: h.numbers[i].name}
			number.Cell, err = numbers.readCell(number.Name, Tidy(cells[h.numbers[i].place]))
			all = append(all, number)
		}
		if err != nil {
			return nil, atLine(numbers.line, err)
		}
	}
}

func (r *numberReader) readCell(name, cell string) (string, error) {
	if cell == "" {
		return "", nil
	}
	v, err := r.read(name, unguard(cell))
	if err != nil {
		return "", fmt.Errorf("%w; give the column only numbers, or remove it", err)
	}
	return inventory.NumberCell(name, v)
}

// WriteGroups writes what ReadGroups takes, with a stamp over an empty last column. The numbers must be all those of one label.
func WriteGroups(w io.Writer, label string, all []inventory.GroupNumber) error {
	names := inventory.Groups(all).Names()
	stamp := headingOf(inventory.Stamp{Digest: inventory.Groups(all).Digest(label)})
	rows, rowOf := [][]string{slices.Concat([]string{label}, names, []string{stamp})}, map[string]int{}
	for _, n := range all {
		if rowOf[n.Value] = cmp.Or(rowOf[n.Value], len(rows)); rowOf[n.Value] == len(rows) {
			rows = append(rows, append([]string{guard(n.Value)}, make([]string, len(names)+1)...))
		}
		column, _ := slices.BinarySearch(names, n.Name)
		rows[rowOf[n.Value]][1+column] = formatNumber(inventory.NumberIn(n.Cell))
	}
	return csv.NewWriter(w).WriteAll(rows)
}
