package estimate

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/model/inventory/sheet"
)

// A time that says where it is has no hour that comes twice.
var endsInZone = regexp.MustCompile(`^[\d.]+$|\d(Z| ?[-+]\d\d:?\d*)( [A-Z]+)?$| (UTC|GMT)$`)

// timeColumns is one way in which a row gives its time: in one column, or as a date and a time in two.
type timeColumns struct {
	columns  []int
	heading  string
	readings []time.Time
	// doubt is least for a time that is known to be steady, and most for one that is known to be local.
	doubt int
}

func joined(columns []int, cell func(int) string) (text string) {
	for _, column := range columns {
		text = strings.TrimSpace(text + " " + cell(column))
	}
	return text
}

// chooseTimes keeps the surest of the ways in which the first row gives its time, if it has several.
func (l *layout) chooseTimes(cell func(int) string) error {
	var ways []timeColumns
	for first := range l.times {
		for end := first + 1; end <= min(first+2, len(l.times)); end++ {
			columns := l.times[first:end]
			if way := l.timeIn(columns, cell); way.readings != nil && !slices.ContainsFunc(columns, func(c int) bool { return cell(c) == "" }) {
				ways = append(ways, way)
			}
		}
	}
	if ways == nil {
		return nil
	}
	best := slices.MinFunc(ways, func(a, b timeColumns) int { return a.doubt - b.doubt })
	for _, other := range ways {
		if other.doubt == best.doubt && !slices.ContainsFunc(other.readings, best.mayMean) {
			return fmt.Errorf("the columns %.40q and %.40q give different times; remove one", best.heading, other.heading)
		}
	}
	l.times = best.columns
	return nil
}

// mayMean allows for a column that leaves out fractions of a second.
func (way timeColumns) mayMean(at time.Time) bool {
	return slices.ContainsFunc(way.readings, func(own time.Time) bool { return own.Sub(at).Abs() < time.Second })
}

func (l *layout) timeIn(columns []int, cell func(int) string) timeColumns {
	way := timeColumns{columns: columns, heading: joined(columns, func(c int) string { return sheet.Tidy(l.headings[c]) }), doubt: 1}
	text := joined(columns, cell)
	if text == "" {
		return way
	}
	for _, read := range timeReaders() {
		if at, err := read(text); err == nil {
			way.readings = append(way.readings, at)
		}
	}
	if heading := strings.ToLower(way.heading); endsInZone.MatchString(text) || strings.Contains(heading, "utc") || strings.Contains(heading, "gmt") {
		way.doubt = 0
	} else if strings.Contains(heading, "local") {
		way.doubt = 2
	}
	return way
}
