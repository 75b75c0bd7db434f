package registry

import (
	"slices"

	"halden.example/bracket/internal/model/inventory"
)

// EditedBetween names the sensors that were edited after one version of the inventory, up to another. It reports false if the
// history does not list them all. Taking a sensor out of service, or putting it back, counts only with marks.
func (h History) EditedBetween(after, upTo uint64, marks bool) (ids map[string]bool, known bool) {
	ids, reached := map[string]bool{}, after
	for _, edit := range h {
		if edit.Version <= after || edit.Version > upTo {
			continue
		}
		if edit.Everything || edit.Version > reached+1 {
			return nil, false
		}
		reached = edit.Version
		for _, cell := range edit.Cells {
			if marks || !slices.Equal(cell.Columns, inventory.MarkOf(cell.ID).Columns) {
				ids[cell.ID] = true
			}
		}
	}
	return ids, reached == upTo
}
