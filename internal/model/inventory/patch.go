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
	rows, changed, marks := make([]int32, len(p.Sensors)), map[int32]*Sensor{}, map[int32]string{}
	for row := range p.Sensors {
		i, ok := v.Find(p.Sensors[row].ID)
		if !ok {
			return nil, fmt.Errorf("the inventory has no sensor %.80q", p.Sensors[row].ID)
		}
		s := v.At(i)
		for _, f := range p.Fields {
			f.copy(&s, &p.Sensors[row])
		}
		if err := s.check(); err != nil {
			return nil, fmt.Errorf("sensor %q: %w", s.ID, err)
		}
		if rows[row] = i; !DiffersOnlyInMark(v.At(i), s) {
			changed[i] = &s
		}
		if s.OutOfService != v.marks.at(i) {
			marks[i] = s.OutOfService
		}
	}
	next := v.withMarks(marks)
	next.labels, next.unmarked = slices.Clone(v.labels), new(summary)
	for _, name := range slices.Sorted(maps.Keys(p.Labels)) {
		if err := next.relabel(name, rows, p.Labels[name]); err != nil {
			return nil, err
		}
	}
	if len(changed) == 0 {
		return next, nil
	}
	// The sensors' order may change, and the rules that span several of them apply.
	var labels []func(int32) string
	for _, c := range next.labels {
		labels = append(labels, c.Of)
	}
	return build(v.Len(), func(i int32) Sensor {
		if s := changed[i]; s != nil {
			return *s
		}
		return next.At(i)
	}, next.LabelNames(), labels)
}

// DiffersOnlyInMark reports whether two rows are the same, but perhaps for being out of service.
func DiffersOnlyInMark(a, b Sensor) bool {
	a.OutOfService = b.OutOfService
	return a == b
}

// findLabel returns where a label is among v's, or would be.
func (v *Inventory) findLabel(name string) (at int, exists bool) {
	return slices.BinarySearchFunc(v.labels, name, func(c *Column, name string) int { return strings.Compare(c.name, name) })
}

// relabel replaces or adds one label's column. No other inventory may share v.labels.
func (v *Inventory) relabel(name string, sensors []int32, values []string) error {
	at, exists := v.findLabel(name)
	if !exists {
		if err := CheckLabelNames(append(v.LabelNames(), name)); err != nil {
			return err
		}
		v.labels = slices.Insert(v.labels, at, v.blank())
	}
	changed, old := make(map[int32]string, len(sensors)), v.labels[at]
	for row, i := range sensors {
		if err := checkNote(name, values[row]); err != nil {
			return fmt.Errorf("sensor %q: %w", v.ID(i), err)
		}
		changed[i] = values[row]
	}
	v.labels[at] = columnOf(name, v.Len(), except(changed, old.Of))
	return nil
}

// except returns a column's cells, but for some.
func except(changed map[int32]string, cell func(sensor int32) string) func(sensor int32) string {
	return func(sensor int32) string {
		if text, found := changed[sensor]; found {
			return text
		}
		return cell(sensor)
	}
}
