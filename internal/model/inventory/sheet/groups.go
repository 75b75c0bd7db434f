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

// ReadGroups takes CSV whose first column is a label, and whose others are numbers. An empty cell gives an empty number.
func ReadGroups(r io.Reader) (all []inventory.GroupNumber, err error) {
	in := Text(r)
	h, label, names, err := readGroupHeader(in)
	if err != nil {
		return nil, err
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
		group := inventory.Group{Label: label, Value: unguard(Tidy(cells[0]))}
		switch {
		case len(cells) <= len(names) || len(cells) > len(h.columns) || !isBlank(cells[1+len(names):]):
			err = fmt.Errorf("the header has %d columns but this row has %d; quote a cell that contains the separator", 1+len(names), len(cells))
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
			number.Cell, err = numbers.readCell(names[i], Tidy(cells[1+i]))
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

func readGroupHeader(in *bufio.Reader) (h header, label string, names []string, _ error) {
	for line := 1; h.line == 0; line++ {
		text, err := in.ReadSlice('\n')
		if strings.HasPrefix(string(text), zipSignature) {
			return h, "", nil, errSpreadsheet
		}
		if strings.Trim(string(text), ",;\t\r\n ") == "" && err == nil {
			continue
		}
		for _, separator := range ",;\t" {
			if split := splitHeader(string(text), line, separator); len(split.columns) >= len(h.columns) {
				h = split
			}
		}
	}
	headings := slices.Clone(h.columns)
	for len(headings) > 0 && headings[len(headings)-1].name == "" {
		headings = headings[:len(headings)-1]
	}
	if len(headings) < 2 || headings[0].name == "" {
		return h, "", nil, errors.New("the first line must name a label and then its groups' numbers, as in feeder,capacity")
	}
	if len(headings) > inventory.MaxLabels {
		return h, "", nil, fmt.Errorf("the header has %d columns; the most is %d", len(headings), inventory.MaxLabels)
	}
	for _, c := range headings[1:] {
		name, err := GroupNumberName(c.name)
		if err == nil && slices.Contains(names, name) {
			err = fmt.Errorf("there are two columns named %s", name)
		}
		if err != nil {
			return h, "", nil, atLine(h.line, err)
		}
		names = append(names, name)
	}
	return h, headings[0].name, names, nil
}

// WriteGroups writes what ReadGroups takes. The numbers must be of one label.
func WriteGroups(w io.Writer, label string, all []inventory.GroupNumber) error {
	names := inventory.Groups(all).Names()
	rows, rowOf := [][]string{append([]string{label}, names...)}, map[string]int{}
	for _, n := range all {
		if rowOf[n.Value] = cmp.Or(rowOf[n.Value], len(rows)); rowOf[n.Value] == len(rows) {
			rows = append(rows, append([]string{guard(n.Value)}, make([]string, len(names))...))
		}
		column, _ := slices.BinarySearch(names, n.Name)
		rows[rowOf[n.Value]][1+column] = formatNumber(inventory.NumberIn(n.Cell))
	}
	return csv.NewWriter(w).WriteAll(rows)
}
