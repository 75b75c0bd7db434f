package sheet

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

// gapBefore counts the bytes that reading dropped between a cell of the latest row and the one before it: two or more
// for the quotes of the one before, and one for each space after the separator. It is -1 across lines.
func (r rowReader) gapBefore(cells []string, i int) int {
	lineBefore, before := r.FieldPos(i - 1)
	line, start := r.FieldPos(i)
	if line != lineBefore {
		return -1
	}
	return start - before - len(cells[i-1]) - 1
}

// lacksLineEnd reports whether the file ends in the latest row, with no line break after it.
func (r rowReader) lacksLineEnd() bool {
	return r.InputOffset() == r.in.total && r.in.last != '\n' && r.in.last != '\r'
}

type rowLimit struct {
	io.Reader
	taken int
	// total counts all the bytes that were read, up to the last.
	total int64
	last  byte
}

func (l *rowLimit) Read(p []byte) (int, error) {
	if l.taken > maxRowBytes {
		return 0, errLongRow
	}
	n, err := l.Reader.Read(p)
	if n > 0 {
		l.total, l.last = l.total+int64(n), p[n-1]
	}
	// Empty lines belong to no row.
	l.taken += n - bytes.Count(p[:n], []byte("\n")) - bytes.Count(p[:n], []byte("\r"))
	return n, err
}
