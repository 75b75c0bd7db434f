package sheet

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"

	"halden.example/bracket/internal/base/contain"
	"halden.example/bracket/internal/model/inventory"
)

// ReadPatch takes CSV as Read does, but needs no column other than id. It also returns v as patched.
func ReadPatch(v *inventory.Site, r io.Reader) (_ *inventory.Patch, _ *inventory.Site, err error) {
	defer contain.Panic("reading the patch", &err)
	t, err := openTable(r, inventory.FieldNamed(inventory.FieldID))
	if err != nil {
		return nil, nil, err
	}
	t.stored, t.isPatch = v, true
	d, err := newDraft(v, &t.header)
	if err != nil {
		return nil, nil, atLine(t.line, err)
	}
	if err := t.checkLength(); err != nil {
		return nil, nil, err
	}
	if err := cmp.Or(t.scan(d.add), t.numbers.settle()); err != nil {
		return nil, nil, err
	}
	return d.finish()
}

// draft is a patch that is being put together.
type draft struct {
	site   *inventory.Site
	patch  *inventory.Patch
	labels []heading
	// lines has the line of the file that each sensor came from, or 0.
	lines map[string]int
}

func newDraft(site *inventory.Site, h *header) (*draft, error) {
	patch, err := newPatch(site, h)
	return &draft{site, patch, h.labels(), map[string]int{}}, err
}

func (d *draft) add(line int, s *inventory.Sensor, cells []string) error {
	if d.site.Sensor(s.ID) == nil {
		return fmt.Errorf("the inventory has no sensor %.80q; a patch adds none", s.ID)
	}
	if other, seen := d.lines[s.ID]; seen {
		return fmt.Errorf("duplicate id %q: line %d has it too", s.ID, other)
	}
	d.lines[s.ID], d.patch.Sensors = line, append(d.patch.Sensors, *s)
	for j, label := range d.labels {
		d.patch.Labels[label.name] = append(d.patch.Labels[label.name], cells[j])
	}
	return nil
}

func (d *draft) finish() (*inventory.Patch, *inventory.Site, error) {
	next, err := d.site.Patched(d.patch)
	if err == nil && roundPeriods(d.patch, next) {
		next, err = d.site.Patched(d.patch)
	}
	if err == nil {
		err = reviewPatch(d.patch, d.site, next, d.labels, d.lines)
	}
	if err != nil {
		return nil, nil, err
	}
	return d.patch, next, nil
}

func newPatch(v *inventory.Site, h *header) (*inventory.Patch, error) {
	p := &inventory.Patch{Labels: map[string][]string{}, ExportedFrom: h.exportedFrom}
	h.keepLabelAssume(v)
	for i := range h.columns {
		switch c := &h.columns[i]; {
		case c.field != nil:
			p.Fields = append(p.Fields, c.field)
		case c.name == "", c.name == inventory.FieldAssume:
		case slices.Contains(v.LabelNames(), c.name):
			c.marked = true
		case !c.marked:
			if err := checkNewLabel(v, c.name); err != nil {
				return nil, err
			}
		}
	}
	if h.width() == 1 {
		return nil, fmt.Errorf("the header has no column but %s, so there is nothing to change", inventory.FieldID)
	}
	return p, cmp.Or(h.check(), checkNamesApart(append(v.LabelNames(), h.labelNames()...), v))
}

// checkNewLabel keeps a misspelt heading from adding a label and leaving the one that was meant as it is.
func checkNewLabel(v *inventory.Site, name string) error {
	for _, number := range v.NumberNames() {
		if name == number {
			return fmt.Errorf("column %s looks like %s%[1]s; head it so, or give it another name", name, inventory.NumberMark)
		}
		if levenshtein.ComputeDistance(strings.TrimPrefix(name, "number_"), number) <= min(len(number)/3, 2) {
			return errLooksLike(name, inventory.NumberMark+number)
		}
	}
	for _, meant := range append(v.LabelNames(), inventory.FieldQuantity, inventory.FieldMin, inventory.FieldMax) {
		isLimit := (meant == inventory.FieldMin || meant == inventory.FieldMax) && strings.HasPrefix(name, meant+"imum")
		if isLimit || mayMean(name, meant) {
			return errLooksLike(name, meant)
		}
	}
	return nil
}

func mayMean(name, meant string) bool {
	return slices.Contains(strings.Split(name, "_"), meant) || levenshtein.ComputeDistance(name, meant) <= min(len(meant)/3, 2)
}

