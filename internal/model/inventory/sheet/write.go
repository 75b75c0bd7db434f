package sheet

import (
	"encoding/csv"
	"io"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
)

// Write gives CSV that ReadSaved gives back whole, and in which a spreadsheet runs no formula.
func Write(w io.Writer, v *inventory.Inventory) error { return write(w, inventory.SiteOf(v)) }

// WriteSite is Write for all of a site's slices. Its rows do not show where the site is cut.
func WriteSite(w io.Writer, site *inventory.Site) error { return write(w, site) }

// Export is WriteSite for a copy that may be edited and come back through Read: it also says which inventory it was made from.
func Export(w io.Writer, site *inventory.Site, point uint32) error {
	return write(w, site, headingOf(inventory.Stamp{Digest: site.Digest(), Point: point})+endedFormat)
}

func write(w io.Writer, site *inventory.Site, stamp ...string) error {
	var row []string
	fields := site.FieldsInUse()
	for _, f := range fields {
		row = append(row, f.Name)
	}
	// A server that knows no stamps stores one as an empty label.
	labels := slices.DeleteFunc(site.LabelNames(), stampHeading.MatchString)
	for _, name := range labels {
		row = append(row, labelHeading(name))
	}
	out := csv.NewWriter(w)
	if err := out.Write(append(row, stamp...)); err != nil {
		return err
	}
	var sensor inventory.Sensor
	for v, i := range site.Rows() {
		row, sensor = row[:0], v.At(i)
		for _, f := range fields {
			row = append(row, formatField(f, &sensor))
		}
		for _, name := range labels {
			row = append(row, formatLabel(name, v.Label(i, name)))
		}
		if len(stamp) > 0 {
			note := asIsNote(fields, row)
			guardWords(fields, row)
			row = append(row, strings.TrimSpace(note+" "+endMark))
		}
		if err := out.Write(row); err != nil {
			return err
		}
	}
	out.Flush()
	return out.Error()
}
