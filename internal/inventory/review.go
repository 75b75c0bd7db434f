package inventory

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/internal/inventory/source"
)

// review looks for rows of a new file that are valid, but cannot be what their author meant.
// Stored inventories are never reviewed, so a rule can be added here without locking a cluster out of its own data.
type review struct {
	labels []heading
	// meant has, for each label, the options that it may stand for.
	meant [][]sourceOption
	// readBy is the sensor that reads each register or node.
	readBy map[origin]string
}

// origin includes the station, since the networks of two stations may use the same addresses.
type origin struct {
	station string
	source.Origin
}

func newReview(labels []heading) *review {
	r := &review{labels: labels, meant: make([][]sourceOption, len(labels)), readBy: map[origin]string{}}
	for j, label := range labels {
		if !label.marked {
			r.meant[j] = optionsMeantBy(label.name)
		}
	}
	return r
}

// row is called before the sensor is added to b.
func (r *review) row(b *builder, s *Sensor, labels []string) error {
	err := cmp.Or(checkSpelling(b, b.ids, s.ID), checkSpelling(b, b.stations, s.Station), checkSpelling(b, b.quantities, s.Quantity))
	for j, c := range b.labels {
		err = cmp.Or(err, checkSpelling(b, c, labels[j]))
	}
	return cmp.Or(err, r.options(s, labels), r.source(s))
}

// checkSpelling refuses a second spelling of a value, since a selector would find only some of its sensors.
func checkSpelling(b *builder, c *Column, value string) error {
	code, ok := c.LookAlike(value)
	if !ok || c.values[code] == value {
		return nil
	}
	return errSpelling(c, value, code, b.place(int32(slices.Index(c.codes, code))))
}

func errSpelling(c *Column, value string, other int32, place string) error {
	form := "%s %+q differs only in invisible characters, spaces, dashes or how letters are stored from %+q (%s); spell them alike"
	if strings.EqualFold(value, c.values[other]) {
		form = "%s %q differs only in letter case from %q (%s); spell them alike"
	}
	return fmt.Errorf(form, c.name, value, c.values[other], place)
}

// options also judges a sensor with no source, since one that is added later would not be read with them either.
func (r *review) options(s *Sensor, labels []string) error {
	for j, options := range r.meant {
		for _, option := range options {
			if err := option.check(r.labels[j].name, labels[j], s.Source); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *review) source(s *Sensor) error {
	if s.Source == "" {
		return nil
	}
	parsed, err := source.Parse(s.Source)
	switch {
	case err != nil:
		return err
	// Register lists write 0 for "not stated". Taken as true, either would stand in for the device's readings.
	case s.Limits.Lo == s.Limits.Hi:
		return fmt.Errorf("min and max are both %v, so the source could never change an answer; give the limits of what it can measure", s.Limits.Lo)
	case s.MaxRate == 0:
		return fmt.Errorf("%s is 0, which says that the source never changes; leave it empty if no rate is known", fieldMaxRate)
	case s.Read == OnDemand && isBit(parsed):
		return fmt.Errorf("a bit can change at any time, so it cannot be read %s; leave %s empty", OnDemand, fieldRead)
	}
	if err := s.checkStep(parsed); err != nil {
		return err
	}
	for _, at := range source.Origins(parsed) {
		if other, taken := r.readBy[origin{s.Station, at}]; taken && other != s.ID {
			return fmt.Errorf("%v is read by sensor %q too; check the address and the type", at, other)
		}
		r.readBy[origin{s.Station, at}] = s.ID
	}
	return nil
}

// keep notes what a stored sensor reads, without judging it.
func (r *review) keep(s *Sensor) {
	if s.Source == "" {
		return
	}
	if parsed, err := source.Parse(s.Source); err == nil {
		for _, at := range source.Origins(parsed) {
			r.readBy[origin{s.Station, at}] = s.ID
		}
	}
}

// checkQuote refuses a cell that has swallowed rows. A stray quote is valid CSV if a later one, such as an inch mark, closes it.
func checkQuote(h *header, cells []string, column int) error {
	// A swallowed row's separators are in the cell, or else make this row too long.
	cell := cells[column]
	if strings.Contains(cell, "\n") && strings.Count(cell, string(h.separator))+max(0, len(cells)-len(h.columns)) >= h.width()-1 {
		return fmt.Errorf("the quote in column %d runs over %d lines, which look like rows; close or remove it", column+1, 1+strings.Count(cell, "\n"))
	}
	return nil
}

// meansInService is what people and spreadsheets put under "Out of service" for a sensor that is not.
var meansInService = whole(`(?i)no?|f|false|falsch|faux|falso|nein|non|nee|nej|0([.,]0*)?|[-–—☐]+|none|null|nil|nan|#?n/?a|ok|active|in[ _-]service`)
