package inventory

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// NumberMark begins the name of a column that has a number for each sensor, such as its rating.
//
// Such a column is kept as a label whose cells all have one spelling. So it is stored, compared, patched and split as any other is.
// No other label's name has a colon.
const NumberMark = "number:"

// leastNumber keeps every quotient finite.
const leastNumber = 1e-9

// IsNumberColumn takes a name as an inventory has it.
func IsNumberColumn(name string) bool { return strings.HasPrefix(name, NumberMark) }

// plainName is ColumnName, but keeps the mark of a number.
func plainName(name string) string {
	if rest, marked := strings.CutPrefix(name, NumberMark); marked {
		return NumberMark + ColumnName(rest)
	}
	return ColumnName(name)
}

// NumberCell spells a number as its column keeps it.
func NumberCell(column string, v float64) (string, error) {
	if v == 0 {
		return "0", nil // not -0
	}
	if size := math.Abs(v); !(leastNumber <= size && size <= maxMagnitude) {
		return "", fmt.Errorf("%s is %g; it must be 0, or of a size from %g to %g", column, v, leastNumber, maxMagnitude)
	}
	return strconv.FormatFloat(v, 'f', -1, 64), nil
}

// NumberIn is NaN for the cell of a sensor that lacks the number.
func NumberIn(cell string) float64 {
	if v, err := strconv.ParseFloat(cell, 64); err == nil {
		return v
	}
	return math.NaN()
}

// NumberNames lists the site's numbers, without their marks.
func (s *Site) NumberNames() (names []string) {
	for _, c := range s.labels {
		if name, marked := strings.CutPrefix(c.name, NumberMark); marked {
			names = append(names, name)
		}
	}
	return names
}
