package registry

import (
	"errors"
	"fmt"
	"slices"

	"halden.example/bracket/internal/inventory"
)

// The history holds at most this many names of sensors and columns, of up to 200 bytes each.
const (
	maxNames       = 50_000
	maxNamesInEdit = 10_000
)

// Edit records one change of the inventory, so that a file made without it cannot undo it.
type Edit struct {
	// Version is the inventory's, after the edit. By names a token.
	Version uint64
	By      string
	// OwnFile says that it was made by applying a file that is not an export.
	OwnFile bool
	// Before is the inventory that it was made to.
	Before inventory.Digest
	// Cells is what it changed, unless that was too much to list. It then counts as Everything.
	Cells      []inventory.Edit
	Everything bool
}

// History is the edits since the first inventory, oldest first and with no gap. It is immutable.
// Only a leader reads it, before proposing a change, so a server that lacks it still applies the log alike.
type History []Edit

// NewEdit describes changes that a token is about to make to s.
func (s *State) NewEdit(by string, cells []inventory.Edit) *Edit {
	if s.InventoryVersion == 0 {
		return nil // The first inventory is nobody's edit.
	}
	if countNames(cells) > maxNamesInEdit {
		return &Edit{By: by, Before: s.Inventory.Digest(), Everything: true}
	}
	return &Edit{By: by, Before: s.Inventory.Digest(), Cells: cells}
}

func countNames(cells []inventory.Edit) int {
	names := len(cells)
	for _, cell := range cells {
		names += len(cell.Columns)
	}
	return names
}

// with adds an edit. The oldest are folded into one that nobody has seen and that changed everything,
// so forgetting can refuse a file but never lets one through.
func (h History) with(edit Edit) History {
	h = append(slices.Clip(h), edit)
	names := 0
	for i, kept := range slices.Backward(h) {
		if names += max(1, countNames(kept.Cells)); names > maxNames {
			return append(History{{Version: kept.Version, By: "others", Everything: true}}, h[i+1:]...)
		}
	}
	return h
}

var errUnknownExport = errors.New("this file was exported from an inventory that the cluster has no record of, so it may undo later edits")

// Unseen returns the edits that a file gives no sign of knowing. An export, whose stamp is from, knows those before it.
// Any other file is taken for the next draft of the last such file that its token applied.
func (s *State) Unseen(from inventory.Digest, by string) (History, error) {
	if s.InventoryVersion == 0 || from == s.Inventory.Digest() {
		return nil, nil
	}
	for i, edit := range slices.Backward(s.History) {
		if from == 0 && edit.OwnFile && edit.By == by {
			return s.History[i+1:], nil
		}
		if from != 0 && edit.Before == from {
			return s.History[i:], nil
		}
	}
	if from != 0 {
		return nil, errUnknownExport
	}
	return s.History, nil
}

// CheckKeptBy names the latest edit that changing these cells would undo, if there is one.
func (h History) CheckKeptBy(cells []inventory.Edit) error {
	if len(h) == 0 || len(cells) == 0 {
		return nil
	}
	changing := make(map[string]inventory.Edit, len(cells))
	for _, cell := range cells {
		changing[cell.ID] = cell
	}
	for _, edit := range slices.Backward(h) {
		if edit.Everything {
			return fmt.Errorf("this file may undo the many changes that %s made by version %d, such as to sensor %q", edit.By, edit.Version, cells[0].ID)
		}
		var undone []inventory.Edit
		for _, made := range edit.Cells {
			if cell, ok := changing[made.ID]; ok && cell.Undoes(made) {
				undone = append(undone, made)
			}
		}
		if len(undone) == 0 {
			continue
		}
		more := ""
		if len(undone) > 1 {
			more = fmt.Sprintf(" and %d more", len(undone)-1)
		}
		return fmt.Errorf("this file would undo what %s changed in version %d: %v%s", edit.By, edit.Version, undone[0], more)
	}
	return nil
}
