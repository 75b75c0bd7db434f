package inventory

import (
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/internal/inventory/source"
)

// review looks for rows of a new file that are valid, but cannot be what their author meant.
// Stored inventories are never reviewed, so a rule can be added here without locking a cluster out of its own data.
type review struct {
	// options has one entry for each label.
	options [][]sourceOption
	// readOn is the line that reads each register or node.
	readOn map[origin]int
}

// origin includes the station, since the networks of two stations may use the same addresses.
type origin struct {
	station, device, node string
	table                 source.Table
	unit, register, bit   int
}

func newReview(labels []heading) *review {
	r := &review{options: make([][]sourceOption, len(labels)), readOn: map[origin]int{}}
	for j, label := range labels {
		if !label.marked {
			r.options[j] = optionsMeantBy(label.name)
		}
	}
	return r
}

// row is called before the sensor is added to b.
func (r *review) row(b *builder, line int, s *Sensor, labels []string) error {
	if err := checkSpelling(b, b.ids, s.ID); err != nil {
		return err
	}
	if err := checkSpelling(b, b.stations, s.Station); err != nil {
		return err
	}
	if err := checkSpelling(b, b.quantities, s.Quantity); err != nil {
		return err
	}
	for j, c := range b.labels {
		if err := checkSpelling(b, c, labels[j]); err != nil {
			return err
		}
	}
	if s.Source == "" {
		return nil
	}
	for j, options := range r.options {
		for _, option := range options {
			if err := option.check(b.labels[j].name, labels[j], s.Source); err != nil {
				return err
			}
		}
	}
	return r.source(line, s)
}

// checkSpelling refuses a second spelling of a value, since a selector would find only some of its sensors.
func checkSpelling(b *builder, c *Column, value string) error {
	code, ok := c.LookAlike(value)
	if !ok || c.values[code] == value {
		return nil
	}
	return fmt.Errorf("%s %s; spell them alike", c.name, difference(value, c.values[code], b.place(int32(slices.Index(c.codes, code)))))
}

func difference(value, other, place string) string {
	if strings.EqualFold(value, other) {
		return fmt.Sprintf("%q differs only in letter case from %q (%s)", value, other, place)
	}
	return fmt.Sprintf("%+q differs only in invisible characters, spaces, dashes or how accents are stored from %+q (%s)", value, other, place)
}

func (r *review) source(line int, s *Sensor) error {
	parsed, err := source.Parse(s.Source)
	switch {
	case err != nil:
		return err
	// Register lists write 0 for "not stated". Taken as true, either would stand in for the device's readings.
	case s.Limits.Lo == s.Limits.Hi:
		return fmt.Errorf("min and max are both %v, so the source could never change an answer; give the limits of what it can measure", s.Limits.Lo)
	case s.MaxRate == 0:
		return fmt.Errorf("%s is 0, which says that the source never changes; leave it empty if no rate is known", fieldMaxRate)
	}
	switch p := parsed.(type) {
	case source.Register:
		at := origin{station: s.Station, device: strings.ToLower(p.Gateway.Address), unit: int(p.Unit), table: p.Table, bit: p.Bit}
		for at.register = p.First; at.register < p.Own().End; at.register++ {
			if other := r.claim(at, line); other != line {
				return fmt.Errorf("register %d of unit %d at %s is read by line %d too; check the address and the type", at.register, at.unit, at.device, other)
			}
		}
	case source.Node:
		if other := r.claim(origin{station: s.Station, device: p.Endpoint.URL, node: p.ID}, line); other != line {
			return fmt.Errorf("node %s at %s is read by line %d too", p.ID, p.Endpoint.URL, other)
		}
	}
	return nil
}

// claim returns the first line that reads from an origin.
func (r *review) claim(at origin, line int) int {
	if first, taken := r.readOn[at]; taken {
		return first
	}
	r.readOn[at] = line
	return line
}

// checkQuotes refuses a cell that has swallowed rows. A stray quote is valid CSV if a later one, such as an inch mark, closes it.
func checkQuotes(h *header, cells []string) error {
	for i, cell := range cells {
		if !strings.Contains(cell, "\n") {
			continue
		}
		// A swallowed row's separators are in the cell, or else make this row too long.
		if strings.Count(cell, string(h.separator))+max(0, len(cells)-len(h.columns)) >= h.width()-1 {
			return fmt.Errorf("the quote in column %d runs over %d lines, which look like rows; close or remove it", i+1, 1+strings.Count(cell, "\n"))
		}
	}
	return nil
}

// meansInService is what people and spreadsheets put under "Out of service" for a sensor that is not.
var meansInService = whole(`(?i)no?|f|false|falsch|faux|falso|nein|non|nee|nej|0([.,]0*)?|[-–—☐]+|none|null|nil|nan|#?n/?a|ok|active|in[ _-]service`)
