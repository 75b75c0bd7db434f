package inventory

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const (
	// maxTitleLines is how far down the header is looked for.
	maxTitleLines  = 50
	maxHeaderBytes = 64 << 10
	// zipSignature begins every .xlsx and .ods file.
	zipSignature = "PK\x03\x04"
)

// header is the row that names the columns.
type header struct {
	line      int
	separator rune
	// names has the plain name of each column, or "" for one with no heading.
	names []string
	// stamp is the index of an export's stamp, or -1. Once its digest is taken, that column counts as having no heading.
	stamp        int
	exportedFrom Digest
}

// findHeader consumes lines up to and including the first that names every required column.
func findHeader(in *bufio.Reader) (header, error) {
	if start, _ := in.Peek(len(zipSignature)); string(start) == zipSignature {
		return header{}, errors.New(`this is a spreadsheet or an archive; save the sheet as "CSV UTF-8"`)
	}
	var closest header
	for line := 1; line <= maxTitleLines; line++ {
		text, err := in.ReadSlice('\n')
		if strings.Contains(strings.TrimRight(string(text), "\r\n"), "\r") {
			return header{}, atLine(line, errors.New("lines end in a bare carriage return; save the file with Windows or Unix line endings"))
		}
		for _, separator := range ",;\t" {
			h := splitHeader(string(text), line, separator)
			if len(h.missing()) == 0 {
				err := cmp.Or(h.takeStamp(), h.check())
				return h, err
			}
			if len(h.missing()) < len(closest.missing()) {
				closest = h
			}
		}
		if errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull) {
			break
		}
		if err != nil {
			return header{}, err
		}
	}
	if closest.line == 0 {
		return header{}, errors.New("no header row: an inventory is UTF-8 text with the columns id, quantity, min and max, separated by commas, semicolons or tabs")
	}
	return header{}, atLine(closest.line, fmt.Errorf("the header has no column named %s", strings.Join(closest.missing(), " or ")))
}

func splitHeader(text string, line int, separator rune) header {
	h := header{line: line, separator: separator, stamp: -1}
	headings, err := h.rows(strings.NewReader(text)).Read()
	if err != nil {
		return h // a title need not be valid CSV
	}
	for _, heading := range headings {
		h.names = append(h.names, columnName(heading))
	}
	return h
}

func (h header) rows(r io.Reader) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma = h.separator
	rows.FieldsPerRecord = -1
	rows.ReuseRecord = true
	rows.TrimLeadingSpace = h.separator != '\t'
	return rows
}

func (h header) missing() []string {
	var names []string
	for _, f := range fields {
		if f.required && !slices.Contains(h.names, f.name) {
			names = append(names, f.name)
		}
	}
	return names
}

// lookalikes would otherwise pass as labels, and leave the column that was meant at its default without a word.
var lookalikes = map[string]string{
	"period": fieldPeriod, "period_s": fieldPeriod, "period_sec": fieldPeriod, "periodms": fieldPeriod,
	"latency": fieldLatency, "latency_s": fieldLatency, "latencyms": fieldLatency,
	"maxrate": fieldMaxRate, "units": fieldUnit, "outofservice": fieldOutOfService,
}

func (h *header) takeStamp() error {
	for i, name := range h.names {
		if digest, ok := stampIn(name); ok {
			if h.stamp >= 0 {
				return atLine(h.line, fmt.Errorf("there are two %s columns; keep that of the older export", stampPrefix))
			}
			h.stamp, h.exportedFrom, h.names[i] = i, digest, ""
		}
	}
	return nil
}

func (h header) check() error {
	for i, name := range h.names {
		if name != "" && slices.Contains(h.names[:i], name) {
			return atLine(h.line, fmt.Errorf("there are two columns named %s", name))
		}
		if meant := lookalikes[name]; meant != "" && !slices.Contains(h.names, meant) {
			return atLine(h.line, fmt.Errorf("column %s looks like %s; rename it, or add %[2]s to keep it as a label", name, meant))
		}
	}
	return nil
}
