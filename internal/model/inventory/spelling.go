package inventory

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Invisible reports whether a reader cannot see r, or cannot tell it from a plain space.
func Invisible(r rune) bool {
	return r != ' ' && unicode.In(r, unicode.Cc, unicode.Cf, unicode.Z, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
}

// Fold is equal for texts that people take for the same: it ignores letter case, invisible characters,
// the number of spaces, the kind of dash, and how accents are stored.
func Fold(text string) string {
	if IsPlain(text) {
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

// IsPlain reports whether text is visible ASCII with no spaces, as nearly all cells are.
func IsPlain(text string) bool {
	for i := range len(text) {
		if text[i] <= ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}
