package sheet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

// review looks for rows of a new file that are valid, but cannot be what their author meant.
// Stored inventories are never reviewed, so a rule can be added here without locking a cluster out of its own data.
type review struct {
	labels []heading
	// meant has, for each label, the settings that it may stand for.
	meant []meaning
	// exported says that the file has a stamp.
	exported bool
	// readBy is the sensor that reads each register or node.
	readBy map[origin]string
	// stored may be nil.
	stored *inventory.Site
}

// origin includes the station, since the networks of two stations may use the same addresses.
type origin struct {
	station string
	source.Origin
}

func newReview(labels []heading, stored *inventory.Site) *review {
	r := &review{labels: labels, meant: make([]meaning, len(labels)), readBy: map[origin]string{}, stored: stored}
	for j, label := range labels {
		if !label.marked {
			r.meant[j] = meaningOf(label.name)
		}
	}
	return r
}

// row is called before the sensor is added to b.
func (r *review) row(b *inventory.Builder, s *inventory.Sensor, labels []string) error {
	s.Period = keptPeriod(s)
	err := cmp.Or(checkSpelling(b, b.IDs(), s.ID), checkSpelling(b, b.Stations(), s.Station), checkSpelling(b, b.Quantities(), s.Quantity))
	for j, c := range b.Labels() {
		err = cmp.Or(err, checkSpelling(b, c, labels[j]))
	}
	return cmp.Or(err, r.options(s, labels), r.source(s))
}

// checkSpelling refuses a second spelling of a value, since a selector would find only some of its sensors.
func checkSpelling(b *inventory.Builder, c *inventory.Column, value string) error {
	code, ok := c.LookAlike(value)
	if !ok || c.Value(code) == value {
		return nil
	}
	return errSpelling(c, value, code, b.Place(int32(slices.Index(c.Codes(), code))))
}

func errSpelling(c *inventory.Column, value string, other int32, place string) error {
	form := "%s %+q differs only in invisible characters, spaces, dashes or how letters are stored from %+q (%s); spell them alike"
	if strings.EqualFold(value, c.Value(other)) {
		form = "%s %q differs only in letter case from %q (%s); spell them alike"
	}
	return fmt.Errorf(form, c.Name(), value, c.Value(other), place)
}

// options also judges a sensor with no source, since one that is added later would not be read with them either.
func (r *review) options(s *inventory.Sensor, labels []string) error {
	for j, meant := range r.meant {
		name := r.labels[j].name
		if meant.defaulteds != nil && r.wasExported(s, name, labels[j]) {
			meant.defaulteds = nil
		}
		if err := cmp.Or(r.checkLabelAssume(r.labels[j], labels[j], s), meant.check(name, labels[j], s)); err != nil {
			return err
		}
	}
	return nil
}

// wasExported reports whether a label's cell is as an export gave it, beside the same source.
func (r *review) wasExported(s *inventory.Sensor, label, cell string) bool {
	if !r.exported || r.stored == nil || r.stored.Size() == 0 {
		return r.exported
	}
	row := r.stored.Row(s.ID)
	return row.In != nil && row.Label(label) == cell && row.Source == s.Source
}

func (r *review) source(s *inventory.Sensor) error {
	if s.Source == "" {
		return checkFacts(s)
	}
	parsed, err := source.Of(s.Spec())
	_, published := parsed.(source.Published)
	switch {
	case err != nil:
		return err
	// Register lists write 0 for "not stated". Taken as true, either would stand in for the device's readings.
	case s.Limits.Lo == s.Limits.Hi:
		return fmt.Errorf("min and max are both %v, so the source could never change an answer; give the limits of what it can measure", s.Limits.Lo)
	case s.MaxRate == 0:
		return fmt.Errorf("%s is 0, which says that the source never changes; leave it empty if no rate is known", inventory.FieldMaxRate)
	case s.Read != "" && source.FeedingOf(s.Spec()).OwnClock:
		return fmt.Errorf("a device on the sensor link takes its own samples, and is asked for them only when a question needs them; leave %s empty", inventory.FieldRead)
	case s.Read != "" && published:
		return fmt.Errorf("a broker passes on what is published, and cannot be asked to measure; leave %s empty", inventory.FieldRead)
	case s.Read == inventory.WhenAsked && source.FedOf(s.Source) != nil:
		return fmt.Errorf("only a device that its station polls can be read %s; for a feeder, make %s %s or leave it empty", s.Read, inventory.FieldRead, inventory.OnDemand)
	case s.Read == inventory.WhenAsked && s.Latency >= s.Period:
		return fmt.Errorf("read %s, a value stands for one period from its request, so it would lapse before it came; make %s longer than %s",
			s.Read, inventory.FieldPeriod, inventory.FieldLatency)
	case s.Read == inventory.OnDemand && isBit(parsed):
		return fmt.Errorf("a bit can change at any time, so it cannot be read %s; leave %s empty, or make it %s", inventory.OnDemand, inventory.FieldRead, inventory.WhenAsked)
	}
	if err := cmp.Or(checkFacts(s), checkStep(s, parsed)); err != nil {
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
func (r *review) keep(s *inventory.Sensor) {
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
	if strings.Contains(cell, "\n") && strings.Count(cell, string(h.separator))+max(0, len(cells)-h.width()-h.spare) >= h.width()-1 {
		return fmt.Errorf("the quote in column %d runs over %d lines, which look like rows; close or remove it", column+1, 1+strings.Count(cell, "\n"))
	}
	return nil
}

// meansInService is what people and spreadsheets put under "Out of service" for a sensor that is not.
var meansInService = whole(`(?i)no?|f|false|falsch|faux|falso|nein|non|nee|nej|0([.,]0*)?|[-–—☐]+|none|null|nil|nan|#?n/?a|ok|active|in[ _-]service`)

// checkStep refuses a register that jumps by more than its rate allows, since its reads would seem more exact than they are.
func checkStep(s *inventory.Sensor, parsed source.Source) error {
	register, ok := parsed.(source.Register)
	if !ok || s.Read != inventory.OnDemand {
		return nil
	}
	// The margin is for rounding.
	if needed := 1000 * register.FixedStep() / s.MaxRate; needed > inventory.FieldNamed(inventory.FieldPeriod).Value(s)*(1+1e-9) {
		return fmt.Errorf("its register moves in steps of %v, which %s × the period does not cover; raise %s to %.0f, or leave %s empty",
			register.FixedStep(), inventory.FieldMaxRate, inventory.FieldPeriod, math.Ceil(needed), inventory.FieldRead)
	}
	return nil
}

func isBit(parsed source.Source) bool {
	switch p := parsed.(type) {
	case source.Register:
		return p.Table.HoldsBits() || p.Bit >= 0
	case source.Object:
		return p.Bit >= 0
	case source.Static:
		return p.Form == source.Binary
	}
	return false
}
