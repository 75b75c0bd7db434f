package inventory

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
)

// maxRowBytes holds the longest cell in every column, and a spreadsheet's padding. Each cell takes some 50 bytes to read, even an empty one.
const maxRowBytes = 256 << 10

var errLongRow = fmt.Errorf("the row is longer than %d KiB; close its quote, or remove its empty cells", maxRowBytes>>10)

// rowReader is a csv.Reader that stops before a row can take much memory.
type rowReader struct {
	*csv.Reader
	in *rowLimit
}

func (h header) rows(r io.Reader) rowReader {
	in := &rowLimit{Reader: r}
	rows := csv.NewReader(in)
	rows.Comma = h.separator
	rows.FieldsPerRecord = -1
	rows.ReuseRecord = true
	rows.TrimLeadingSpace = h.separator != '\t'
	return rowReader{rows, in}
}

func (r rowReader) Read() ([]string, error) {
	r.in.taken = 0
	return r.Reader.Read()
}

type rowLimit struct {
	io.Reader
	taken int
}

func (l *rowLimit) Read(p []byte) (int, error) {
	if l.taken > maxRowBytes {
		return 0, errLongRow
	}
	n, err := l.Reader.Read(p)
	// Empty lines belong to no row.
	l.taken += n - bytes.Count(p[:n], []byte("\n")) - bytes.Count(p[:n], []byte("\r"))
	return n, err
}
