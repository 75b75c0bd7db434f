package query

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// scanner reads the words and symbols of a query. It keeps the first mistake, and reads nothing after it.
type scanner struct {
	text string
	at   int
	err  error
}

// rest skips spaces and returns what is left to read.
func (s *scanner) rest() string {
	if s.err != nil {
		return ""
	}
	rest := strings.TrimLeftFunc(s.text[s.at:], unicode.IsSpace)
	s.at = len(s.text) - len(rest)
	return rest
}

// mark is the offset of the next word or symbol.
func (s *scanner) mark() int {
	s.rest()
	return s.at
}

// character is the position that people would count to, from 1.
func (s *scanner) character(at int) int { return utf8.RuneCountInString(s.text[:at]) + 1 }

func (s *scanner) failAt(at int, format string, args ...any) {
	if s.err == nil {
		s.err = malformed(s.character(at), format, args...)
	}
}

func (s *scanner) expected(what string) {
	found := "the end"
	if rest := s.rest(); rest != "" {
		found = fmt.Sprintf("%.20q", rest)
	}
	s.failAt(s.at, "expected %s, found %s", what, found)
}

func (s *scanner) accept(symbol string) bool {
	if !strings.HasPrefix(s.rest(), symbol) {
		return false
	}
	s.at += len(symbol)
	return true
}

func (s *scanner) require(symbol string) {
	if !s.accept(symbol) {
		s.expected(strconv.Quote(symbol))
	}
}

// peekWord returns the name or number that comes next, if any.
func (s *scanner) peekWord() string {
	rest := s.rest()
	return rest[:len(rest)-len(strings.TrimLeftFunc(rest, isWordRune))]
}

func isWordRune(r rune) bool {
	return unicode.In(r, unicode.Letter, unicode.Digit, unicode.Mark) || strings.ContainsRune("_.:/+-", r)
}

func (s *scanner) word(what string) string {
	word := s.peekWord()
	if word == "" {
		s.expected(what)
	}
	s.at += len(word)
	return word
}

func (s *scanner) number() float64 {
	word := s.peekWord()
	v, err := strconv.ParseFloat(word, 64)
	if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
		s.expected("a finite number")
		return 0
	}
	s.at += len(word)
	if v == 0 {
		return 0 // not -0, which would give the same question a second key
	}
	return v
}

func (s *scanner) atQuote() bool {
	rest := s.rest()
	return rest != "" && strings.IndexByte("\"'`", rest[0]) >= 0
}

// quoted reads text in backquotes as it stands, and other text with the escapes that unescape knows.
func (s *scanner) quoted(isPattern bool) string {
	if !s.atQuote() {
		s.expected(`a value in quotes, such as "17"`)
		return ""
	}
	quote, rest := s.text[s.at], s.text[s.at+1:]
	var value strings.Builder
	for rest != "" && rest[0] != quote {
		next, tail := rest[:1], rest[1:]
		if next == `\` && quote != '`' {
			next, tail = unescape(rest, quote, isPattern)
		}
		value.WriteString(next)
		rest = tail
	}
	switch {
	case rest == "":
		s.failAt(s.at, "this quote is never closed")
	case !utf8.ValidString(value.String()):
		s.failAt(s.at, `the \x or octal escapes here are not UTF-8; write the character itself, or as in \u00fc`)
	default:
		s.at = len(s.text) - len(rest) + 1
	}
	return value.String()
}

// unescape reads one of Go's escapes. Any other backslash stands for itself, so that a pattern can say \d.
// An escape that patterns have too keeps their meaning there: \b is a word's edge, and \x2e a full stop.
func unescape(text string, quote byte, isPattern bool) (value, rest string) {
	r, isRune, rest, err := strconv.UnquoteChar(text, quote)
	switch {
	case err != nil || isPattern && text[1] == 'b':
		return `\`, text[1:]
	case !isRune && r >= utf8.RuneSelf:
		return string([]byte{byte(r)}), rest
	case isPattern && r == '-': // QuoteMeta leaves it, and in a class it would make a range.
		return `\-`, rest
	case isPattern && text[1] != '\\':
		return regexp.QuoteMeta(string(r)), rest
	}
	return string(r), rest
}
