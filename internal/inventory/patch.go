package inventory

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Patch is new values for some columns of some sensors. An empty cell gives the default, or takes a label away.
type Patch struct {
	// fields includes id. The sensors' other fields mean nothing.
	fields  []*field
	sensors []Sensor
	// labels[name][i] belongs to sensors[i].
	labels       map[string][]string
	exportedFrom Stamp
}

// ExportedFrom is the stamp that Export left in the file that p was read from.
func (p *Patch) ExportedFrom() Stamp { return p.exportedFrom }

// Patched applies only the rules that stored inventories must pass, so a patch in the log outlives its release.
// If it changes nothing but labels and marks, the result is MarkedFrom v.
func (v *Inventory) Patched(p *Patch) (*Inventory, error) {
	next, rows := v.clone(), make([]int32, len(p.sensors))
	for row := range p.sensors {
		i, ok := v.Find(p.sensors[row].ID)
		if !ok {
			return nil, fmt.Errorf("the inventory has no sensor %.80q", p.sensors[row].ID)
		}
		for _, f := range p.fields {
			f.copy(&next.Sensors[i], &p.sensors[row])
		}
		if err := next.Sensors[i].check(); err != nil {
			return nil, fmt.Errorf("sensor %q: %w", p.sensors[row].ID, err)
		}
		rows[row] = i
	}
	next.labels, next.unmarked = slices.Clone(v.labels), new(lazyDigest)
	for _, name := range slices.Sorted(maps.Keys(p.labels)) {
		if err := next.relabel(name, rows, p.labels[name]); err != nil {
			return nil, err
		}
	}
	if !slices.ContainsFunc(rows, func(i int32) bool { return !differsOnlyInMark(v.Sensors[i], next.Sensors[i]) }) {
		return next, nil
	}
	// The sensors' order may change, and the rules that span several of them apply.
	labels := map[string][]string{}
	for _, c := range next.labels {
		labels[c.name] = c.cells()
	}
	return New(next.Sensors, labels)
}

func differsOnlyInMark(a, b Sensor) bool {
	a.OutOfService = b.OutOfService
	return a == b
}

// relabel replaces or adds one label's column. No other inventory may share v.labels.
func (v *Inventory) relabel(name string, sensors []int32, values []string) error {
	at, exists := slices.BinarySearchFunc(v.labels, name, func(c *Column, name string) int { return strings.Compare(c.name, name) })
	if !exists {
		if err := checkLabelNames(append(v.LabelNames(), name)); err != nil {
			return err
		}
		v.labels = slices.Insert(v.labels, at, &Column{values: []string{""}, codes: make([]int32, len(v.Sensors))})
	}
	cells := v.labels[at].cells()
	for row, i := range sensors {
		if err := checkNote(name, values[row]); err != nil {
			return fmt.Errorf("sensor %q: %w", v.Sensors[i].ID, err)
		}
		cells[i] = values[row]
	}
	v.labels[at] = columnOf(name, cells)
	return nil
}
