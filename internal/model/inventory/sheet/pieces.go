package sheet

import (
	"bytes"
	"io"
)

// pieces keeps what is written to it, and never moves it. The runtime cannot interrupt a copy,
// so a buffer that grew to the size of a large file could stop a server for long enough to cost it the lead.
type pieces [][]byte

func (p *pieces) Write(data []byte) (int, error) {
	*p = append(*p, bytes.Clone(data))
	return len(data), nil
}

func (p *pieces) reader() io.Reader {
	readers := make([]io.Reader, len(*p))
	for i, piece := range *p {
		readers[i] = bytes.NewReader(piece)
	}
	return io.MultiReader(readers...)
}
