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

// ReadGroups takes CSV in which one column is a label, and the others are numbers. An empty cell gives an empty number.
// exported is the digest in an export's stamp, and otherwise zero.
func ReadGroups(r io.Reader, isLabel func(name string) bool) (all []inventory.GroupNumber, exported inventory.Digest, _ error) {
	in := Text(r)
	h, place, err := findGroupHeader(in, isLabel)
	if err == nil {
		all, err = readGroupRows(in, h, place)
	}
	return all, h.exportedFrom.Digest, err
}

// numbersOnly leaves out of a row the label and the stamp.
func numbersOnly[T any](row []T, label, stamp int) (rest []T) {
	for i, cell := range row {
		if i != label && i != stamp {
			rest = append(rest, cell)
		}
	}
	return rest
}

func readGroupRows(in *bufio.Reader, h header, place int) (all []inventory.GroupNumber, _ error) {
	label := h.columns[place].name
	names, err := groupNumberNames(numbersOnly(h.columns, place, h.stamp))
	if err != nil {
		return nil, atLine(h.line, err)
	}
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
		group := inventory.Group{Label: label, Value: unguard(Tidy(cells[place]))}
		cells = numbersOnly(cells, place, h.stamp)
		switch {
		case group.Value == "":
			err = fmt.Errorf("%s is empty", label)
		case lines[group.Value] != 0:
			err = fmt.Errorf("%s %.80q is on line %d too", label, group.Value, lines[group.Value])
		case len(all) >= 2*inventory.MaxGroupNumbers:
			err = fmt.Errorf("the file is too long, since the groups may have only %d numbers", inventory.MaxGroupNumbers)
		}
		lines[group.Value] = numbers.line
		for i := 0; i < len(names) && err == nil; i++ {
			number := inventory.GroupNumber{Group: group, Name: names[i]}
			number.Cell, err = numbers.readCell(names[i], Tidy(cells[i]))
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
		return "", err
	}
	return inventory.NumberCell(name, v)
}

// findGroupHeader passes over any titles, and returns the place of the first label in the header.
func findGroupHeader(in *bufio.Reader, isLabel func(name string) bool) (header, int, error) {
	if start, _ := in.Peek(len(zipSignature)); string(start) == zipSignature {
		return header{}, 0, errSpreadsheet
	}
	for line := 1; line <= maxTitleLines; line++ {
		text, _ := in.ReadSlice('\n')
		for _, separator := range ",;\t" {
			h := splitHeader(string(text), line, separator)
			if err := h.takeStamp(); err != nil {
				return h, 0, err
			}
			h.dropSpare()
			if h.width() > inventory.MaxLabels {
				return h, 0, atLine(line, fmt.Errorf("the header has %d columns; the most is %d", h.width(), inventory.MaxLabels))
			}
			if place := slices.IndexFunc(h.columns, func(c heading) bool { return isLabel(c.name) }); place >= 0 && h.width() > 1 {
				return h, place, nil
			}
		}
	}
	return header{}, 0, errors.New("no header row: a line must name a label of the inventory and its groups' numbers, as in feeder,capacity")
}

func groupNumberNames(headings []heading) (names []string, _ error) {
	for _, c := range headings {
		name, err := GroupNumberName(c.name)
		if err != nil {
			return nil, err
		}
		if slices.Contains(names, name) {
			return nil, fmt.Errorf("there are two columns named %s", name)
		}
		names = append(names, name)
	}
	return names, nil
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
