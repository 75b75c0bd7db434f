package inventory

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Invisible reports whether a reader cannot see r, or cannot tell it from a plain space.
func Invisible(r rune) bool {
	return r != ' ' && unicode.In(r, unicode.Cc, unicode.Cf, unicode.Z, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
}

// Tidy removes what comes along when a cell is pasted from a web page or a PDF.
func Tidy(cell string) string {
	if isPlain(cell) || !utf8.ValidString(cell) { // The latter is refused later, by name.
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

// fold is equal for texts that people take for the same: it ignores letter case, invisible characters,
// the number of spaces, the kind of dash, and how accents are stored.
func fold(text string) string {
	if isPlain(text) {
		return strings.ToLower(text)
	}
	text = strings.Map(func(r rune) rune {
		switch {
		case unicode.IsSpace(r):
			return ' '
		case Invisible(r):
			return -1
		case unicode.Is(unicode.Dash, r):
			return '-'
		}
		return unicode.ToLower(unicode.ToUpper(r))
	}, norm.NFKD.String(text))
	return strings.Join(strings.Fields(text), " ")
}

// isPlain reports whether text is visible ASCII with no spaces, as nearly all cells are.
func isPlain(text string) bool {
	for i := range len(text) {
		if text[i] <= ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}
