package sheet

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

// A spreadsheet that writes decimals with a comma takes the point in 9.875 for a thousands separator.
const groupDigits = 3

// formatNumber writes a fourth decimal where there would be three.
func formatNumber(v float64) string {
	const tiny = 1e-20 // Hundreds of zeros would leave an export's size with no useful bound.
	if v != 0 && math.Abs(v) < tiny {
		return strconv.FormatFloat(v, 'e', -1, 64)
	}
	text := strconv.FormatFloat(v, 'f', -1, 64)
	if _, decimals, _ := strings.Cut(text, "."); len(decimals) == groupDigits {
		return text + "0"
	}
	return text
}

// checkPoints refuses a row of an export in which a stored number has lost its decimal point. Earlier releases wrote
// three decimals, any spreadsheet drops the fourth again, and some take a longer group for thousands too.
func (t *table) checkPoints() error {
	if t.stamp < 0 {
		return nil
	}
	row := t.storedRow(t.sensor.ID)
	if row.In == nil {
		return nil
	}
	stored := new(row.Sensor)
	newUnit := t.has(inventory.FieldNamed(inventory.FieldUnit)) && t.sensor.Unit != stored.Unit
	for _, c := range t.columns {
		f := c.field
		if f == nil || f.Text != nil || f.Value(stored) == f.Value(&t.sensor) || newUnit && (f.Name == inventory.FieldMin || f.Name == inventory.FieldMax || f.Name == inventory.FieldMaxRate) {
			continue
		}
		if err := checkPoint(f.Name, f.Value(stored), f.Value(&t.sensor)); err != nil {
			return err
		}
	}
	if newUnit {
		return nil
	}
	return t.checkPointsOfNumbers(row)
}

func checkPoint(column string, stored, read float64) error {
	whole, decimals, _ := strings.Cut(formatNumber(stored), ".")
	for _, group := range []string{decimals, strings.TrimSuffix(decimals, "0")} {
		if v, err := strconv.ParseFloat(whole+group, 64); err == nil && len(group) >= groupDigits && v == read {
			return fmt.Errorf("%s is %s, which is the stored %v without its decimal point; open the export with English number formats, or if the row is right, write %s in its %s column",
				column, formatNumber(v), stored, asIsMark, stampPrefix)
		}
	}
	return nil
}

// storedNumber is what the row being read has in the inventory, or NaN.
func (t *table) storedNumber(column string) float64 {
	switch row, f := t.storedRow(unguard(t.id)), inventory.FieldNamed(column); {
	case row.In == nil:
		return math.NaN()
	case f != nil:
		return f.Value(&row.Sensor)
	default:
		return inventory.NumberIn(row.Label(column))
	}
}
