package registry

import (
	"errors"
	"fmt"
	"slices"

	"halden.example/bracket/internal/model/inventory"
)

// GroupEdit records one change of the groups' numbers, so that an export from before it cannot undo it.
type GroupEdit struct {
	Version uint64
	By      string
	// Before has each number that it changed, as it was.
	Before []inventory.GroupNumber
}

// GroupEdits is the latest, oldest first. It is immutable, and only a leader reads it. It may have gaps, which can only refuse a file.
type GroupEdits []GroupEdit

func (s *State) groupEditsAfter(c *Change) GroupEdits {
	edit := GroupEdit{Version: s.InventoryVersion + 1, Before: slices.Clone(c.Groups)}
	if c.Edit != nil {
		edit.By = c.Edit.By
	}
	for i, n := range edit.Before {
		edit.Before[i].Cell = s.Site.Groups().Cell(n.Group, n.Name)
	}
	all, numbers := append(slices.Clip(s.GroupEdits), edit), 0
	for i, kept := range slices.Backward(all) {
		if numbers += len(kept.Before); numbers > maxNames {
			return all[i+1:]
		}
	}
	return all
}

var errUnknownGroups = errors.New("this file was exported from numbers that the cluster has no record of, so it may undo later edits")

// CheckGroupsKeptBy names an edit that these changes of one label's numbers would undo, if they come from an export with that digest.
func (s *State) CheckGroupsKeptBy(changes []inventory.GroupNumber, exported inventory.Digest) error {
	label, present := changes[0].Label, s.Site.Groups()
	// The edits are taken back, newest first, until the numbers are the export's.
	type undone struct {
		cell   string
		latest *GroupEdit
	}
	digest, then := present.Digest(label), map[inventory.GroupNumber]undone{}
	for i := len(s.GroupEdits) - 1; i >= 0 && digest != exported; i-- {
		for _, n := range s.GroupEdits[i].Before {
			key := inventory.GroupNumber{Group: n.Group, Name: n.Name}
			later, found := then[key]
			if !found {
				later = undone{present.Cell(n.Group, n.Name), &s.GroupEdits[i]}
			}
			if then[key], key.Cell = (undone{n.Cell, later.latest}), later.cell; n.Label == label {
				digest += n.Digest() - key.Digest()
			}
		}
	}
	if digest != exported {
		if present.Digest(label) == 0 { // It is a copy from another site.
			return nil
		}
		return errUnknownGroups
	}
	for _, n := range changes {
		if was, edited := then[inventory.GroupNumber{Group: n.Group, Name: n.Name}]; edited && was.cell != present.Cell(n.Group, n.Name) {
			return fmt.Errorf("this file would undo what %s changed in version %d: the %s of %v", was.latest.By, was.latest.Version, n.Name, n.Group)
		}
	}
	return nil
}
