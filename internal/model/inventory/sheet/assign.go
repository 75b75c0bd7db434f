package sheet

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"halden.example/bracket/internal/base/contain"
	"halden.example/bracket/internal/model/inventory"
)

// Assign is ReadPatch for a patch that gives the same cells, by their headings, to each of some sensors that the site has.
// It also adds the words of assume to those whose sources they suit.
func Assign(site *inventory.Site, ids []string, cells map[string]string, assume string) (_ *inventory.Patch, _ *inventory.Site, err error) {
	defer contain.Panic("setting the cells", &err)
	if len(cells) == 0 && assume == "" {
		return nil, nil, errors.New("there is no column to set")
	}
	t := &table{header: header{stamp: -1, columns: []heading{readHeading(inventory.FieldID)}}, sensor: inventory.Defaults}
	headings := slices.Sorted(maps.Keys(cells))
	for _, written := range headings {
		c := readHeading(written)
		if c.name == "" || c.name == inventory.FieldID || stampHeading.MatchString(c.name) {
			return nil, nil, fmt.Errorf("%.40q is not a column that can be set", written)
		}
		t.columns = append(t.columns, c)
	}
	t.keepLabelAssume(site)
	for i, written := range headings {
		if err := t.parseCell(i+1, tidyCell(t.nameOf(i+1), cells[written])); err != nil {
			return nil, nil, err
		}
	}
	if meansInService.MatchString(t.sensor.OutOfService) {
		t.sensor.OutOfService = ""
	}
	if err := t.numbers.settle(); err != nil {
		return nil, nil, err
	}
	if assume != "" {
		t.columns = append(t.columns, readHeading(inventory.WaitingFacts))
	}
	d, err := newDraft(site, &t.header)
	if err != nil {
		return nil, nil, err
	}
	for _, t.sensor.ID = range ids {
		if err := d.add(0, &t.sensor, t.cells); err != nil {
			return nil, nil, err
		}
	}
	if assume != "" {
		if err := d.addFacts(assume); err != nil {
			return nil, nil, err
		}
	}
	return d.finish()
}

func (d *draft) addFacts(words string) error {
	add, from := newAdder(words), ""
	setsSource := slices.Contains(d.patch.Fields, inventory.FieldNamed(inventory.FieldSource))
	for i := range d.patch.Sensors {
		s := &d.patch.Sensors[i]
		stored := d.site.Row(s.ID)
		if from = stored.Source; setsSource {
			from = s.Source
		}
		s.Assume = add.to(stored.Assume, from)
	}
	return add.checkUsed(from)
}
