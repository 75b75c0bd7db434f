package sheet

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

const (
	// maxTitleLines is how far down the header is looked for.
	maxTitleLines  = 50
	maxHeaderBytes = 64 << 10
	// zipSignature begins every .xlsx and .ods file.
	zipSignature = "PK\x03\x04"
)

var errSpreadsheet = errors.New(`this is a spreadsheet or an archive; save the sheet as "CSV UTF-8"`)

// header is the row that names the columns.
type header struct {
	line      int
	separator rune
	// columns leaves out the last ones, if they have no heading. Those are counted as spare, so that no row has to walk them.
	columns []heading
	spare   int
	// stamp is the index of an export's stamp, or -1. Once its digest is taken, that column counts as having no heading.
	stamp        int
	exportedFrom inventory.Stamp
	// ended says that every row has the endMark under the stamp.
	ended bool
}

// heading names one column.
type heading struct {
	// name is the plain spelling, or "" for a column with no heading.
	name string
	// field is nil for a label. marked says that the heading leaves no doubt of which it is.
	field  *inventory.Field
	marked bool
}

func readHeading(text string) heading {
	text = strings.ToLower(Tidy(text))
	if inventory.ColumnName(strings.TrimPrefix(text, labelMark)) == inventory.WaitingFacts {
		return heading{name: inventory.FieldAssume, field: inventory.FieldNamed(inventory.FieldAssume), marked: true}
	}
	if rest, marked := strings.CutPrefix(text, labelMark); marked && inventory.ColumnName(rest) != "" {
		return heading{name: inventory.ColumnName(rest), marked: true}
	}
	if rest, marked := strings.CutPrefix(text, inventory.NumberMark); marked && inventory.ColumnName(rest) != "" {
		return heading{name: inventory.NumberMark + inventory.ColumnName(rest), marked: true}
	}
	name := inventory.ColumnName(text)
	if name == inventory.FieldMaxRate && strings.ContainsAny(text, "%‰") {
		name += "_relative" // so that check refuses it as a look-alike
	}
	return heading{name: name, field: inventory.FieldNamed(name)}
}

// findHeader consumes lines up to and including the first that names every required column.
func findHeader(in *bufio.Reader, required []*inventory.Field) (header, error) {
	if start, _ := in.Peek(len(zipSignature)); string(start) == zipSignature {
		return header{}, errSpreadsheet
	}
	var closest header
	for line := 1; line <= maxTitleLines; line++ {
		text, err := in.ReadSlice('\n')
		if strings.Contains(strings.TrimRight(string(text), "\r\n"), "\r") {
			return header{}, atLine(line, errors.New("only some lines end in a bare carriage return; save the file with Windows or Unix line endings"))
		}
		for _, separator := range ",;\t" {
			h := splitHeader(string(text), line, separator)
			if len(h.missing(required)) == 0 {
				err := h.takeStamp()
				h.dropSpare()
				return h, err
			}
			if len(h.missing(required)) < len(closest.missing(required)) {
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
		return header{}, fmt.Errorf("no header row: the file must be UTF-8 text, separated by commas, semicolons or tabs, and its columns must include %s",
			strings.Join(closest.missing(required), ", "))
	}
	return header{}, atLine(closest.line, fmt.Errorf("the header has no column named %s", strings.Join(closest.missing(required), " or ")))
}

func splitHeader(text string, line int, separator rune) header {
	h := header{line: line, separator: separator, stamp: -1}
	headings, err := h.rows(strings.NewReader(text)).Read()
	if err != nil {
		return h // a title need not be valid CSV
	}
	for _, text := range headings {
		h.columns = append(h.columns, readHeading(text))
	}
	return h
}

func (h *header) dropSpare() {
	for len(h.columns) > 0 && h.columns[len(h.columns)-1].name == "" {
		h.columns, h.spare = h.columns[:len(h.columns)-1], h.spare+1
	}
}

func (h header) missing(required []*inventory.Field) []string {
	var names []string
	for _, f := range required {
		if !h.has(f) {
			names = append(names, f.Name)
		}
	}
	return names
}

func (h header) has(f *inventory.Field) bool {
	return slices.ContainsFunc(h.columns, func(c heading) bool { return c.field == f })
}

func (h *header) idColumn() int {
	return slices.IndexFunc(h.columns, func(c heading) bool { return c.field != nil && c.name == inventory.FieldID })
}

// width is how many cells a row must have.
func (h *header) width() int { return len(h.columns) }

func (h header) labels() []heading {
	return slices.DeleteFunc(slices.Clone(h.columns), func(c heading) bool { return c.field != nil || c.name == "" })
}

func (h header) labelNames() (names []string) {
	for _, label := range h.labels() {
		names = append(names, label.name)
	}
	return names
}

func (h *header) takeStamp() error {
	for i, c := range h.columns {
		if stamp, ok := stampIn(c.name); ok {
			if h.stamp >= 0 {
				return atLine(h.line, fmt.Errorf("there are two %s columns; keep that of the older export", stampPrefix))
			}
			h.stamp, h.exportedFrom, h.columns[i] = i, stamp, heading{}
			h.ended = strings.HasSuffix(c.name, endedFormat)
		}
	}
	return nil
}

// keepSavedLabels takes all after Write's last known column for labels, even one whose name has since become known.
func (h *header) keepSavedLabels() {
	if last := slices.IndexFunc(h.columns, func(c heading) bool { return c.name == inventory.FieldOutOfService }); last >= 0 {
		for i := last + 1; i < len(h.columns); i++ {
			if !h.columns[i].marked {
				h.columns[i].field = nil
			}
		}
	}
}

func (h header) check() error {
	for i, c := range h.columns {
		if c.field != nil && (header{columns: h.columns[:i]}).has(c.field) {
			return fmt.Errorf("there are two columns named %s", c.name)
		}
	}
	for _, c := range h.labels() {
		if meant := fieldMeantBy(c.name); meant != nil && !c.marked && !h.has(meant) {
			return errLooksLike(c.name, meant.Name)
		}
		if err := c.checkNumberName(); err != nil {
			return err
		}
	}
	return inventory.CheckLabelNames(h.labelNames())
}

func errLooksLike(name, meant string) error {
	return fmt.Errorf("column %s looks like %s; rename it, or head it %s%[1]s to keep it as a label", name, meant, labelMark)
}
