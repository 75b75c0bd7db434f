package sheet

import (
	"fmt"
	"math"

	"halden.example/bracket/internal/model/inventory"
)

// parseField sets the field of s from a cell that is not empty.
func parseField(f *inventory.Field, s *inventory.Sensor, cell string, numbers *numberReader) error {
	if f.Name == inventory.FieldRead {
		return parseRead(s, cell)
	}
	if f.Text != nil {
		*f.Text(s) = unguard(cell)
		return nil
	}
	v, err := numbers.read(f.Name, cell)
	if err != nil {
		return err
	}
	return f.Set(s, v)
}

func parseRead(s *inventory.Sensor, cell string) error {
	switch squash(inventory.ColumnName(cell)) {
	case squash(inventory.OnDemand):
		s.Read = inventory.OnDemand
	case squash(inventory.WhenAsked):
		s.Read = inventory.WhenAsked
	case "periodic", "eachperiod":
		s.Read = ""
	default:
		return errRead(cell)
	}
	return nil
}

func errRead(cell string) error {
	return fmt.Errorf("%s is %.40q; it must be %s, %s, periodic or empty, unless the column is headed %s%[1]s to keep it as a label",
		inventory.FieldRead, cell, inventory.OnDemand, inventory.WhenAsked, labelMark)
}

// formatField is the cell that parseField reads back.
func formatField(f *inventory.Field, s *inventory.Sensor) string {
	switch {
	case f.Text != nil:
		return guard(*f.Text(s))
	case math.IsInf(f.Value(s), 1):
		return ""
	}
	return formatNumber(f.Value(s))
}
