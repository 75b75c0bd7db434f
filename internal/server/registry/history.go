package registry

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"halden.example/bracket/internal/model/inventory"
)

// The history holds at most this many names of sensors and columns, of up to 200 bytes each.
const (
	maxNames       = 50_000
	maxNamesInEdit = 10_000
)

// Edit records one change of the inventory, so that a file made without it cannot undo it.
// A backup keeps only what a file with no stamp is checked against.
type Edit struct {
	// Version is the inventory's, after the edit. By names a token.
	Version uint64 `json:"version"`
	By      string `json:"by"`
	// OwnFile says that it was made by applying a file that is not an export.
	OwnFile bool `json:"own_file,omitempty"`
	// Before is the inventory that it was made to.
	Before inventory.Digest `json:"-"`
	// Cells is what it changed, unless that was too much to list. It then counts as Everything.
	Cells      []inventory.Edit `json:"cells,omitempty"`
	Everything bool             `json:"everything,omitempty"`
	// Foreign says that it restored another cluster's backup, and so brought in edits that are not listed here.
	Foreign bool `json:"-"`
	// Split says that it changed no cell, but gave stations other partitions.
	Split bool `json:"-"`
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
		return &Edit{By: by, Before: s.Site.Digest(), Everything: true}
	}
	return &Edit{By: by, Before: s.Site.Digest(), Cells: cells}
}

// NewForeignRestore is NewEdit for another cluster's backup, which counts even as the first inventory.
func (s *State) NewForeignRestore(by string, cells []inventory.Edit) *Edit {
	edit := cmp.Or(s.NewEdit(by, cells), &Edit{By: by, Before: s.Site.Digest()})
	edit.Foreign = true
	return edit
}

func countNames(cells []inventory.Edit) int {
	names := len(cells)
	for _, cell := range cells {
		names += len(cell.Columns)
	}
	return names
}

// with adds edits. The oldest are folded into one that nobody has seen and that changed everything,
// so forgetting can refuse a file but never lets one through.
func (h History) with(edits ...Edit) History {
	h = append(slices.Clip(h), edits...)
	names := 0
	for i, kept := range slices.Backward(h) {
		if names += max(1, countNames(kept.Cells)); names > maxNames {
			return append(History{{Version: kept.Version, By: "others", Everything: true}}, h[i+1:]...)
		}
	}
	return h
}

var errUnknownExport = errors.New("this file was exported from an inventory that the cluster has no record of, so it may undo later edits")

// Point names the present version in a stamp, if the inventory may have had this content before.
func (s *State) Point(cluster string) uint32 {
	digest := s.Site.Digest()
	if !s.History.folded() && !slices.ContainsFunc(s.History, func(e Edit) bool { return e.Before == digest }) {
		return 0
	}
	return pointOf(cluster, s.InventoryVersion)
}

// After returns the edits that followed a version.
func (h History) After(version uint64) History {
	if i := slices.IndexFunc(h, func(e Edit) bool { return e.Version > version }); i >= 0 {
		return h[i:]
	}
	return nil
}

// folded reports whether the oldest edits no longer say what they were made to.
func (h History) folded() bool { return len(h) > 0 && h[0].Before == 0 }

// pointOf takes the cluster's identity since others have versions of the same numbers.
func pointOf(cluster string, version uint64) uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, cluster, "/", version))
}

// Unseen returns the edits that a file gives no sign of knowing. An export knows those before it.
// Any other file is taken for the next draft of the last such file that its token applied.
func (s *State) Unseen(from inventory.Stamp, cluster, by string) (History, error) {
	if s.InventoryVersion == 0 {
		return nil, nil
	}
	if from != (inventory.Stamp{}) {
		return s.sinceExport(from, cluster)
	}
	unseen := s.History.sinceFileOf(by)
	if slices.ContainsFunc(unseen, func(e Edit) bool { return e.Foreign }) {
		return slices.Concat(s.Inherited.sinceFileOf(by), unseen), nil
	}
	return unseen, nil
}

func (h History) sinceFileOf(by string) History {
	for i, edit := range slices.Backward(h) {
		if edit.OwnFile && edit.By == by {
			return h[i+1:]
		}
	}
	return h
}

// editsToSave leaves out a split, a restore or a change of groups that changed no cell, so that a restored cluster gives back the edits that it was given.
func (s *State) editsToSave() History {
	idle := func(e Edit) bool { return e.Split || !e.OwnFile && len(e.Cells) == 0 && !e.Everything }
	return s.Inherited.with(slices.DeleteFunc(slices.Clone(s.History), idle)...)
}

// sinceExport cannot go by content alone, since an edit may put things back as they were.
func (s *State) sinceExport(from inventory.Stamp, cluster string) (History, error) {
	h, present := s.History, from.Digest == s.Site.Digest()
	if present && from.Point == pointOf(cluster, s.InventoryVersion) {
		return nil, nil
	}
	if i := slices.IndexFunc(h, func(e Edit) bool { return e.Before == from.Digest && from.Point == pointOf(cluster, e.Version-1) }); i >= 0 {
		return h[i:], nil
	}
	// It names no point of this history, so it is taken to be as old as it could be.
	first := slices.IndexFunc(h, func(e Edit) bool { return e.Before == from.Digest })
	switch {
	case first < 0 && !present:
		return nil, errUnknownExport
	case h.folded():
		return h, nil
	case first < 0:
		return nil, nil
	}
	return h[first:], nil
}

// CheckRestorable says what a restore that changes these cells may undo. A backup is not known to be later than any inventory
// that has sensors, even a first one, so every change to such an inventory counts.
func (s *State) CheckRestorable(changes inventory.Changes) error {
	if changes.Empty() || s.Site.Size() == 0 {
		return nil
	}
	return cmp.Or(s.History.CheckKeptBy(changes.Cells(), s.Site),
		fmt.Errorf("this file may undo changes, since the cluster has another inventory already: it would leave that with %v", changes))
}

// CheckKeptBy names the latest edit that changing these cells of the present inventory would undo, if there is one.
func (h History) CheckKeptBy(cells []inventory.Edit, present *inventory.Site) error {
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
			if cell, ok := changing[made.ID]; ok && cell.Undoes(made, present) {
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
