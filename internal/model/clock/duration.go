package clock

import (
	"errors"
	"strings"
	"time"
)

var errNoDuration = errors.New("write a length of time with its unit, as in 500ms, 5s, 15m, 12h or 7d")

// ParseDuration is time.ParseDuration, but the text may begin with days of 24 hours.
func ParseDuration(text string) (time.Duration, error) {
	days, rest, hasDays := strings.Cut(text, "d")
	if !hasDays {
		days, rest = "0", text
	} else if rest == "" {
		rest = "0"
	}
	asHours, errDays := time.ParseDuration(days + "h")
	more, errRest := time.ParseDuration(rest)
	total := 24*asHours + more
	if errDays != nil || errRest != nil || hasDays && (strings.Trim(days, "0123456789.") != "" || more < 0 || total < 0 || 24*asHours/24 != asHours) {
		return 0, errNoDuration
	}
	return total, nil
}
