package query

import "strings"

// Package regexp's \w knows only ASCII. These are it and \W for every script, as they stand inside a class.
// Each begins and ends with a class, so that a hyphen beside it makes no range.
const (
	wordItems    = `\pL_\pM\p{Nd}`
	nonWordItems = `\p{Pd}\x{203F}\x{2040}\x{2054}\x{FE33}\x{FE34}\x{FE4D}\x{FE4E}\x{FE4F}\x{FF3F}\p{Ps}\p{Pe}\p{Pi}\p{Pf}\p{Po}\pS\pZ\pC\p{Nl}\p{No}`
)

// widenWords rewrites \w and \W in a valid pattern, and counts them.
func widenWords(pattern string) (_ string, count int) {
	var wide strings.Builder
	inClass := false
	for rest := pattern; rest != ""; {
		length := 1
		switch {
		case strings.HasPrefix(rest, `\w`), strings.HasPrefix(rest, `\W`):
			items := map[byte]string{'w': wordItems, 'W': nonWordItems}[rest[1]]
			if !inClass {
				items = "[" + items + "]"
			}
			wide.WriteString(items)
			rest, count = rest[2:], count+1
			continue
		case !inClass && strings.HasPrefix(rest, `\Q`):
			quoted, _, _ := strings.Cut(rest, `\E`)
			length = len(quoted)
		case rest[0] == '\\':
			length = 2
		case inClass && strings.HasPrefix(rest, "[:") && strings.Contains(rest[2:], ":]"):
			length = 2 + strings.Index(rest[2:], ":]") + 2
		case inClass:
			inClass = rest[0] != ']'
		case rest[0] == '[':
			// A bracket that comes first in a class does not close it.
			inClass, length = true, len(rest)-len(strings.TrimPrefix(strings.TrimPrefix(rest[1:], "^"), "]"))
		}
		wide.WriteString(rest[:length])
		rest = rest[length:]
	}
	return wide.String(), count
}