// reviewPatch judges only what the patch changes, since the rest is stored.
func reviewPatch(p *inventory.Patch, old, next *inventory.Site, labels []heading, lines map[string]int) error {
	r := newReview(labels, old)
	// Stating a fact does not put a stored source under today's rules, or one odd row would hold up all the others.
	changed := func(s *inventory.Sensor) bool {
		if _, listed := lines[s.ID]; !listed {
			return false
		}
		was := old.Row(s.ID).Sensor
		was.Assume = s.Assume
		return !inventory.DiffersOnlyInMark(was, *s)
	}
	setsFacts := slices.Contains(p.Fields, inventory.FieldNamed(inventory.FieldAssume))
	if slices.ContainsFunc(p.Sensors, func(s inventory.Sensor) bool { return changed(next.Sensor(s.ID)) }) {
		for _, v := range next.ChangedSince(old) { // Sources can clash only within a station.
			for i := range int32(v.Len()) {
				if s := v.At(i); s.Source != "" && !changed(&s) {
					r.keep(&s)
				}
			}
		}
	}
	cells := make([]string, len(labels))
	// stored has the options that each label left out of the patch may stand for.
	stored := map[string]meaning{}
	for _, name := range old.LabelNames() {
		if !slices.ContainsFunc(labels, func(h heading) bool { return h.name == name }) {
			stored[name] = meaningOf(name)
		}
	}
	for row := range p.Sensors {
		s := next.Sensor(p.Sensors[row].ID)
		for j, label := range labels {
			cells[j] = p.Labels[label.name][row]
		}
		err := r.options(s, cells)
		if err == nil && changed(s) {
			err = cmp.Or(r.source(s), checkStoredOptions(old.Row(s.ID), s, stored))
		} else if err == nil && setsFacts {
			err = checkFacts(s)
		}
		if err != nil {
			return atLine(lines[s.ID], err)
		}
	}
	err := cmp.Or(checkSpellings(p, old, next, old.Column(inventory.FieldStation), next.Column(inventory.FieldStation), lines), checkSpellings(p, old, next, old.Quantities(), next.Quantities(), lines))
	for _, label := range labels {
		err = cmp.Or(err, checkSpellings(p, old, next, old.Column(label.name), next.Column(label.name), lines))
	}
	return err
}

// checkStoredOptions refuses a sensor's first source if a label that the patch leaves out looks like an option that it lacks.
func checkStoredOptions(old inventory.Row, s *inventory.Sensor, stored map[string]meaning) error {
	if old.Source != "" || s.Source == "" {
		return nil
	}
	for _, c := range old.In.Labels() {
		if err := stored[c.Name()].check(c.Name(), c.Of(old.Index), s); err != nil {
			return fmt.Errorf("the stored %w, in this patch", err)
		}
	}
	return nil
}

// checkSpellings looks at the column as patched, so that a patch can respell all of a value's sensors at once.
func checkSpellings(p *inventory.Patch, old, next *inventory.Site, before, after *inventory.SiteColumn, lines map[string]int) error {
	valueOf := func(site *inventory.Site, c *inventory.SiteColumn, id string) string {
		partition, sensor, _ := site.Find(id)
		return c.Slices()[partition].Of(sensor)
	}
	type spelling struct {
		column *inventory.Column
		code   int32
		sensor string
	}
	var respelled []string
	spellings := map[string][]spelling{}
	for row := range p.Sensors {
		id := p.Sensors[row].ID
		if value := valueOf(next, after, id); before == nil || valueOf(old, before, id) != value {
			respelled, spellings[inventory.Fold(value)] = append(respelled, id), nil
		}
	}
	if respelled == nil {
		return nil
	}
	for partition, c := range after.Slices() {
		for code, value := range c.Values() {
			folded := inventory.Fold(value)
			if known, wanted := spellings[folded]; wanted {
				spellings[folded] = append(known, spelling{c, code, next.Slices()[partition].ID(c.Sensors(code)[0])})
			}
		}
	}
	for _, id := range respelled {
		value := valueOf(next, after, id)
		for _, other := range spellings[inventory.Fold(value)] {
			if other.column.Value(other.code) != value {
				return atLine(lines[id], errSpelling(other.column, value, other.code, fmt.Sprintf("sensor %q", other.sensor)))
			}
		}
	}
	return nil
}
