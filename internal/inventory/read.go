package inventory

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"halden.example/bracket/internal/inventory/source"
)

// Read takes CSV as people and spreadsheets save it. An error names its cause and its line.
func Read(r io.Reader) (*Inventory, error) {
	v, err := ReadSaved(r)
	if err == nil {
		err = checkAccents(v)
	}
	if err != nil {
		return nil, err
	}
	return v, nil
}

// ReadSaved is Read for an inventory that was once in force, and so must open even if a new file like it would be refused.
func ReadSaved(r io.Reader) (*Inventory, error) {
	in := bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), maxHeaderBytes)
	h, err := findHeader(in)
	if err != nil {
		return nil, err
	}
	t, err := newTable(h)
	if err != nil {
		return nil, atLine(h.line, err)
	}
	rows := h.rows(in)
	for {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, atLine(h.line+bad.StartLine, bad.Err)
		}
		if err != nil {
			return nil, err
		}
		line, _ := rows.FieldPos(0)
		if err := t.addRow(h.line+line, cells); err != nil {
			return nil, t.numbers.blame(atLine(h.line+line, err))
		}
	}
	if err := t.numbers.settle(); err != nil {
		return nil, err
	}
	v := t.builder.finish()
	v.exportedFrom = h.exportedFrom
	return v, nil
}

// ReadFile is Read, with the file's name in any error.
func ReadFile(path string) (*Inventory, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	v, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}

func atLine(line int, err error) error { return fmt.Errorf("line %d: %w", line, err) }

// table turns the rows under one header into sensors.
type table struct {
	// names has no trailing columns without a heading.
	names []string
	// fields has one entry for each name: nil for a label.
	fields []*field
	// stamp is the index of an export's stamp, or -1.
	stamp   int
	builder *builder
	numbers numberReader

	sensor Sensor
	labels []string
}

func newTable(h header) (*table, error) {
	t := &table{names: h.names, stamp: h.stamp, numbers: numberReader{commaSeparated: h.separator == ','}}
	for t.names[len(t.names)-1] == "" {
		t.names = t.names[:len(t.names)-1]
	}
	var labelNames []string
	for _, name := range t.names {
		f := fieldNamed(name)
		t.fields = append(t.fields, f)
		if f == nil && name != "" {
			labelNames = append(labelNames, name)
		}
	}
	var err error
	t.builder, err = newBuilder("line", labelNames)
	return t, err
}

func (t *table) addRow(line int, cells []string) error {
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	if !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" }) {
		return nil
	}
	if len(cells) < len(t.names) {
		return fmt.Errorf("the header has %d columns but this row has %d", len(t.names), len(cells))
	}
	t.sensor, t.labels, t.numbers.line = defaults, t.labels[:0], line
	for i, cell := range cells {
		if err := t.addCell(i, cell); err != nil {
			return err
		}
	}
	if t.sensor.Source != "" {
		if _, err := source.Parse(t.sensor.Source); err != nil {
			return err
		}
	}
	return t.builder.add(line, t.sensor, t.labels)
}

func (t *table) addCell(column int, cell string) error {
	if column >= len(t.names) || t.names[column] == "" {
		switch {
		case cell == "":
			return nil
		case column == t.stamp:
			return fmt.Errorf("column %d holds %.40q, but the %s column must stay empty; quote a cell that contains the separator", column+1, cell, stampPrefix)
		}
		return fmt.Errorf("column %d holds %.40q but has no heading; name the column, or quote a cell that contains the separator", column+1, cell)
	}
	switch f := t.fields[column]; {
	case f == nil:
		t.labels = append(t.labels, unguard(cell))
	case cell != "":
		return f.parse(&t.sensor, cell, &t.numbers)
	case f.required:
		return fmt.Errorf("%s is empty", f.name)
	}
	return nil
}
