package inventory

import (
	"fmt"
	"slices"
	"strings"
)

// Changes is what applying one inventory over another does. A sensor can be both edited and moved.
type Changes struct {
	Added   []string `json:"added,omitempty"`
	Edited  []Edit   `json:"edited,omitempty"`
	Moved   []Move   `json:"moved,omitempty"`
	Retired []string `json:"retired,omitempty"`
}

// Edit names the columns, labels included, in which a sensor changed.
type Edit struct {
	ID      string   `json:"id"`
	Columns []string `json:"columns"`
}

// MarkOf is the edit that taking a sensor out of service, or putting it back, makes.
func MarkOf(id string) Edit { return Edit{ID: id, Columns: []string{FieldOutOfService}} }

// Undoes reports whether e overwrites an earlier edit of the same sensor. One with no columns is of the whole row.
// present is the inventory that e would be made to.
func (e Edit) Undoes(earlier Edit, present *Site) bool {
	if len(e.Columns) == 0 {
		// Retiring a sensor that is out of service is the usual end of it.
		s := present.Sensor(e.ID)
		return s == nil || s.OutOfService == "" || !slices.Equal(earlier.Columns, MarkOf(e.ID).Columns)
	}
	return len(earlier.Columns) == 0 || slices.ContainsFunc(e.Columns, func(name string) bool {
		// An edit that an earlier release logged names a label without its mark.
		return slices.Contains(earlier.Columns, name) || slices.Contains(earlier.Columns, strings.TrimPrefix(name, LabelMark)) ||
			name == FieldAssume && slices.Contains(earlier.Columns, WaitingFacts)
	})
}

func (e Edit) String() string {
	if len(e.Columns) == 0 {
		return fmt.Sprintf("the row of sensor %q", e.ID)
	}
	return fmt.Sprintf("%s of sensor %q", strings.Join(e.Columns, ", "), e.ID)
}

// Move is a change of station.
type Move struct {
	ID   string `json:"id"`
	From string `json:"from"`
	To   string `json:"to"`
}

// Empty reports whether no sensor changes.
func (c Changes) Empty() bool {
	return len(c.Added)+len(c.Edited)+len(c.Moved)+len(c.Retired) == 0
}

// BeyondLabels returns a change that is not one of labels or marks of service, if there is any. A number counts, since it sets an alarm's limit.
func (c Changes) BeyondLabels() (Edit, bool) {
	for _, cell := range c.Cells() {
		known := slices.DeleteFunc(slices.Clone(cell.Columns), func(name string) bool {
			return name == FieldOutOfService || FieldNamed(name) == nil && !IsNumberColumn(name) && name != WaitingFacts
		})
		if len(cell.Columns) == 0 || len(known) > 0 {
			return Edit{cell.ID, known}, true
		}
	}
	return Edit{}, false
}

// Cells has one Edit for each sensor that changes, with no columns if it is added or retired.
func (c Changes) Cells() []Edit {
	cells := slices.Clone(c.Edited)
	edited := make(map[string]int, len(cells))
	for i, edit := range cells {
		edited[edit.ID] = i
	}
	for _, move := range c.Moved {
		if i, ok := edited[move.ID]; ok {
			cells[i].Columns = append(slices.Clip(cells[i].Columns), FieldStation)
		} else {
			cells = append(cells, Edit{ID: move.ID, Columns: []string{FieldStation}})
		}
	}
	cells = slices.Grow(cells, len(c.Added)+len(c.Retired))
	for _, ids := range [][]string{c.Added, c.Retired} {
		for _, id := range ids {
			cells = append(cells, Edit{ID: id})
		}
	}
	return cells
}

func (c Changes) String() string {
	return fmt.Sprintf("%d added, %d edited, %d moved, %d retired", len(c.Added), len(c.Edited), len(c.Moved), len(c.Retired))
}

// Diff compares sensors by ID.
func Diff(old, next *Inventory) Changes { return SiteOf(old).ChangesTo(SiteOf(next)) }

// ChangesTo is Diff for sites. It does not read the slices that they share.
func (s *Site) ChangesTo(next *Site) (changes Changes) {
	labels := labelNamesOf(slices.Concat(s.slices, next.slices))
	kept := map[*Inventory][]bool{}
	for _, v := range s.ChangedSince(next) {
		kept[v] = make([]bool, v.Len())
	}
	for _, v := range next.ChangedSince(s) {
		var before Row
		for i := range int32(v.Len()) {
			after := Row{v.At(i), v, i}
			if before = s.rowAfter(before, after.ID); before.In == nil {
				changes.Added = append(changes.Added, after.ID)
				continue
			}
			kept[before.In][before.Index] = true
			changes.compare(before, after, labels)
		}
	}
	for _, v := range s.ChangedSince(next) {
		for i, isKept := range kept[v] {
			if !isKept {
				changes.Retired = append(changes.Retired, v.ID(int32(i)))
			}
		}
	}
	return changes
}

// rowAfter is Row, but needs no search if the sensor comes just after last.
func (s *Site) rowAfter(last Row, id string) Row {
	if i := last.Index + 1; last.In != nil && int(i) < last.In.Len() && last.In.ID(i) == id {
		return Row{last.In.At(i), last.In, i}
	}
	return s.Row(id)
}

func (c *Changes) compare(before, after Row, labels []string) {
	if before.Station != after.Station {
		c.Moved = append(c.Moved, Move{ID: after.ID, From: before.Station, To: after.Station})
	}
	var columns []string
	if before.Sensor != after.Sensor {
		columns = editedFields(new(before.Sensor), new(after.Sensor))
	}
	for _, name := range labels {
		if before.In.labelOrBlank(name).Of(before.Index) != after.In.labelOrBlank(name).Of(after.Index) {
			columns = append(columns, headingOf(name))
		}
	}
	if len(columns) > 0 {
		c.Edited = append(c.Edited, Edit{ID: after.ID, Columns: columns})
	}
}

// LabelMark begins a heading that is a label whatever it looks like.
const LabelMark = "label:"

// headingOf keeps a label apart from a field of the same name.
func headingOf(label string) string {
	if FieldNamed(label) != nil {
		return LabelMark + label
	}
	return label
}

func editedFields(before, after *Sensor) []string {
	var names []string
	for _, f := range Fields {
		if f.Name != FieldStation && f.differs(before, after) {
			names = append(names, f.Name)
		}
	}
	return names
}
