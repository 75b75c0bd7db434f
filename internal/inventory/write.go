package inventory

import (
	"encoding/csv"
	"io"
)

// Write exports CSV that Read gives back whole, and whose text a spreadsheet shows as text.
func (v *Inventory) Write(w io.Writer) error {
	var row []string
	for _, f := range fields {
		row = append(row, f.name)
	}
	row = append(row, v.LabelNames()...)
	out := csv.NewWriter(w)
	if err := out.Write(row); err != nil {
		return err
	}
	for i := range v.Sensors {
		row = row[:0]
		for _, f := range fields {
			row = append(row, f.format(&v.Sensors[i]))
		}
		for _, c := range v.labels {
			row = append(row, guard(c.Of(int32(i))))
		}
		if err := out.Write(row); err != nil {
			return err
		}
	}
	out.Flush()
	return out.Error()
}
