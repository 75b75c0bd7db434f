package sheet

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"halden.example/bracket/internal/model/inventory"
)

// Text gives a saved file as UTF-8 whose lines end in a line feed.
func Text(file io.Reader) *bufio.Reader {
	in := bufio.NewReaderSize(transform.NewReader(file, encoding.BOMOverride(transform.Nop)), maxHeaderBytes)
	start, _ := in.Peek(maxHeaderBytes)
	// A Macintosh file still has line feeds inside its cells.
	if bytes.Count(start, []byte("\r")) > bytes.Count(start, []byte("\n")) && !bytes.Contains(start, []byte("\r\n")) {
		return bufio.NewReaderSize(macintoshLines{in}, maxHeaderBytes)
	}
	return in
}

// macintoshLines reads what a spreadsheet saves as "CSV (Macintosh)", whose lines end in a carriage return.
type macintoshLines struct{ io.Reader }

func (m macintoshLines) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	copy(p, bytes.ReplaceAll(p[:n], []byte("\r"), []byte("\n")))
	return n, err
}

// Tidy removes what comes along when a cell is pasted from a web page or a PDF.
func Tidy(cell string) string {
	if inventory.IsPlain(cell) || !utf8.ValidString(cell) { // The latter is refused later, by name.
		return cell
	}
	return strings.TrimFunc(strings.Map(func(r rune) rune {
		switch {
		case unicode.Is(unicode.Zs, r):
			return ' '
		case unicode.Is(unicode.Cf, r) && !unicode.Is(unicode.Join_Control, r): // Joiners are part of spelling in some scripts.
			return -1
		}
		return r
	}, cell), func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Join_Control, r) })
}
