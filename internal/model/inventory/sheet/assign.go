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
func Assign(site *inventory.Site, ids []string, cells map[string]string) (_ *inventory.Patch, _ *inventory.Site, err error) {
	defer contain.Panic("setting the cells", &err)
	if len(cells) == 0 {
		return nil, nil, errors.New("there is no column to set")
	}
	t := &table{header: header{stamp: -1, columns: []heading{readHeading(inventory.FieldID)}}, sensor: inventory.Defaults}
	for _, written := range slices.Sorted(maps.Keys(cells)) {
		c := readHeading(written)
		if c.name == "" || c.name == inventory.FieldID || stampHeading.MatchString(c.name) {
			return nil, nil, fmt.Errorf("%.40q is not a column that can be set", written)
		}
		t.columns = append(t.columns, c)
		if err := t.parseCell(len(t.columns)-1, tidyCell(t.nameOf(len(t.columns)-1), cells[written])); err != nil {
			return nil, nil, err
		}
	}
	if meansInService.MatchString(t.sensor.OutOfService) {
		t.sensor.OutOfService = ""
	}
	if err := t.numbers.settle(); err != nil {
		return nil, nil, err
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
	return d.finish()
}
