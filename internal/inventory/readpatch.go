package inventory

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
)

// ReadPatch takes CSV as Read does, but needs no column other than id. It also returns v as patched.
func (v *Inventory) ReadPatch(r io.Reader) (*Patch, *Inventory, error) {
	t, err := openTable(r, fieldNamed(fieldID))
	if err != nil {
		return nil, nil, err
	}
	t.stored = v
	p, err := v.newPatch(&t.header)
	if err != nil {
		return nil, nil, atLine(t.line, err)
	}
	labels, lines := t.labels(), map[string]int{}
	err = t.scan(func(line int, s *Sensor, cells []string) error {
		if _, ok := v.Find(s.ID); !ok {
			return fmt.Errorf("the inventory has no sensor %.80q; a patch adds none", s.ID)
		}
		if other, seen := lines[s.ID]; seen {
			return fmt.Errorf("duplicate id %q: line %d has it too", s.ID, other)
		}
		lines[s.ID], p.sensors = line, append(p.sensors, *s)
		for j, label := range labels {
			p.labels[label.name] = append(p.labels[label.name], cells[j])
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	next, err := v.Patched(p)
	if err == nil {
		err = p.review(v, next, labels, lines)
	}
	if err != nil {
		return nil, nil, err
	}
	return p, next, nil
}

func (v *Inventory) newPatch(h *header) (*Patch, error) {
	p := &Patch{labels: map[string][]string{}, exportedFrom: h.exportedFrom}
	for i := range h.columns {
		switch c := &h.columns[i]; {
		case c.field != nil:
			p.fields = append(p.fields, c.field)
		case c.name == "":
		case slices.Contains(v.LabelNames(), c.name):
			c.marked = true
		case !c.marked:
			if err := v.checkNewLabel(c.name); err != nil {
				return nil, err
			}
		}
	}
	if h.width() == 1 {
		return nil, fmt.Errorf("the header has no column but %s, so there is nothing to change", fieldID)
	}
	return p, h.check()
}

// checkNewLabel keeps a misspelt heading from adding a label and leaving the one that was meant as it is.
func (v *Inventory) checkNewLabel(name string) error {
	for _, meant := range append(v.LabelNames(), fieldQuantity, fieldMin, fieldMax) {
		isLimit := (meant == fieldMin || meant == fieldMax) && strings.HasPrefix(name, meant+"imum")
		if isLimit || slices.Contains(strings.Split(name, "_"), meant) || levenshtein.ComputeDistance(name, meant) <= min(len(meant)/3, 2) {
			return errLooksLike(name, meant)
		}
	}
	return nil
}

// review judges only what the patch changes, since the rest is stored.
func (p *Patch) review(old, next *Inventory, labels []heading, lines map[string]int) error {
	r := newReview(labels)
	changed := func(s *Sensor) bool {
		i, _ := old.Find(s.ID)
		return !differsOnlyInMark(old.Sensors[i], *s)
	}
	if !next.MarkedFrom(old) {
		for i := range next.Sensors {
			if s := &next.Sensors[i]; !changed(s) {
				r.keep(s)
			}
		}
	}
	cells := make([]string, len(labels))
	// stored has the options that each label left out of the patch may stand for.
	stored := map[*Column][]sourceOption{}
	for _, c := range old.labels {
		if !slices.ContainsFunc(labels, func(h heading) bool { return h.name == c.name }) {
			stored[c] = optionsMeantBy(c.name)
		}
	}
	for row := range p.sensors {
		i, _ := next.Find(p.sensors[row].ID)
		s := &next.Sensors[i]
		for j, label := range labels {
			cells[j] = p.labels[label.name][row]
		}
		err := r.options(s, cells)
		if err == nil && changed(s) {
			err = cmp.Or(r.source(s), checkStoredOptions(old, s, stored))
		}
		if err != nil {
			return atLine(lines[s.ID], err)
		}
	}
	err := cmp.Or(p.checkSpellings(old, next, old.stations, next.stations, lines), p.checkSpellings(old, next, old.quantities, next.quantities, lines))
	for _, label := range labels {
		err = cmp.Or(err, p.checkSpellings(old, next, old.Column(label.name), next.Column(label.name), lines))
	}
	return err
}

// checkStoredOptions refuses a sensor's first source if a label that the patch leaves out looks like an option that it lacks.
func checkStoredOptions(old *Inventory, s *Sensor, stored map[*Column][]sourceOption) error {
	i, _ := old.Find(s.ID)
	if old.Sensors[i].Source != "" || s.Source == "" {
		return nil
	}
	for _, c := range old.labels {
		for _, option := range stored[c] {
			if err := option.check(c.name, c.Of(i), s.Source); err != nil {
				return fmt.Errorf("the stored %w, in this patch", err)
			}
		}
	}
	return nil
}

// checkSpellings looks at the column as patched, so that a patch can respell all of a value's sensors at once.
func (p *Patch) checkSpellings(old, next *Inventory, before, c *Column, lines map[string]int) error {
	if c == before {
		return nil
	}
	spellings := map[string][]int32{}
	for code, value := range c.values {
		spellings[fold(value)] = append(spellings[fold(value)], int32(code))
	}
	for row := range p.sensors {
		id := p.sensors[row].ID
		i, _ := old.Find(id)
		j, _ := next.Find(id)
		for _, code := range spellings[fold(c.Of(j))] {
			if code != c.Code(j) && (before == nil || before.Of(i) != c.Of(j)) {
				return atLine(lines[id], errSpelling(c, c.Of(j), code, fmt.Sprintf("sensor %q", next.Sensors[c.Sensors(code)[0]].ID)))
			}
		}
	}
	return nil
}
