package inventory

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Patch is new values for some columns of some sensors. An empty cell gives the default, or takes a label away.
type Patch struct {
	// Fields includes id. The sensors' other fields mean nothing.
	Fields  []*Field
	Sensors []Sensor
	// Labels[name][i] belongs to Sensors[i].
	Labels map[string][]string
	// ExportedFrom is the stamp of the file that the patch was read from.
	ExportedFrom Stamp
}

// Patched applies only the rules that stored inventories must pass, so a patch in the log outlives its release.
// If it changes nothing but labels and marks, the result is MarkedFrom v.
func (v *Inventory) Patched(p *Patch) (*Inventory, error) {
	next, rows := v.clone(), make([]int32, len(p.Sensors))
	for row := range p.Sensors {
		i, ok := v.Find(p.Sensors[row].ID)
		if !ok {
			return nil, fmt.Errorf("the inventory has no sensor %.80q", p.Sensors[row].ID)
		}
		for _, f := range p.Fields {
			f.copy(&next.Sensors[i], &p.Sensors[row])
		}
		if err := next.Sensors[i].check(); err != nil {
			return nil, fmt.Errorf("sensor %q: %w", p.Sensors[row].ID, err)
		}
		rows[row] = i
	}
	next.labels, next.unmarked = slices.Clone(v.labels), new(summary)
	for _, name := range slices.Sorted(maps.Keys(p.Labels)) {
		if err := next.relabel(name, rows, p.Labels[name]); err != nil {
			return nil, err
		}
	}
	if !slices.ContainsFunc(rows, func(i int32) bool { return !DiffersOnlyInMark(v.Sensors[i], next.Sensors[i]) }) {
		return next, nil
	}
	// The sensors' order may change, and the rules that span several of them apply.
	labels := map[string][]string{}
	for _, c := range next.labels {
		labels[c.name] = c.cells()
	}
	return New(next.Sensors, labels)
}

// DiffersOnlyInMark reports whether two rows are the same, but perhaps for being out of service.
func DiffersOnlyInMark(a, b Sensor) bool {
	a.OutOfService = b.OutOfService
	return a == b
}

// relabel replaces or adds one label's column. No other inventory may share v.labels.
func (v *Inventory) relabel(name string, sensors []int32, values []string) error {
	at, exists := slices.BinarySearchFunc(v.labels, name, func(c *Column, name string) int { return strings.Compare(c.name, name) })
	if !exists {
		if err := CheckLabelNames(append(v.LabelNames(), name)); err != nil {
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
