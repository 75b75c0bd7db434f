package sheet

import (
	"regexp"
	"strings"
	"unicode"

	"halden.example/bracket/internal/model/inventory"
)

// Spreadsheets also rewrite truth values, amounts, times and dates with words in them. Exports guard those too, but
// backups must not: those of earlier releases hold 'true for that very text.
const (
	truthWords = "true|false|wahr|falsch|vrai|faux|verdadero|falso|waar|onwaar"
	dateWords  = "jan|feb|mar|apr|may|jun|jul|aug|sep|sept|oct|nov|dec|january|february|march|april|june|july|august|september|october|november|december|" +
		"monday|tuesday|wednesday|thursday|friday|saturday|sunday|" +
		"mär|mrz|mai|okt|dez|januar|februar|märz|juni|juli|oktober|dezember|" +
		"janv|févr|mars|avr|juin|juil|août|déc|janvier|février|avril|juillet|septembre|octobre|novembre|décembre|" +
		"ene|abr|ago|dic|enero|febrero|marzo|abril|mayo|junio|julio|agosto|septiembre|octubre|noviembre|diciembre|" +
		"mrt|mei|januari|februari|maart|augustus"
	valuePart    = `(?:[\p{Nd}\p{Sc}\s.,:/()%+−-]|` + dateWords + `)*`
	valuePattern = `^(?:` + truthWords + `|` + valuePart + `\p{Nd}(?:t\d\d:[\d:.,+-]+z?| ?[ap]m| [ap]|` + valuePart + `))$`
)

var (
	spelledValue = regexp.MustCompile(`(?i)` + valuePattern)
	firstWords   = map[string]bool{"": true}
)

func init() {
	for word := range strings.SplitSeq(truthWords+"|"+dateWords, "|") {
		firstWords[word] = true
	}
}

// needsWordGuard is true only of text that guard leaves alone.
func needsWordGuard(text string) bool {
	text = strings.TrimLeft(text, guardMark)
	if needsGuard(text) {
		return false
	}
	text = Tidy(text)
	// The first word rules out most cells, at a fraction of the pattern's cost.
	first := strings.TrimSuffix(text, strings.TrimLeftFunc(text, unicode.IsLetter))
	return !isDigits(text) && firstWords[strings.ToLower(first)] && spelledValue.MatchString(text)
}

// guardWords marks the text in a row of an export.
func guardWords(fields []*inventory.Field, row []string) {
	for i, cell := range row {
		if (i >= len(fields) || fields[i].Text != nil) && needsWordGuard(cell) {
			row[i] = guardMark + cell
		}
	}
}

func unguardWord(cell string) string {
	if text, marked := strings.CutPrefix(strings.TrimLeft(cell, " "), guardMark); marked && needsWordGuard(text) {
		return text
	}
	return cell
}

// unguardWords undoes guardWords. An apostrophe that is stored stays, since earlier releases exported it as it stands.
func (t *table) unguardWords(cells []string) {
	if t.saved && !t.unguarded || len(cells) < t.width() {
		return
	}
	id := t.idColumn()
	if bare := unguardWord(cells[id]); bare != cells[id] && (t.storedRow(bare).In != nil || t.storedRow(cells[id]).In == nil) {
		cells[id], t.unguarded = bare, true
	}
	for i, c := range t.columns[:t.width()] {
		bare := unguardWord(cells[i])
		if i == id || bare == cells[i] || c.field != nil && c.field.Text == nil {
			continue
		}
		if row := t.storedRow(unguard(cells[id])); row.In == nil || !repeats(row, c, cells[i]) {
			cells[i], t.unguarded = bare, true
		}
	}
}
