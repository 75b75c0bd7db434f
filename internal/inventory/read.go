package inventory

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read takes CSV as people and spreadsheets save it. An error names its cause and its line.
func Read(r io.Reader) (*Inventory, error) { return read(r, newTable) }

// ReadSaved takes what Write gave, in this release or an earlier one. It was once in force, so it opens unchanged
// even if a new file like it would be refused.
func ReadSaved(r io.Reader) (*Inventory, error) { return read(r, newSavedTable) }

func read(r io.Reader, begin func(header) (*table, error)) (*Inventory, error) {
	in := bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), maxHeaderBytes)
	h, err := findHeader(in)
	if err != nil {
		return nil, err
	}
	t, err := begin(h)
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
			return nil, atLine(h.line+bad.StartLine, fmt.Errorf("%w; a cell with a quote in it goes in quotes, with that quote doubled", bad.Err))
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
