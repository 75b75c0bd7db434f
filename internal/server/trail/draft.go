package trail

import (
	"regexp"
	"strings"
)

const (
	// inlineBytes is the most text that a record's own changes may have.
	inlineBytes  = 512
	pieceChanges = 4096
	// Once one entry's values have taken maxValuesBytes, compressed, it keeps only names and fields.
	// Once those have taken maxNamesBytes, it only counts.
	maxValuesBytes, maxNamesBytes = 1 << 20, 8 << 20
)

// Draft collects the changes of one entry, in little more memory than they will be kept in. The zero value is ready.
type Draft struct {
	total                   int
	held                    []Change
	pieces                  []Piece
	namesBytes, valuesBytes int
}

// WantsValues reports whether Add still keeps Old and New.
func (d *Draft) WantsValues() bool { return d.valuesBytes < maxValuesBytes }

// Add takes the next change. The most telling should come first.
func (d *Draft) Add(c Change) {
	if d.total++; d.namesBytes >= maxNamesBytes {
		return
	}
	c.Name, c.Field, c.Old, c.New = Redact(c.Name), Redact(c.Field), Redact(c.Old), Redact(c.New)
	if d.held = append(d.held, c); len(d.held) == pieceChanges {
		d.packHeld()
	}
}

// Set adds a change, unless the values are the same.
func (d *Draft) Set(kind Kind, name, field, old, next string) {
	if old != next {
		d.Add(Change{Kind: kind, Name: name, Field: field, Old: old, New: next})
	}
}

func (d *Draft) packHeld() {
	n := len(d.held)
	names, values := make(texts, 3*n), make(texts, 2*n)
	for i, c := range d.held {
		names[i], names[n+i], names[2*n+i], values[i], values[n+i] = c.Name, string(c.Kind), c.Field, c.Old, c.New
	}
	piece := Piece{Count: n, Names: pack(names)}
	if d.WantsValues() {
		piece.Values = pack(values)
	}
	d.pieces, d.held = append(d.pieces, piece), d.held[:0]
	d.namesBytes, d.valuesBytes = d.namesBytes+len(piece.Names), d.valuesBytes+len(piece.Values)
}

// Finish returns the entry. The draft is then of no further use.
func (d *Draft) Finish(head Head) *Addition {
	head.By, head.Name = Redact(head.By), Redact(head.Name)
	size := 0
	for _, c := range d.held {
		size += len(c.Kind) + len(c.Name) + len(c.Field) + len(c.Old) + len(c.New)
	}
	if len(d.held) > 0 && (size > inlineBytes || len(d.pieces) > 0) {
		d.packHeld()
	}
	return &Addition{Record: Record{Head: head, Total: d.total, Changes: d.held}, Pieces: d.pieces}
}

var secrets = []struct {
	sign    string
	pattern *regexp.Regexp
	with    string
}{
	{"bracket_", regexp.MustCompile(`bracket_[A-Z2-7]{26}`), "bracket_***"},
	{"@", regexp.MustCompile(`(://[^/?:\s]*):[^/?\s]*@`), "$1:***@"},
	{"assword=", regexp.MustCompile(`([Pp]assword=)[^&\s]+`), "$1***"},
}

// Redact hides a token or a password that someone has put where none belongs. The inventory can be mended, but an entry cannot.
func Redact(text string) string {
	for _, s := range secrets {
		if strings.Contains(text, s.sign) {
			text = s.pattern.ReplaceAllString(text, s.with)
		}
	}
	return text
}
