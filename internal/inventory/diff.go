package inventory

import (
	"fmt"
	"slices"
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

func (c Changes) String() string {
	return fmt.Sprintf("%d added, %d edited, %d moved, %d retired", len(c.Added), len(c.Edited), len(c.Moved), len(c.Retired))
}

// Diff compares sensors by ID.
func Diff(old, next *Inventory) Changes {
	var changes Changes
	labels := slices.Compact(slices.Sorted(slices.Values(append(old.LabelNames(), next.LabelNames()...))))
	kept := make([]bool, len(old.Sensors))
	for i := range next.Sensors {
		after := &next.Sensors[i]
		j, ok := old.Find(after.ID)
		if !ok {
			changes.Added = append(changes.Added, after.ID)
			continue
		}
		kept[j] = true
		before := &old.Sensors[j]
		if before.Station != after.Station {
			changes.Moved = append(changes.Moved, Move{ID: after.ID, From: before.Station, To: after.Station})
		}
		columns := editedFields(before, after)
		for _, name := range labels {
			if old.Label(j, name) != next.Label(int32(i), name) {
				columns = append(columns, name)
			}
		}
		if len(columns) > 0 {
			changes.Edited = append(changes.Edited, Edit{ID: after.ID, Columns: columns})
		}
	}
	for j := range old.Sensors {
		if !kept[j] {
			changes.Retired = append(changes.Retired, old.Sensors[j].ID)
		}
	}
	return changes
}

func editedFields(before, after *Sensor) []string {
	if *before == *after {
		return nil
	}
	var names []string
	for _, f := range fields {
		if f.name != fieldStation && f.format(before) != f.format(after) {
			names = append(names, f.name)
		}
	}
	return names
}
